package partlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPartitionedOriginRefusesAnEncoderEarly(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase <= pingInterval; phase += TickInterval {
		c := startLargeCluster(t, 3, 1)
		c.runFor(phase)
		forwarder, partitionTime := c.node(2), c.now
		c.isEtcdDown, c.getDelay = true, func(to string, message *Message) time.Duration {
			if (to == forwarder.self.Name) != (message.Sender.Name == forwarder.self.Name) {
				return time.Hour
			}
			return 0
		}
		c.runFor(suspicionTimeout)
		err := forwarder.acquire(buildRequest(0))
		require.ErrorIs(t, err, ErrUnavailable)
		require.NotErrorIs(t, err, ErrPending)
		require.LessOrEqual(t, c.now-partitionTime, 600*time.Millisecond, "phase %v", phase)
	}
}

func TestOriginThatReachesAPeerReplacesASilentWriter(t *testing.T) {
	t.Parallel()
	c := startLargeCluster(t, 3, 1)
	c.node(0).isDown = true
	c.runFor(pingInterval + 2*suspicionTimeout)
	require.NoError(t, c.node(1).acquire(buildRequest(0)))
}
