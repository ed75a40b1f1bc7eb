package ingest

import (
	"strings"

	"vaselka/internal/media"
	"vaselka/internal/media/aac"
)

// professionalProfiles describes, by profile_idc, the H.264 profiles that phones do not decode.
var professionalProfiles = map[byte]string{110: "10 bits", 122: "4:2:2", 244: "4:4:4", 44: "4:4:4"}

// describeIncompatibility names what Apple's authoring rules forbid in a format that is passed through, or returns "".
func describeIncompatibility(format *media.Format) string {
	var findings []string
	for _, track := range format.Video {
		// The profile is the second byte of the unit.
		if track.Codec == media.VideoH264 && len(track.SPS) > 1 && professionalProfiles[track.SPS[1]] != "" {
			findings = append(findings, "H.264 with "+professionalProfiles[track.SPS[1]])
			break
		}
	}
	if audio, err := aac.ParseFormat(format.AudioConfig); err == nil && format.AudioCodec == media.AudioAAC && !audio.IsMonoOrStereo() {
		findings = append(findings, "multichannel audio")
	}
	return strings.Join(findings, " and ")
}
