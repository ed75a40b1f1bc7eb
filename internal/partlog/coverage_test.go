package partlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnwatchedChannelsShareTheProbesOfTheirNodes(t *testing.T) {
	const originCount, channelsPerOrigin, seconds = 3, 50, 4
	c := startLargeCluster(t, originCount, channelsPerOrigin)
	probeCount, probedAt := 0, map[[2]string]time.Duration{}
	c.getDelay = func(to string, message *Message) time.Duration {
		if pair := [2]string{message.Sender.Name, to}; message.Type == TypeProbe && to != message.Sender.Name {
			if previous, isKnown := probedAt[pair]; isKnown {
				require.LessOrEqual(t, c.now-previous, probeInterval, "from %s to %s", pair[0], pair[1])
			}
			probeCount, probedAt[pair] = probeCount+1, c.now
		}
		return 0
	}
	c.runFor(seconds * time.Second)
	require.Len(t, probedAt, originCount*(originCount-1))
	require.Less(t, float64(probeCount)/(seconds*originCount*channelsPerOrigin*(storeCount-1)), 3.0, "rounds per channel and second")
}

func TestCoveredWritersNoticeSilentMembersAfterTheSuspicionTimeout(t *testing.T) {
	for offset := time.Duration(0); offset < 2*coveredProbeInterval; offset += 3 * TickInterval {
		c := startLargeCluster(t, 3, 5)
		c.runFor(offset)
		countStalledWriters := func() (count int) {
			for _, channel := range c.node(0).activeChannels {
				if channel.writer.measureQuorumSilence() > suspicionTimeout {
					count++
				}
			}
			return count
		}
		c.node(1).isDown, c.node(2).isDown = true, true
		c.runFor(suspicionTimeout - probeInterval - TickInterval)
		require.Zero(t, countStalledWriters(), "at offset %v", offset)
		c.runFor(probeInterval + TickInterval)
		require.Equal(t, 5, countStalledWriters(), "at offset %v", offset)
	}
}

func TestMembersWitnessACoveredWriterOnlyWhileItsNodeProbes(t *testing.T) {
	c := startLargeCluster(t, 3, 20)
	measureAge := func() time.Duration {
		return c.node(1).readClock() - c.node(1).channel(buildRequest(57).Channel).findWriterWorkedAt()
	}
	for range time.Second / TickInterval {
		c.runFor(TickInterval)
		require.Less(t, measureAge(), witnessedAge)
	}
	c.node(0).isDown = true
	c.runFor(witnessedAge + TickInterval)
	require.Greater(t, measureAge(), witnessedAge)
}
