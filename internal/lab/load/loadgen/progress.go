package loadgen

import (
	"fmt"
	"slices"
	"time"

	"vaselka/player"
)

// sampledSlotCount is the number of each worker's slots whose players a progress line asks.
const sampledSlotCount = 100

// progress is the state of the workers at one time.
type progress struct {
	viewerCount, sampledCount int
	// latencies has one entry per sampled viewer that is playing.
	latencies    []time.Duration
	bodyBytes    int64
	failureCount int
	timerDelay   float64
}

func (w *worker) addProgress(sum *progress) {
	sum.bodyBytes += w.network.traffic.BodyBytes
	sum.failureCount += w.network.traffic.Failures.Count()
	sum.timerDelay = max(sum.timerDelay, w.result.TimerDelays.Sum().Quantile(0.99))
	if w.runsProbes {
		return
	}
	for index, sampled := range w.slots {
		if sampled.running == nil {
			continue
		}
		if sum.viewerCount++; index%(1+len(w.slots)/sampledSlotCount) == 0 {
			sum.sampledCount++
			sampled.running.catchUp()
			if status := sampled.running.GetStatus(); status.State == player.StatePlaying {
				sum.latencies = append(sum.latencies, status.Latency)
			}
		}
	}
}

// collectProgress returns false once a worker has stopped.
func collectProgress(workers []*worker) (sum progress, isRunning bool) {
	done := make(chan struct{})
	for _, w := range workers {
		if !w.network.loop.Post(func() { w.addProgress(&sum); done <- struct{}{} }) {
			return sum, false
		}
		<-done
	}
	return sum, true
}

func (p progress) format(elapsed, interval time.Duration, previous progress) string {
	slices.Sort(p.latencies)
	var latency time.Duration
	if len(p.latencies) > 0 {
		latency = p.latencies[len(p.latencies)/2]
	}
	return fmt.Sprintf("%4.0f s  %6d viewers  %3.0f%% playing  latency %.2f s  %6.2f Gbit/s  %d failures  timer delay p99 %.0f ms",
		elapsed.Seconds(), p.viewerCount, 100*float64(len(p.latencies))/float64(max(1, p.sampledCount)), latency.Seconds(),
		float64(p.bodyBytes-previous.bodyBytes)*8/1e9/interval.Seconds(), p.failureCount-previous.failureCount, 1000*p.timerDelay)
}
