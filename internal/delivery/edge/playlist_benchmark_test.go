package edge

import (
	"testing"

	"vaselka/internal/delivery/fanout"
	"vaselka/internal/media/mediatest"
)

// BenchmarkPlaylist measures what each watched rung of a channel costs per part, however few viewers it has.
func BenchmarkPlaylist(b *testing.B) {
	log := mediatest.NewLog(testTimeline, 100)
	log.AppendParts(82)
	for name, variant := range map[string]playlistVariant{
		"full": 0, "compact": variantDelta | variantCompact, "compact-gzip": variantDelta | variantCompact | variantGzip,
		"next-part": variantNextPart,
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				newPlaylistSet(nil, fanout.View{Window: log.Records}).useSource(playlistKey{rung: "480p", variant: variant}).build()
			}
		})
	}
}
