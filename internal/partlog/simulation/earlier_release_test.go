package simulation

import (
	"testing"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/partlog"
)

// endBroadcast commits an end, and leaves the channel without an encoder and its writer without a release.
func (c *channel) endBroadcast() {
	w := c.world
	w.runUntilTrue(recoveryTimeout, "the encoder", func() bool { return c.areServed(nil) })
	c.isWorkloadPaused = true
	w.runUntil(w.now + time.Second)
	c.acquire(c.listMembers()[0], 0, true) // The writer may have changed meanwhile.
	w.runUntil(w.now + 100*time.Millisecond)
	b := c.encoderBroadcast
	b.last = b.buildRecord()
	b.last.Kind, b.last.Position, b.last.Payload, b.last.Parts = media.KindEnd, media.Position{Sequence: b.last.Sequence + 1}, nil, nil
	b.writer.Append(b.last.Record)
	w.runUntilTrue(recoveryTimeout, "the end", func() bool { return c.state.IsEnded() })
}

// restartAllNodes returns after a takeover of the channel.
func (c *channel) restartAllNodes() {
	w, generation := c.world, c.state.Generation
	for _, h := range w.hosts {
		h.kill(false)
		h.start()
	}
	w.runUntilTrue(fencedRecoveryTimeout, "the takeover", func() bool { return c.state.Generation > generation })
}

func TestEndWithoutItsHeaderInEtcdIsFoundOnTheDisks(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel) {
		c.endBroadcast()
		ended := c.state
		ended.EndHeader = nil
		w.writeState(c, ended)
		c.restartAllNodes()
		w.require(c.state.Timeline == ended.Timeline && c.state.IsEnded() && c.state.FirstIndex == c.newest.Index+1, "the state is %+v", c.state)
	})
}

func TestTimelineOfAWriterThatDoesNotAwaitTheLadderIsNotContinuedAsEmpty(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel) {
		c.endBroadcast()
		c.isEncoderContinuing = false
		c.acquire(c.listMembers()[0], 0, true)
		w.runUntilTrue(recoveryTimeout, "the next broadcast", func() bool { return c.state.IsOpen() })
		started := c.state
		started.Predecessor, c.endedState = nil, partlog.State{} // The migration of such a state drops its predecessor.
		w.writeState(c, started)
		c.restartAllNodes()
		w.require(c.state.Timeline != started.Timeline, "a timeline that may have records continues at index 0")
	})
}
