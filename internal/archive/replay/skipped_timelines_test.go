package replay

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/media"
)

// removeContinuityProofs leaves the root with the fields of the fifth release, as its archiver writes it.
func (f *fixture) removeContinuityProofs() {
	const magicSize, lastFieldNumber = 8, 9
	key := "v1/recordings/" + testID.String()
	root, _, err := f.store.Get(f.Context(), key)
	require.NoError(f, err)
	var kept []byte
	for fields, _ := protowire.ConsumeBytes(root[magicSize:]); len(fields) > 0; {
		number, _, size := protowire.ConsumeField(fields)
		if require.Positive(f, size); number <= lastFieldNumber {
			kept = append(kept, fields[:size]...)
		}
		fields = fields[size:]
	}
	kept = protowire.AppendBytes(slices.Clone(root[:magicSize]), kept)
	require.NoError(f, f.store.Put(f.Context(), key, binary.LittleEndian.AppendUint32(kept, media.Checksum(kept))))
}

func TestTimelineThatTheFifthReleaseHasSkippedIsMarked(t *testing.T) {
	const sequenceReserve = 173_600
	for _, testCase := range []struct {
		lostTimelineCount, expectedMarkCount int
		hasProof                             bool
	}{{1, 0, false}, {2, 1, false}, {3, 1, false}, {2, 0, true}} {
		for _, isEndedBeforeUpgrade := range []bool{false, true} {
			log := newTestLog(t)
			log.appendSegments(256, true) // The join is the boundary of two pages.
			log.startTimeline()
			log.next.Sequence += uint64(testCase.lostTimelineCount)*sequenceReserve - 1000
			log.appendSegments(300, true)
			log.appendEnd()
			all := archivetest.SplitIntoSegments(log.records)
			earlier, end := all[:len(all)-1], all[len(all)-1:]
			if isEndedBeforeUpgrade {
				earlier, end = all, nil
			}
			f := startFixtureWithBatches(t, earlier[:256], earlier[256:])
			if !testCase.hasProof {
				f.removeContinuityProofs()
			}
			readRecording := func() *archive.Recording {
				recording, err := f.archive.ReadRecording(t.Context(), testID)
				require.NoError(t, err)
				return recording
			}
			countMarks := func() int {
				f.service.states.expireEntry(testID, 0)
				return strings.Count(f.fetchBody("72p.m3u8"), "#EXT-X-GAP")
			}
			require.Zero(t, readRecording().MissingSegmentCount)
			if isEndedBeforeUpgrade {
				require.Equal(t, testCase.expectedMarkCount, countMarks(), "an edge must not wait for the archivers' upgrade")
				require.NoError(t, f.archive.CopyEarlierRoots(t.Context()))
			} else {
				_, _, err := readRecording().Append(t.Context(), archive.Batch{Segments: end})
				require.NoError(t, err)
			}
			require.Equal(t, testCase.expectedMarkCount, readRecording().MissingSegmentCount)
			require.Equal(t, testCase.expectedMarkCount, countMarks())
		}
	}
}
