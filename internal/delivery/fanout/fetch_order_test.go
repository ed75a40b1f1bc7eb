package fanout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/mediatest"
)

func TestAwaitedPayloadIsFetchedBeforePrefetches(t *testing.T) {
	log, state := mediatest.NewLog(7, 1000), new(channel)
	for range 50 {
		state.window = append(state.window, &media.Record{Header: log.AppendParts(1).Header})
	}
	for _, index := range []int{0, 30, 10} {
		new(tree).requestRungs(1, state, lowestRung, state.window[index].Position)
	}
	for _, index := range []int{0, 10, 30, 1} {
		next := state.findUnsentFetch(new(parent))
		require.Equal(t, state.window[index].Position, next.position)
		next.isSent = true
	}
}
