package archive

import (
	"flag"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

var newRootPath = flag.String("write-root", "", "write the root of a new format version to this `path`")

// storedRootPath was written by the first release that had an archive, and must never change. A new field needs a new file.
const storedRootPath = "testdata/version-1.root"

// buildStoredRoot sets every stored field, each to another value. Its state is not one that a recording can reach.
func buildStoredRoot() *Recording {
	getDate := func(count int64) time.Time { return time.UnixMicro(1_800_000_000_000_000 + count*1_000_001).UTC() }
	ladder := media.Ladder{{Name: "240p", Width: 1, Height: 2, Bitrate: 3, Codecs: "avc1", FrameRate: 4.5, HasCaptions: true, IsTranscoded: true}}
	return &Recording{
		Summary: Summary{
			Revision: 5, ChannelName: "shop", StartDate: getDate(6), EndDate: getDate(7), IsEnded: true, EndReason: EndInterrupted, Ladder: ladder,
			TargetDuration: 8, MissingSegmentCount: 9, IsHeld: true, IsThinned: true, IsExpired: true, IsDeleted: true,
			HourlyUsage: []HourUsage{{getDate(10), Usage{11 * time.Microsecond, 12 * time.Microsecond, 13.5, 14, 15.5, 16.5}}},
		},
		FirstNumber: 17, cuePages: []uint64{18, 19}, garbage: []uint64{20}, isStartOpen: true, thinnedRung: "480p", thinnedEndNumber: 21, expiredEndSequence: 22,
		root: page{
			children: []pageReference{{23, 24, span{25, 26, 27, 28, getDate(29), getDate(30)}}},
			segments: []*Segment{{Number: 31, Format: &Format{InitID: 32}}, {
				Number: 33, Timeline: 34, Sequence: 35, DiscontinuityCount: 36, Date: getDate(37), MediaTime: -38, Duration: 39, IsMissing: true,
				Format: &Format{40, ladder, [][]byte{[]byte("init")}}, Extents: []Extent{{41, 42, 43, 44, true}}, firstIndex: 45, recordCount: 46,
				FollowsOmission: true,
			}},
			cues: []storedCue{{Cue: media.Cue{
				ID: "deal", Revision: 47, StartDate: getDate(48), Duration: 49 * time.Millisecond, EndDate: getDate(50), EndReason: media.CueSoldOut,
				Attributes: []media.CueAttribute{{Name: "PRICE", Value: "$51"}},
			}}},
		},
	}
}

func TestEveryFieldOfAStoredRootIsRead(t *testing.T) {
	if *newRootPath != "" {
		require.NoError(t, os.WriteFile(*newRootPath, encodeObject(buildStoredRoot().visitFields), 0o644))
	}
	data, err := os.ReadFile(storedRootPath)
	require.NoError(t, err)
	actual := new(Recording)
	require.NoError(t, decodeObject(data, actual.visitFields))
	require.Equal(t, buildStoredRoot(), actual)
}
