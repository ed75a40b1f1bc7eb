package ring

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestQueueBehavesLikeSlice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue Queue[int]
		var expected []int
		for _, value := range rapid.SliceOf(rapid.IntRange(-5, 10)).Draw(t, "operations") {
			if value >= 0 {
				queue.Push(value)
				expected = append(expected, value)
			} else if len(expected) > 0 {
				require.Equal(t, expected[0], queue.Pop())
				expected = expected[1:]
			}
			require.Equal(t, len(expected), queue.Len())
			for index, item := range expected {
				require.Equal(t, item, *queue.At(index))
			}
		}
	})
}
