package replication

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"vaselka/internal/partlog"
)

const (
	// maxQueuedChannelCount bounds the channels of a barrierQueue, since a child may ask for any name.
	maxQueuedChannelCount = 1 << 15
	// maxQueuedReplyCount exceeds the children of a channel's writer. The oldest request is dropped, because its child has sent newer ones.
	maxQueuedReplyCount = 128
	// barrierBatchDelay is how long the barriers of a node with many channels wait for each other. Children send them at the same time.
	barrierBatchDelay = 3 * time.Millisecond
)

type barrierReply func(channel string, confirmation partlog.Confirmation)

// queuedBarrier merges the requests for one channel that wait for the loop. One barrier that starts after all of them answers all.
type queuedBarrier struct {
	channel     string
	viewerCount int
	replies     []barrierReply
}

// barrierQueue holds the children's requests while the loop is busy. The loop's work is then bounded per channel, whatever the number of
// children, and that of the most watched channels comes first.
type barrierQueue struct {
	// timer expires when the queue is due.
	timer *time.Timer

	mutex    sync.Mutex
	barriers map[string]*queuedBarrier
}

func newBarrierQueue() *barrierQueue {
	return &barrierQueue{timer: time.NewTimer(math.MaxInt64), barriers: map[string]*queuedBarrier{}}
}

// add queues a request for each channel. viewerCounts is nil or parallel to channels, and reply may be nil.
func (q *barrierQueue) add(channels []string, viewerCounts []int, reply barrierReply, delay time.Duration) (droppedCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	wasEmpty := len(q.barriers) == 0
	for index, name := range channels {
		queued := q.barriers[name]
		if queued == nil {
			if len(q.barriers) == maxQueuedChannelCount {
				droppedCount++
				continue
			}
			queued = &queuedBarrier{channel: name}
			q.barriers[name] = queued
		}
		if viewerCounts != nil {
			queued.viewerCount = max(queued.viewerCount, viewerCounts[index])
		}
		if reply != nil {
			if len(queued.replies) == maxQueuedReplyCount {
				queued.replies, droppedCount = queued.replies[1:], droppedCount+1
			}
			queued.replies = append(queued.replies, reply)
		}
	}
	if wasEmpty && len(q.barriers) > 0 {
		q.timer.Reset(delay)
	}
	return droppedCount
}

// takeAll empties the queue, and returns its barriers by descending audience.
func (q *barrierQueue) takeAll() []*queuedBarrier {
	q.mutex.Lock()
	taken := q.barriers
	q.barriers = map[string]*queuedBarrier{}
	q.mutex.Unlock()
	return slices.SortedFunc(maps.Values(taken), func(a, b *queuedBarrier) int {
		return cmp.Or(cmp.Compare(b.viewerCount, a.viewerCount), cmp.Compare(a.channel, b.channel))
	})
}

// Confirm implements fanout.Source.
func (s *Service) Confirm(channels []string, reply func(channel string, confirmation partlog.Confirmation)) {
	s.runBarrierTask(channels, nil, reply, func() {
		for _, name := range channels {
			s.startBarrier(name, reply)
		}
	})
}

// ObserveViewerCounts implements fanout.Source.
func (s *Service) ObserveViewerCounts(channels []string, counts []int) {
	s.runBarrierTask(channels, counts, nil, func() {
		for index, name := range channels {
			s.node.ObserveViewerCount(name, counts[index])
		}
	})
}

// runBarrierTask runs task if the loop is idle and the node has few channels, and otherwise queues its equivalent.
func (s *Service) runBarrierTask(channels []string, viewerCounts []int, reply barrierReply, task func()) {
	var delay time.Duration
	if s.isBatching.Load() {
		delay = barrierBatchDelay
	} else if s.runIfIdle(task) {
		return
	}
	if droppedCount := s.barriers.add(channels, viewerCounts, reply, delay); droppedCount > 0 {
		s.metrics.overflows.WithLabelValues("barriers").Add(float64(droppedCount))
	}
}

func (s *Service) runQueuedBarriers() {
	for _, queued := range s.barriers.takeAll() {
		if s.node.ObserveViewerCount(queued.channel, queued.viewerCount); len(queued.replies) > 0 {
			s.startBarrier(queued.channel, queued.replies...)
		}
	}
}

func (s *Service) startBarrier(name string, replies ...barrierReply) {
	s.node.Confirm(name, func(confirmation partlog.Confirmation) {
		for _, reply := range replies {
			if confirmation.Status == partlog.BarrierUnavailable {
				s.metrics.failedBarriers.Inc()
			}
			reply(name, confirmation)
		}
	})
}
