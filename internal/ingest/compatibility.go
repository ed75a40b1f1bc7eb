package ingest

import (
	"strings"

	"vaselka/internal/media"
	"vaselka/internal/media/aac"
)

// professionalProfiles maps the start of a codec string to an H.264 profile that phones do not decode.
var professionalProfiles = map[string]string{"avc1.6e": "10 bits", "avc1.7a": "4:2:2", "avc1.f4": "4:4:4", "avc1.2c": "4:4:4"}

// describeIncompatibility names what Apple's authoring rules forbid in a format that is passed through, or returns "".
func describeIncompatibility(format *media.Format) string {
	var findings []string
	for index := range format.Video {
		codecs := strings.ToLower(format.Video[index].Codecs)
		if profile, isFound := professionalProfiles[codecs[:min(len(codecs), len("avc1.xx"))]]; isFound {
			findings = append(findings, "H.264 with "+profile)
			break
		}
	}
	if audio, err := aac.ParseFormat(format.AudioConfig); err == nil && format.AudioCodec == media.AudioAAC && !audio.IsMonoOrStereo() {
		findings = append(findings, "multichannel audio")
	}
	return strings.Join(findings, " and ")
}
