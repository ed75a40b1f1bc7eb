package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// An etcd that serves 10 requests a second times out the takeovers of a zone if each has its own, and their repetitions keep it saturated.
func TestZoneLossNeedsFewRequestsToASlowEtcd(t *testing.T) {
	t.Parallel()
	forEachLoadedWorld(t, func(t *testing.T, w *loadedWorld) {
		w.setCPUShare(5)
		w.runUntil(w.now + 2*time.Second)
		w.etcd.requestCost, w.etcd.swapCost = 100*time.Millisecond, time.Millisecond
		previousCount := w.outcomes[swapRequestOutcome]
		w.killZone()
		w.runUntil(w.now + 3*time.Second)
		require.LessOrEqual(t, w.outcomes[swapRequestOutcome]-previousCount, 30+2*maxHostCount)
		require.InDelta(t, 1, w.measurePlayingShare(w.shows, time.Second), 0)
	})
}
