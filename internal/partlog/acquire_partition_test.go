package partlog

import (
	"slices"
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

// cutOffZones drops the messages between the origins of the given zones and all others.
func (c *largeCluster) cutOffZones(zones ...string) {
	isInside := func(name string) bool { return slices.Contains(zones, c.nodes[name].config.Self.Zone) }
	c.getDelay = func(to string, message *Message) time.Duration {
		if isInside(to) != isInside(message.Sender.Name) {
			return time.Hour
		}
		return 0
	}
}

func TestOriginOfAPartitionedZoneRefusesAnEncoderEarly(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase <= pingInterval; phase += TickInterval {
		c := startLargeCluster(t, 6, 1)
		c.runFor(phase)
		forwarder, partitionTime := c.node(3), c.now
		c.cutOffZones(forwarder.config.Self.Zone)
		c.isEtcdDown = true
		c.runFor(suspicionTimeout)
		err := forwarder.acquire(buildRequest(1))
		require.ErrorIs(t, err, ErrUnavailable)
		require.NotErrorIs(t, err, ErrPending)
		require.LessOrEqual(t, c.now-partitionTime, 600*time.Millisecond, "phase %v", phase)
	}
}

func TestLastZoneWithEtcdStartsABroadcast(t *testing.T) {
	t.Parallel()
	c := startLargeCluster(t, 6, 0)
	c.cutOffZones("zone-1", "zone-2")
	c.runFor(pingInterval + 2*suspicionTimeout)
	require.NoError(t, c.node(0).acquire(buildRequest(0)))
}
