package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/partlog"
)

func TestNumberOfAnEarlierReleaseDoesNotLowerTheFloor(t *testing.T) {
	for limit, expected := range map[uint64]uint64{7: 4800, 9600: 9600, 32_000_000: 4800, 500_001: 0} {
		floor := mergeIntoFloor(partlog.State{Numbering: partlog.Numbering{DiscontinuityLimit: 4800}}, partlog.State{Numbering: partlog.Numbering{DiscontinuityLimit: limit}})
		require.Equal(t, expected, floor.DiscontinuityLimit, "limit %d", limit)
	}
}
