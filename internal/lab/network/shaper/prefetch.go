package shaper

import (
	"math"

	"vaselka/internal/transport/prefetch"
)

// Prefetch starts to load the scheduler's queue into the processor's cache.
func (s *Scheduler) Prefetch() { prefetch.LoadSlice(s.heap) }

// Prefetch starts to load the current row of the trace.
func (p *Path) Prefetch() { prefetch.LoadValue(p.uplinkCursor.SeekTime(math.MinInt64)) }

// Prefetch starts to load the connection's queues and its congestion controller.
func (c *Connection) Prefetch() {
	if controller, isBBR := c.sender.controller.(*bbr); isBBR {
		prefetch.LoadValue(controller)
	}
	prefetch.LoadSlice(c.output.pending)
	c.output.fragments.Prefetch()
	c.sender.bursts.Prefetch()
	c.uplink.packets.Prefetch()
}
