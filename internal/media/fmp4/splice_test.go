package fmp4

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

func buildSegment(firstSequenceNumber uint32, timeOffset int64, firstPicture string) []byte {
	var chunks [][]byte
	for index, picture := range []string{firstPicture, "next"} {
		time := int64(9000 + 6000*index)
		fragment := Fragment{
			SequenceNumber: firstSequenceNumber + uint32(index), TimeOffset: timeOffset,
			Video: []media.Frame{{DecodeTime: time, IsKeyframe: index == 0, Data: []byte(picture)}, {DecodeTime: time + 3000, Duration: 3000, Data: []byte("delta")}},
			Audio: []media.Frame{{DecodeTime: time + 10, Duration: 6000, Data: []byte("sound")}},
		}
		chunks, _ = fragment.AppendSlices(chunks)
	}
	return slices.Concat(chunks...)
}

func TestSplicedSegmentEqualsOneThatWasWrittenSo(t *testing.T) {
	original := buildSegment(70, 0, "key")
	for _, parameterSets := range []string{"", "sets "} {
		spliced, err := Splice{TimeOffset: -9000, FirstSequenceNumber: 1, ParameterSets: []byte(parameterSets)}.RewriteSegment(original)
		require.NoError(t, err)
		require.Equal(t, buildSegment(1, -9000, parameterSets+"key"), spliced)
	}
	require.Equal(t, buildSegment(70, 0, "key"), original, "a cache shares the original")
}

func FuzzRewriteSegment(f *testing.F) {
	f.Add(buildSegment(70, 0, "key"), []byte("sets"))
	f.Fuzz(func(t *testing.T, segment, parameterSets []byte) {
		if spliced, err := (Splice{TimeOffset: -1, ParameterSets: parameterSets}).RewriteSegment(segment); err == nil {
			require.Len(t, spliced, len(segment)+len(parameterSets))
		}
	})
}
