//go:build linux

package edgebench

import (
	"context"
	"math/rand/v2"
	"syscall"
	"time"

	"vaselka/internal/transport/wait"
)

// inheritTime is the time in which the viewers of a lost edge arrive.
const inheritTime = 200 * time.Millisecond

// inheritViewers connects half as many viewers again, one second into the window.
func inheritViewers(ctx context.Context, viewers *crowd) {
	wait.Sleep(ctx, time.Second)
	viewers.runOnLoops(func(group *viewerGroup) {
		for range len(group.viewers) / 2 {
			joining := group.addViewer()
			joining.joinTime = group.loop.Now().Add(time.Duration(group.random.Int64N(int64(inheritTime))))
			joining.reconnection.Reset(joining.joinTime)
		}
		group.dialedCount, group.settledCount = len(group.viewers), len(group.viewers)
	})
}

// starveServer stops the server as a host does that withholds CPU time: in clusters of 30 to 300 ms, between which
// it gets every other 5 ms. The pattern is the same in every trial.
func starveServer(ctx context.Context, viewers *crowd) {
	const shortStop = 5 * time.Millisecond
	random := rand.New(rand.NewPCG(1, 1))
	stop := func(duration time.Duration) {
		// A server that has exited fails the trial.
		_ = syscall.Kill(viewers.server.rootPIDs[0], syscall.SIGSTOP)
		wait.Sleep(ctx, duration)
		_ = syscall.Kill(viewers.server.rootPIDs[0], syscall.SIGCONT)
		wait.Sleep(ctx, shortStop)
	}
	for ctx.Err() == nil {
		for range 1 + random.IntN(3) {
			stop(drawStall(random))
		}
		for range random.IntN(100) {
			stop(shortStop)
		}
	}
}

// drawStall follows the stalls that were measured on two starved virtual machines (journal/edge-deadlines.md).
func drawStall(random *rand.Rand) time.Duration {
	lowMilliseconds, highMilliseconds := 30, 75
	if quantile := random.Float64(); quantile > 0.92 {
		lowMilliseconds, highMilliseconds = 150, 300
	} else if quantile > 0.72 {
		lowMilliseconds, highMilliseconds = 75, 150
	}
	return time.Duration(lowMilliseconds+random.IntN(highMilliseconds-lowMilliseconds)) * time.Millisecond
}
