package control

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/replication"
)

// A full outbox drops nothing. It refuses changes of cues, and makes writers coalesce the changes of their hosts' status. Only
// starts and ends then add to it.

const (
	// The outbox is full from these numbers of undelivered batches. Most batches hold one event.
	maxChannelBatchCount = 10_000
	maxClusterBatchCount = 200_000
	// minBacklogBatchCount spares the channels whose events are being delivered when the cluster's outbox or etcd is full.
	minBacklogBatchCount = 16
	limitCheckInterval   = time.Second
	// sendersKey holds, for each control node's name, whether it has a webhook URL.
	sendersKey = "senders"
)

type stateEntry = metadata.Entry[partlog.State]

// CheckBacklog returns an error if the channel's or the cluster's outbox is full.
func (s *WebhookSender) CheckBacklog(channelName string) error {
	if channelCount, clusterCount := s.countBatches(channelName); channelCount >= maxChannelBatchCount || clusterCount >= maxClusterBatchCount {
		return fmt.Errorf("the webhook receiver has not accepted %d changes of the channel and %d of the cluster, limits %d and %d",
			channelCount, clusterCount, maxChannelBatchCount, maxClusterBatchCount)
	}
	return nil
}

func (s *WebhookSender) countBatches(channelName string) (channelCount, clusterCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.queues[channelName]), s.batchCount
}

// listBacklogs returns the set of the channels with at least minBacklogBatchCount undelivered batches.
func (s *WebhookSender) listBacklogs() map[string]bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	backlogs := map[string]bool{}
	for channelName, batches := range s.queues {
		if len(batches) >= minBacklogBatchCount {
			backlogs[channelName] = true
		}
	}
	return backlogs
}

// updateFullMarks sets the IsOutboxFull of each log state whose channel has reached a limit, and clears it once the backlog is gone.
func (s *WebhookSender) updateFullMarks(ctx context.Context) error {
	isEtcdFull := s.CheckEtcdSpace() != nil
	backlogs := s.listBacklogs()
	for _, entry := range s.States.FilterCached(func(entry stateEntry) bool { return entry.Value.IsOutboxFull || backlogs[entry.Key] }) {
		isFull := backlogs[entry.Key] && (entry.Value.IsOutboxFull || isEtcdFull || s.CheckBacklog(entry.Key) != nil)
		if err := replication.SetOutboxFull(ctx, s.States, entry, isFull); err != nil {
			return err
		}
	}
	return nil
}

// declareSender records whether this node has a webhook URL.
func (s *WebhookSender) declareSender(ctx context.Context) error {
	_, err := s.senders.Update(ctx, sendersKey, func(entry metadata.Entry[map[string]bool]) (map[string]bool, error) {
		senders := map[string]bool{}
		maps.Copy(senders, entry.Value)
		senders[s.SelfName] = s.URL != ""
		return senders, nil
	})
	return err
}

// discardWithoutReceiver empties the outbox if no control node has a webhook URL. One that is down counts until it is removed.
func (s *WebhookSender) discardWithoutReceiver(ctx context.Context) error {
	if _, batchCount := s.countBatches(""); batchCount == 0 || s.URL != "" || !s.Roster.IsCurrent() {
		return nil
	}
	senders, err := s.senders.Get(ctx, sendersKey)
	isRunningSender := func(node topology.Node) bool {
		hasURL, isDeclared := senders.Value[node.Name]
		return hasURL || !isDeclared
	}
	isKnownSender := func(entry metadata.Entry[topology.Node]) bool { return senders.Value[entry.Value.Name] }
	if err != nil || slices.ContainsFunc(s.Directory.ListNodes(topology.RoleControl), isRunningSender) || slices.ContainsFunc(s.Roster.ListCached(), isKnownSender) {
		return err
	}
	_, _, err = s.senders.CompareAndSwap(ctx, sendersKey, senders.Revision, senders.Value, s.batches.BuildClearingBefore(replication.HistoryKeyPrefix))
	return err
}
