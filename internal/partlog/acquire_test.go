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
	return c, commitEndAfterTimeout(t, c)
}

func commitEndAfterTimeout(t *testing.T, c *largeCluster) *Writer {
	w := c.node(0).channel(buildRequest(0).Channel).writer
	end := &media.Header{Position: media.Position{Sequence: w.FirstSequence}, Kind: media.KindEnd}
	w.lastAppended, w.lastCommitted = end, end
	w.SetEndReason(EndTimedOut)
	c.runFor(5 * time.Second)
	require.Equal(t, EndTimedOut, c.states[w.Channel].EndReason)
	return w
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

func TestRestartedOriginKnowsThatAnUnlistedEndPrecedesARecentConnection(t *testing.T) {
	t.Parallel()
	c, w := endAfterTimeout(t)
	c.runFor(media.Retention)
	w.MarkUnlisted()
	c.runFor(time.Second)
	w.Release()
	c.runFor(time.Second)
	c.node(1).isDown = true
	c.startStoppedNodes()
	c.runFor(time.Second)
	request := buildRequest(0)
	request.ConnectionAge = 30 * time.Second
	require.ErrorIs(t, c.node(2).acquire(request), ErrEnded)
	request.ConnectionAge = 5 * time.Second
	require.NoError(t, c.node(1).acquire(request))
}

func TestWaitingEncoderFollowsOnlyACanceledBroadcast(t *testing.T) {
	t.Parallel()
	c, request := startLargeCluster(t, 3, 1), buildRequest(0)
	w := c.node(0).channel(request.Channel).writer
	w.SetEndReason(EndCanceled)
	w.Release()
	c.runFor(time.Second)
	request.ContinuesBroadcast = true
	require.ErrorIs(t, c.node(0).acquire(request), ErrEnded)
	request.IsWaiting = true
	require.NoError(t, c.node(0).acquire(request))

	c.node(0).channel(request.Channel).writer.Release()
	c.runFor(time.Second)
	require.ErrorIs(t, c.node(0).acquire(request), ErrEnded)
}

func TestTimeoutIsReportedOnlyToSessionsOfItsBroadcast(t *testing.T) {
	t.Parallel()
	c, first := endAfterTimeout(t)
	acquire := func(broadcastID media.TimelineID) error {
		request := buildRequest(0)
		request.ContinuesBroadcast, request.BroadcastID = true, broadcastID
		return c.node(0).acquire(request)
	}
	first.Release()
	c.runFor(time.Second)
	require.Equal(t, ErrTimedOut, acquire(first.Timeline))
	require.Equal(t, ErrEnded, acquire(first.Timeline+1), "a broadcast from before a restore may have been ended")

	require.NoError(t, c.node(0).acquire(buildRequest(0)))
	second := commitEndAfterTimeout(t, c)
	for _, isReleased := range []bool{false, true} {
		if isReleased {
			second.Release()
			c.runFor(time.Second)
		}
		require.Equal(t, ErrEnded, acquire(first.Timeline), "isReleased: %v", isReleased)
		require.Equal(t, ErrTimedOut, acquire(second.Timeline), "isReleased: %v", isReleased)
		require.Equal(t, ErrEnded, acquire(0), "isReleased: %v", isReleased)
	}
}

func TestWriterDoesNotRestoreAClearedTimeout(t *testing.T) {
	t.Parallel()
	c, w := endAfterTimeout(t)
	state, _ := c.states[w.Channel].ConfirmEnd()
	c.node(1).applySwap(w.Channel, c.revisions[w.Channel], state)
	w.SetStreamKeyID("key")
	c.runFor(time.Second)
	require.Equal(t, "key", c.states[w.Channel].StreamKeyID)
	require.Equal(t, EndRequested, c.states[w.Channel].EndReason)
}

func TestSuccessorKnowsTheClockOfTheDeadWriter(t *testing.T) {
	t.Parallel()
	c, request := startLargeCluster(t, 3, 1), buildRequest(0)
	c.node(0).wallOffset, c.node(2).wallOffset = 90*time.Second, 50*time.Millisecond
	c.runFor(time.Second)
	c.node(0).isDown = true
	c.runFor(suspicionTimeout)
	require.NoError(t, c.node(1).acquire(request))
	expected := map[string]time.Duration{"origin-0": 90 * time.Second, "origin-1": 0, "origin-2": 0}
	require.Equal(t, expected, c.node(1).channel(request.Channel).writer.ClockOffsets)
}
