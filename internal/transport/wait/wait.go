// Package wait provides delays that end early when a context does.
package wait

import (
	"context"
	"sync/atomic"
	"time"
)

// AcceptRetryDelay is a listener's pause after a failed accept, whose usual cause is a lack of file descriptors.
const AcceptRetryDelay = 50 * time.Millisecond

// Sleep waits for duration. It returns false if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// SleepUntil waits for deadline. It returns false if ctx ends first.
func SleepUntil(ctx context.Context, deadline time.Time) bool {
	return Sleep(ctx, time.Until(deadline))
}

// AlignmentInterval separates the instants at which aligned timers fire.
const AlignmentInterval = 20 * time.Millisecond

// alignmentEpoch differs between processes, so that the nodes of a cluster do not all send at the same instants.
var alignmentEpoch atomic.Pointer[time.Time]

func init() { RestartAlignment() }

// RestartAlignment makes the present an instant at which aligned timers fire. On a fake clock, that makes their phase repeatable.
func RestartAlignment() { alignmentEpoch.Store(new(time.Now())) }

// Align lengthens duration by less than AlignmentInterval, so that the timers of many connections wake the process together.
func Align(duration time.Duration) time.Duration {
	excess := (time.Since(*alignmentEpoch.Load()) + duration) % AlignmentInterval
	return duration + (AlignmentInterval-excess)%AlignmentInterval
}
