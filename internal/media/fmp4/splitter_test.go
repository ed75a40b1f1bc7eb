package fmp4

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

func buildPart(frameSize int) []byte {
	fragment := Fragment{Video: []media.Frame{{Duration: 3000, Data: make([]byte, frameSize)}}}
	pieces, _ := fragment.AppendSlices(nil)
	return slices.Concat(pieces...)
}

func TestSplitterFindsPartEndsAtAnyReadSize(t *testing.T) {
	first, second := buildPart(20_000), buildPart(5000)
	for _, readSize := range []int{1, 7, 4096, 1 << 20} {
		var splitter PartSplitter
		var ends []int
		offset := 0
		for data := range slices.Chunk(slices.Concat(first, second), readSize) {
			for len(data) > 0 {
				size, endsPart := splitter.Split(data)
				if offset, data = offset+size, data[size:]; endsPart {
					ends = append(ends, offset)
				}
			}
		}
		require.Equal(t, []int{len(first), len(first) + len(second)}, ends)
	}
}
