package loadgen

import (
	"time"

	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/viewer"
	"vaselka/internal/lab/network/shaper"
	"vaselka/internal/transport/eventloop"
)

const (
	// A worker with at least minTickedSlotCount slots wakes for timers only at multiples of timerTick. In a virtual
	// machine, one sleep costs as much as a viewer's part.
	timerTick          = 2 * time.Millisecond
	minTickedSlotCount = 100
	// A timer that is late by overloadDelay marks the loop as overloaded for overloadDuration.
	overloadDelay    = 50 * time.Millisecond
	overloadDuration = 300 * time.Millisecond
)

// worker runs a share of the slots on one event loop.
type worker struct {
	// number counts the workers from 1.
	number    int
	config    *Config
	network   network
	scheduler shaper.Scheduler
	// now is the time since the start at which the loop last polled.
	now time.Duration
	// selected is the session that was used last, and has yet to be suspended.
	selected *session
	result   *Result
	// inputDelays has one value per read: the time from the poll that reported its input.
	inputDelays DelaySeries
	// runsProbes marks the worker that has only probes.
	runsProbes bool

	slots []*slot
	// links has the scenario's shared links, with nil for those of other workers.
	links []*shaper.SharedLink
	err   error
}

// slot runs consecutive sessions.
type slot struct {
	worker *worker
	next   func() (scenario.Session, bool)
	timer  shaper.Timer
	// planned is the running session, or the coming one while running is nil.
	planned scenario.Session
	running *session
}

func newWorker(number int, config *Config, cache *contentCache) (*worker, error) {
	loop, err := eventloop.New()
	if err != nil {
		return nil, err
	}
	w := &worker{
		number: number, config: config, result: NewResult(), links: make([]*shaper.SharedLink, len(config.Scenario.Links)),
		network: network{loop: loop, cache: cache, usesHTTP2: config.Scenario.Protocol.UsesHTTP2(), tlsConfig: config.TLSConfig},
	}
	w.network.readsSendTimes = config.Scenario.Shaper != scenario.ShaperStream
	loop.SetSchedule(w)
	return w, nil
}

// RunUntil implements eventloop.Schedule.
func (w *worker) RunUntil(now time.Time) {
	w.selectSession(nil)
	w.now = now.Sub(w.config.StartTime)
	delay := w.now - min(w.scheduler.NextTime(), w.now)
	w.config.Recorder.RecordDelay(w.number, delay)
	if delay >= overloadDelay {
		w.network.overloadEnd = now.Add(overloadDuration)
	}
	for dueTime := w.scheduler.NextTime(); dueTime <= w.now; dueTime = w.scheduler.NextTime() {
		w.scheduler.RunUntil(dueTime)
		w.result.TimerDelays.add(dueTime, time.Since(w.config.StartTime), delayResolution)
	}
	w.scheduler.RunUntil(w.now)
	w.selectSession(nil)
	if w.now >= w.config.Scenario.Duration {
		w.stop()
	}
}

// Timeout implements eventloop.Schedule.
func (w *worker) Timeout(now time.Time) time.Duration {
	w.selectSession(nil)
	dueTime := min(w.scheduler.NextTime(), w.config.Scenario.Duration)
	if len(w.slots) >= minTickedSlotCount {
		dueTime = (dueTime + timerTick - 1).Truncate(timerTick)
	}
	return w.network.prepareIdlePoll(now, dueTime-now.Sub(w.config.StartTime))
}

// selectSession suspends the previous session, once all the events that concern it have been handled.
func (w *worker) selectSession(next *session) {
	if w.selected != nil && w.selected != next {
		w.selected.suspend()
	}
	if next != nil && next != w.selected {
		next.prefetch()
	}
	w.selected = next
}

func (w *worker) addSlot(next func() (scenario.Session, bool)) {
	added := &slot{worker: w, next: next}
	added.timer = w.scheduler.NewTimer(added.advance)
	w.slots = append(w.slots, added)
	added.planNext()
}

// stop ends the running sessions and the loop.
func (w *worker) stop() {
	for _, stopped := range w.slots {
		stopped.timer.Set(shaper.Never)
		stopped.leave()
	}
	w.network.loop.Stop()
}

func (w *worker) configureViewer(planned scenario.Session) viewer.Config {
	links := w.links
	if w.config.packets != nil {
		links = w.config.packetLinks
	}
	config := w.config.Population.NewConfig(planned, w.config.formatURL(planned.Viewer, planned.Channel), links)
	if planned.NextChannel != 0 {
		config.NextURL = w.config.formatURL(planned.Viewer, planned.NextChannel)
	}
	if w.runsProbes {
		config.Path, config.IsModelled, config.HasTimeline, config.Leave = shaper.PathConfig{}, false, false, planned.Leave
	}
	return config
}

func (s *slot) planNext() (exists bool) {
	if s.planned, exists = s.next(); exists {
		s.timer.Set(s.planned.Join)
	}
	return exists
}

func (s *slot) advance() {
	if s.running != nil && (!s.planNext() || !s.planned.IsSwipe || s.planned.Join > s.running.leaveTime) {
		s.leave()
		return
	}
	w, config := s.worker, s.worker.configureViewer(s.planned)
	if config.Leave <= config.Join {
		s.leave()
		s.planNext()
		return
	}
	w.result.addSessionStarts(int(w.now/time.Second), 1)
	s.timer.Set(config.Leave)
	if err := s.startSession(config); err != nil {
		w.err = err
		w.stop()
	}
}

func (s *slot) startSession(config viewer.Config) error {
	if s.running != nil {
		s.running.catchUp()
		return s.running.swipe(s.planned, config)
	}
	joined, err := s.worker.newSession(s.planned, config)
	if err == nil {
		s.running = joined
		joined.catchUp()
		joined.Start()
	}
	return err
}

func (s *slot) leave() {
	if s.running != nil {
		s.running.catchUp()
		s.running.recordSwipe(s.running.Stop())
		if attachment := s.running.transport.attachment; attachment != nil {
			attachment.Detach()
		}
		s.running = nil
	}
}
