//go:build e2e

package harness

import (
	"bytes"
	"slices"
	"testing"

	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/node/launcher"
)

// StartIdleTranscoder publishes a counter on the rungs 72p and 144p, and records the lower one. It returns once the higher one has
// not been encoded for a playlist's hold-back.
func StartIdleTranscoder(t *testing.T, cluster *launcher.Cluster, name string) *RecordedChannel {
	lowest := RecordChannel(t, cluster, name, "72p")
	lowest.UpdateSettings(t, admin.SettingsPatch{Ladder: &[]media.RungTarget{{ShortSide: 72, Bitrate: 115_000}, {ShortSide: 144, Bitrate: 400_000}}})
	StartFFmpeg(t, "-re "+FormatCounterInput(30, 120)+",scale=256:144:flags=neighbor"+AudioInput+VideoOptions+" -g 60 -c:a aac"+lowest.FormatOutput("rtmp", "ingest-1"))
	WaitUntil(t, "a change of the init sections", func() bool {
		parts := lowest.ListParts()
		return slices.ContainsFunc(parts, func(part RecordedPart) bool {
			return part.Segment.MapURI != parts[0].Segment.MapURI && bytes.Equal(part.Format.Video[0].SPS, parts[0].Format.Video[0].SPS)
		})
	})
	lowest.WaitForParts(t, 20)
	return lowest
}
