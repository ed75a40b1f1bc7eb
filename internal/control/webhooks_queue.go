package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/transport/wait"
)

const (
	// standbyDelay is how long a batch must have been first in its queue before a node that is not elected sends it. The
	// elected node may be unable to reach the receiver.
	standbyDelay = 2 * webhookTimeout
)

// queuedBatch has a key of the outbox, and the revision of its write, which is 0 after its deletion.
type queuedBatch = metadata.Entry[struct{}]

// compareBatches orders a channel's batches by their writes. Those of earlier releases and of their migration, whose names do not start
// with "r", come first.
func compareBatches(a, b queuedBatch) int {
	if strings.Contains(a.Key, "/r") && strings.Contains(b.Key, "/r") {
		return cmp.Compare(a.Revision, b.Revision)
	}
	return strings.Compare(a.Key, b.Key)
}

// updateQueue adds or removes the key of a batch, and reports whether its channel's queue is new.
func (s *WebhookSender) updateQueue(batch queuedBatch) (channelName string, isNew bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	channelName, _, _ = strings.Cut(batch.Key, "/")
	keys, hasQueue := s.queues[channelName]
	if batch.Exists() {
		if index, isListed := slices.BinarySearchFunc(keys, batch, compareBatches); !isListed {
			s.queues[channelName], s.batchCount = slices.Insert(keys, index, batch), s.batchCount+1
		}
	} else if index := slices.IndexFunc(keys, func(queued queuedBatch) bool { return queued.Key == batch.Key }); index >= 0 {
		s.queues[channelName], s.batchCount = slices.Delete(keys, index, index+1), s.batchCount-1
		if s.URL == "" && len(keys) == 1 { // No deliverQueue will close it.
			delete(s.queues, channelName)
		}
	}
	return channelName, batch.Exists() && !hasQueue
}

// peekOrCloseQueue returns the key of a channel's first batch, or deletes its empty queue and returns "".
func (s *WebhookSender) peekOrCloseQueue(channelName string) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if keys := s.queues[channelName]; len(keys) > 0 {
		return keys[0].Key
	}
	delete(s.queues, channelName)
	return ""
}

// deliverQueue returns when the channel's queue is empty. Any number of nodes may run it: a batch leaves the queue only
// when the receiver has it, so the first deliveries are in order.
func (s *WebhookSender) deliverQueue(ctx context.Context, channelName string) {
	var (
		key                    string
		retryTime, standbyTime time.Time
		deliveredCount         int
		// isSending reports that this node completed the previous batch, so it continues whether or not it is elected.
		isSending bool
	)
	delays := &backoff.ExponentialBackOff{InitialInterval: backoff.DefaultInitialInterval, MaxInterval: backoff.DefaultMaxInterval, Multiplier: 2}
	_ = s.batchKeys.WaitUntilLoaded(ctx) // The keys are loaded in the order of their names. The loop checks ctx.
	for first := s.peekOrCloseQueue(channelName); first != "" && ctx.Err() == nil; first = s.peekOrCloseQueue(channelName) {
		now := time.Now()
		if first != key {
			key, deliveredCount, retryTime, standbyTime = first, 0, now, now.Add(s.standbyDelay)
			delays.Reset()
		}
		if now.Before(retryTime) || !isSending && now.Before(standbyTime) && !s.isElected() {
			wait.Sleep(ctx, electionCheckInterval)
			continue
		}
		var err error
		if isSending, err = s.deliverBatch(ctx, key, &deliveredCount); err != nil && ctx.Err() == nil {
			retryTime = time.Now().Add(delays.NextBackOff())
			s.failureLog.Do(func() { s.Logger.Warn("a webhook event will be retried", "channel", channelName, "error", err) })
		}
	}
}

// deliverBatch posts the events of a batch from deliveredCount on, and reports whether this node was the first to complete it.
func (s *WebhookSender) deliverBatch(ctx context.Context, key string, deliveredCount *int) (isFirst bool, _ error) {
	entry, labels, err := s.readBatch(ctx, key)
	if err != nil {
		return false, err
	}
	for events := entry.Value.listWebhooks(key); *deliveredCount < len(events) && s.batchKeys.Cached(key).Exists(); *deliveredCount++ {
		event := events[*deliveredCount]
		event.Labels = labels
		s.addUsage(ctx, &event, entry.Value.ChannelID)
		if err := s.postEvent(ctx, event); err != nil {
			s.outcomeCount.WithLabelValues("failed").Inc()
			return false, fmt.Errorf("event %s: %w", event.ID, err)
		}
		s.outcomeCount.WithLabelValues("delivered").Inc()
	}
	if isFirst = entry.Exists() && s.batchKeys.Cached(key).Exists(); isFirst {
		if _, err := s.batches.CompareAndDelete(ctx, key, entry.Revision); err != nil {
			return false, err
		}
	}
	s.updateQueue(queuedBatch{Key: key})
	return isFirst, nil
}
