package edge

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"vaselka/internal/delivery/edge/admission"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/transport/httpserver"
)

const (
	// idleChannelTimeout keeps a subscription for viewers who swipe back, and absentChannelTimeout for those who
	// poll a channel that has not started.
	idleChannelTimeout   = 4 * time.Second
	absentChannelTimeout = time.Second
	// retriedChannelTimeout applies to a stale channel. It outlasts the backoff of players, whose retries would otherwise each
	// cost a search and a window.
	retriedChannelTimeout = 10 * time.Second
	// maxTakeoverTime exceeds the time for which the takeover from a paused writer leaves a channel unconfirmed.
	maxTakeoverTime = 1500 * time.Millisecond
)

// shard is the edge's state on one worker.
type shard struct {
	edge       *Edge
	worker     httpserver.Worker
	dispatcher frontend.Dispatcher
	waitLists  map[string]*waitList
	// replay is nil at an edge without an archive.
	replay frontend.ReplayWorker
	// responseCount counts each part of a streamed segment too.
	responseCount int
	admission     *admission.Worker
	// viewingSessions holds those that count as viewers of a channel, and some that have closed.
	viewingSessions []*session
	requestCounts   requestCounts
	// confirmedAt is the newest confirmation of any of the channels.
	confirmedAt         time.Time
	lastReport          time.Time
	stalls              holdEstimator
	sharedHeads         map[sharedHeadKey]*httpserver.Head
	starvedRefusalCount uint64
	// isFirst gives this shard the edge's periodic work.
	isFirst bool
	// isStarved is the only member that other goroutines read.
	isStarved atomic.Bool
}

func newShard(edge *Edge, worker httpserver.Worker) *shard {
	s := &shard{
		edge: edge, worker: worker, dispatcher: frontend.Dispatcher{Worker: worker, Endpoints: edge.endpoints, ServesReplay: true},
		waitLists: map[string]*waitList{}, admission: edge.admission.Worker(len(edge.shards)), lastReport: edge.startTime, isFirst: len(edge.shards) == 0,
	}
	if newReplayWorker := edge.channels.config.NewReplayWorker; newReplayWorker != nil {
		s.replay = newReplayWorker(worker, edge.readWorkerLink)
	}
	edge.shards = append(edge.shards, s)
	return s
}

// OpenSession implements httpserver.Handler.
func (s *shard) OpenSession(connection httpserver.Connection) httpserver.Session {
	opened := &session{shard: s, connection: connection, viewer: s.admission.NewViewer(connection, rand.Float64())}
	opened.players = opened.initialPlayers[:0]
	return opened
}

// Tick implements httpserver.Handler.
func (s *shard) Tick(now time.Time) {
	s.updateHold(now)
	s.dispatcher.Tick(now)
	for _, list := range s.waitLists {
		if len(list.waiters) > 0 && !now.Before(list.earliestDeadline) {
			list.evaluateAll(now)
		}
	}
	if s.replay != nil {
		s.replay.Tick(now)
	}
	if now.Sub(s.lastReport) >= admission.UpdateInterval {
		if now.Unix() != s.lastReport.Unix() {
			s.removeIdleViewers(now)
		}
		s.lastReport = now
		s.edge.metrics.addRequestCounts(&s.requestCounts)
		for _, list := range s.waitLists {
			list.isStalled = now.Sub(list.lastRequest) < plainHold+time.Second && list.channel.snapshot.Load().isStalled(now)
			if list.isStalled || s.edge.isStale(list.channel, now) { // Such a channel has no updates.
				list.channel.storeViewerCount(list.channel.snapshot.Load().View, now)
			}
		}
		if s.closeIdleWaitLists(now); s.isFirst {
			s.edge.channels.deleted.removeSucceeded(s.edge.findChannel)
		}
		s.admission.Update(now.Sub(s.edge.startTime), admission.Usage{Usage: s.worker.Usage(), ResponseCount: s.responseCount, IsStarved: s.stalls.isStarved()})
		s.worker.SetLink(s.edge.admission.Status().Link)
	}
}

// isWriterLate reports that a channel has been unconfirmed only briefly, while the edge confirms others, or that its writer lacks CPU time.
func (s *shard) isWriterLate(current *snapshot, now time.Time) bool {
	return isWriterBusy(current, now) || now.Sub(current.ConfirmedAt) < maxTakeoverTime && s.edge.channels.config.isRecent(s.confirmedAt, now, freshnessLimit*2/3)
}

// openWaitList subscribes to a channel that has no list yet. It returns nil if that would exceed a limit.
func (s *shard) openWaitList(name string, opener *session) *waitList {
	list := newWaitList(opener)
	if !s.edge.channels.attach(name, list) {
		return nil
	}
	opener.openedListCount++
	s.waitLists[list.channel.name] = list
	return list
}

func (s *shard) closeIdleWaitLists(now time.Time) {
	for name, list := range s.waitLists {
		timeout, current := idleChannelTimeout, list.channel.snapshot.Load()
		isStale := s.edge.isStale(list.channel, now)
		mayBeCutOff := isStale && !isWriterBusy(current, now)
		switch {
		case mayBeCutOff && len(s.waitLists) == 1: // The last subscription finds out when the edge reaches the cluster again.
			timeout = staleChannelTimeout
		case isStale:
			timeout = retriedChannelTimeout
		case len(current.Window) == 0:
			timeout = absentChannelTimeout
		}
		if now.Sub(list.lastRequest) > timeout && now.Sub(list.lastGuardCheck) > idleChannelTimeout && len(list.waiters) == 0 {
			if s.edge.channels.detach(list); mayBeCutOff {
				s.edge.channels.stale.add(list.channel.name, staleChannel{closedAt: now, expiresAt: list.lastRequest.Add(staleChannelTimeout)})
			} else {
				s.edge.channels.stale.removeBefore(current.ConfirmedAt)
			}
			list.opener.openedListCount--
			delete(s.waitLists, name)
		}
	}
}
