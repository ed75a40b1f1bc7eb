package replication

import (
	"context"
	"runtime"
	"sync"
	"time"

	"vaselka/internal/partlog"
	"vaselka/internal/transport/wait"
)

// sampleQueueDelay measures how late a timer fires, and how long a task then waits for a processor and for the loop.
func (s *Service) sampleQueueDelay(ctx context.Context) {
	for sleptAt := time.Now(); wait.Sleep(ctx, partlog.TickInterval); sleptAt = time.Now() {
		startedAt := time.Now()
		timerDelay := startedAt.Sub(sleptAt) - partlog.TickInterval
		go func() { // The next sample must not wait for this one, or a long delay would be known late.
			runtime.Gosched() // A new goroutine runs before those that were waiting.
			s.run(func() {
				delay := time.Since(startedAt)
				s.metrics.queueSeconds.Observe(delay.Seconds())
				if timerDelay >= partlog.TickInterval {
					s.metrics.stallSeconds.Observe(timerDelay.Seconds())
				}
				s.node.ObserveQueueDelay(timerDelay, delay)
				s.queueDelay.publish(s.node.GetAnnouncedDelay())
				s.lacksCPU.Store(s.node.GetLoadDelay() >= partlog.SaturatedDelay)
			})
		}()
	}
}

// queueDelayWatchers passes the changes of partlog.Node.GetAnnouncedDelay on.
type queueDelayWatchers struct {
	mutex    sync.Mutex
	delay    time.Duration
	watchers map[*func(time.Duration)]bool
}

func (w *queueDelayWatchers) publish(delay time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if delay != w.delay {
		w.delay = delay
		for onChange := range w.watchers {
			(*onChange)(delay)
		}
	}
}

// WatchQueueDelay calls onChange, which must not block, with partlog.Node.GetAnnouncedDelay: at once, and after each change until
// cancel is called.
func (s *Service) WatchQueueDelay(onChange func(time.Duration)) (cancel func()) {
	w := &s.queueDelay
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.watchers == nil {
		w.watchers = map[*func(time.Duration)]bool{}
	}
	w.watchers[&onChange] = true
	onChange(w.delay)
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		delete(w.watchers, &onChange)
	}
}

// LacksCPU reports whether work has lately waited long enough in this node's queues to delay connections and frames.
func (s *Service) LacksCPU() bool { return s.lacksCPU.Load() }
