package partlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

// endAfterTimeout commits the end of the first origin's channel.
func endAfterTimeout(t *testing.T) (*largeCluster, *Writer) {
	c := startLargeCluster(t, 3, 1)
	w := c.node(0).channel(buildRequest(0).Channel).writer
	end := &media.Header{Position: media.Position{Sequence: w.FirstSequence}, Kind: media.KindEnd}
	w.lastAppended, w.lastCommitted = end, end
	w.MarkTimedOut()
	c.runFor(5 * time.Second)
	require.True(t, c.states[w.Channel].IsTimedOut)
	return c, w
}

func TestAgeOfAConnectionOrdersItWithAnEnd(t *testing.T) {
	t.Parallel()
	c, w := endAfterTimeout(t)
	w.Release()
	c.runFor(time.Second)
	request := buildRequest(0)
	request.ConnectionAge = 7 * time.Second
	require.ErrorIs(t, c.node(1).acquire(request), ErrEnded)
	request.ConnectionAge, request.NextEndSequence = 5*time.Second, 1
	require.NoError(t, c.node(1).acquire(request))
}

func TestWriterDoesNotRestoreAClearedTimeout(t *testing.T) {
	t.Parallel()
	c, w := endAfterTimeout(t)
	state := c.states[w.Channel]
	state.IsTimedOut = false
	c.node(1).applySwap(w.Channel, c.revisions[w.Channel], state, func(State, int64, error) {})
	w.SetStreamKeyID("key")
	c.runFor(time.Second)
	require.Equal(t, "key", c.states[w.Channel].StreamKeyID)
	require.False(t, c.states[w.Channel].IsTimedOut)
}
