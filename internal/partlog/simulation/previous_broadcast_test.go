package simulation

import (
	"testing"
	"time"
)

func TestPreviousBroadcastIsServedAfterALostRegionReturns(t *testing.T) {
	forEachRegionalWorld(t, 4, func(w *world) {
		c := w.channels[0]
		c.endBroadcast()
		listed, previousID := c.selectListedRecords(), c.state.BroadcastID()
		listed = listed[len(listed)-6 : len(listed)-1]
		c.isWorkloadPaused, c.isEncoderContinuing = false, false
		w.runUntil(w.now + 2*time.Second)
		w.require(c.state.IsLive() && c.state.BroadcastID() != previousID, "no broadcast has followed")
		c.encoderHosts = w.listRegionHosts(1)
		w.failRegion(regionFaults[0], 0, 4*time.Second)
		w.runUntilTrue(4*time.Second, "a new timeline", func() bool { return c.state.Timeline != c.state.BroadcastID() })
		w.runUntilTrue(8*time.Second, "the previous broadcast's records", func() bool { return c.areServed(listed) })
	})
}
