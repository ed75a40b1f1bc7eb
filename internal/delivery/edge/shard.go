package edge

import (
	"time"

	"vaselka/internal/delivery/frontend"
	"vaselka/internal/transport/httpserver"
)

const (
	// idleChannelTimeout keeps a subscription for viewers who swipe back, and absentChannelTimeout for those who
	// poll a channel that has not started.
	idleChannelTimeout   = 4 * time.Second
	absentChannelTimeout = time.Second
	// maxEmptyChannelCount bounds a shard's channels that have no media, and so the memory and the barriers that
	// requests for unknown names can cause. From half of it, absent channels are dropped as soon as possible.
	maxEmptyChannelCount = 1024
	// minRecordedStall exceeds the scheduling delays of an idle machine.
	minRecordedStall = 20 * time.Millisecond
	// reportInterval is the period at which a shard publishes its counters and its load.
	reportInterval = 200 * time.Millisecond
)

// shard is the edge's state on one worker.
type shard struct {
	edge       *Edge
	worker     httpserver.Worker
	dispatcher frontend.Dispatcher
	waitLists  map[string]*waitList
	// emptyChannelCount is recounted by each tick.
	emptyChannelCount int
	load              *shardLoad
	requestCounts     requestCounts
	lastReport        time.Time
	lastTick          time.Time
	stalls            stallHistory
}

func newShard(edge *Edge, worker httpserver.Worker) *shard {
	return &shard{
		edge: edge, worker: worker, dispatcher: frontend.Dispatcher{Worker: worker, Endpoints: edge.endpoints},
		waitLists: map[string]*waitList{}, load: edge.admission.addShard(),
	}
}

// OpenSession implements httpserver.Handler.
func (s *shard) OpenSession() httpserver.Session { return &session{shard: s} }

// Tick implements httpserver.Handler.
func (s *shard) Tick(now time.Time) {
	s.recordStall(now)
	s.dispatcher.Tick(now)
	isCrowded := s.emptyChannelCount >= maxEmptyChannelCount/2
	s.emptyChannelCount = 0
	for name, list := range s.waitLists {
		if len(list.waiters) > 0 && !now.Before(list.earliestDeadline) {
			list.evaluateAll(now)
		}
		isEmpty := len(list.channel.snapshot.Load().Window) == 0
		idleTime := now.Sub(list.lastRequest)
		isExpired := idleTime > idleChannelTimeout || isEmpty && (isCrowded || idleTime > absentChannelTimeout)
		if isExpired && len(list.waiters) == 0 {
			s.edge.channels.detach(list)
			delete(s.waitLists, name)
		} else if isEmpty {
			s.emptyChannelCount++
		}
	}
	if now.Sub(s.lastReport) >= reportInterval {
		s.lastReport = now
		s.edge.metrics.addRequestCounts(&s.requestCounts)
		if spareDuration, isKnown := s.worker.SpareDuration(); isKnown {
			s.load.record(now, spareDuration)
		}
	}
}

func (s *shard) recordStall(now time.Time) {
	if !s.lastTick.IsZero() {
		elapsed := now.Sub(s.lastTick)
		stall := elapsed - httpserver.TickInterval
		if stall >= minRecordedStall {
			s.edge.metrics.stalls.Observe(stall.Seconds())
		}
		previousHold := s.stalls.blockingHold()
		s.stalls.record(elapsed, stall)
		if reduction := previousHold - s.stalls.blockingHold(); reduction > 0 && s.stalls.isStarved() {
			for _, list := range s.waitLists {
				list.shortenBlockingHolds(reduction)
			}
		}
		s.worker.SetStarved(s.stalls.isStarved())
		s.load.isStarved.Store(s.stalls.isStarved())
	}
	s.lastTick = now
}

// openWaitList subscribes to a channel that has no list yet. It returns nil if too many channels have no media.
func (s *shard) openWaitList(name string) *waitList {
	if s.emptyChannelCount >= maxEmptyChannelCount {
		return nil
	}
	s.emptyChannelCount++
	list := newWaitList(s)
	s.edge.channels.attach(name, list)
	s.waitLists[list.channel.name] = list
	return list
}
