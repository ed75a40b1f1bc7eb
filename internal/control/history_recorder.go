package control

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"vaselka/internal/archive"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/media"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/wait"
)

const (
	// historyCheckInterval separates the reads of a recording that has queued changes. A new timeline's are due at the next historyTickInterval.
	historyCheckInterval, historyTickInterval = 5 * time.Second, 250 * time.Millisecond
	// maxHistoryKeyCount bounds the queued changes of a cluster. Beyond it, those of recordings that are behind are left to the spools.
	maxHistoryKeyCount = 200_000
	// maxHistoryWaitDuration is how long changes wait for a recording that does not advance, or does not exist.
	maxHistoryWaitDuration = time.Hour
	maxHistoryTaskCount    = 32
)

// historyRecorder gives each recording the confirmed changes of cues and captions that its records lack, and tells it which changes a new
// timeline has undone. It deletes each change from the outbox once the recording has it. Any number of nodes may run it.
type historyRecorder struct {
	WebhookConfig
	isElected func() bool

	mutex    sync.Mutex
	queues   map[archive.RecordingID]*historyQueue
	keyCount int
}

type historyQueue struct {
	// entries are in the order of their keys.
	entries []historyEntry
	dueTime time.Time
}

type historyEntry struct {
	metadata.Entry[struct{}]
	fields      replication.HistoryKey
	arrivalTime time.Time
}

// applyChange follows a key of the outbox, and reports whether it is one of the history's.
func (h *historyRecorder) applyChange(changed metadata.Entry[struct{}]) bool {
	fields, isValid := replication.ParseHistoryKey(changed.Key)
	if !isValid {
		return false
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	id, now := archive.RecordingID{ChannelID: fields.ChannelID, BroadcastID: fields.BroadcastID}, time.Now()
	queue := h.queues[id]
	if queue == nil {
		queue = &historyQueue{dueTime: now.Add(historyCheckInterval)}
		h.queues[id] = queue
	}
	switch index, isListed := slices.BinarySearchFunc(queue.entries, changed.Key, compareHistoryKey); {
	case changed.Exists() && !isListed:
		queue.entries, h.keyCount = slices.Insert(queue.entries, index, historyEntry{changed, fields, now}), h.keyCount+1
		if fields.StartsTimeline {
			queue.dueTime = now
		}
	case !changed.Exists() && isListed:
		queue.entries, h.keyCount = slices.Delete(queue.entries, index, index+1), h.keyCount-1
	}
	if len(queue.entries) == 0 {
		delete(h.queues, id)
	}
	return true
}

func compareHistoryKey(entry historyEntry, key string) int { return strings.Compare(entry.Key, key) }

// takeDueQueues returns a copy of the queues that are due. A node that is not elected takes those that have stalled, because the elected
// one may be unable to reach the archive.
func (h *historyRecorder) takeDueQueues() (due map[archive.RecordingID][]historyEntry, keyCount int) {
	isElected, now := h.isElected(), time.Now()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	due = map[archive.RecordingID][]historyEntry{}
	for id, queue := range h.queues {
		if !now.Before(queue.dueTime) && (isElected || h.Archive != nil && now.Sub(queue.entries[0].arrivalTime) > 4*historyCheckInterval) {
			due[id], queue.dueTime = slices.Clone(queue.entries), now.Add(historyCheckInterval)
		}
	}
	return due, h.keyCount
}

func (h *historyRecorder) run(ctx context.Context) {
	failureLog := rate.Sometimes{Interval: 10 * time.Second}
	for wait.Sleep(ctx, historyTickInterval) {
		if err := h.runPass(ctx); err != nil && ctx.Err() == nil {
			failureLog.Do(func() {
				h.Logger.Warn("confirmed cues and captions will be compared with their recording later", "error", err)
			})
		}
	}
}

func (h *historyRecorder) runPass(ctx context.Context) error {
	due, keyCount := h.takeDueQueues()
	if len(due) == 0 {
		return nil
	}
	archiveCtx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	isFull, ids := keyCount >= maxHistoryKeyCount || h.CheckEtcdSpace() != nil, slices.Collect(maps.Keys(due))
	finished := make([][]metadata.Entry[struct{}], len(ids))
	var group errgroup.Group
	group.SetLimit(maxHistoryTaskCount)
	for index, id := range ids {
		group.Go(func() error {
			storedCount, err := h.storeChanges(archiveCtx, id, due[id])
			for entryIndex, entry := range due[id] {
				// A new timeline's key is small and rare, and no spool has its content.
				age := time.Since(entry.arrivalTime)
				if entryIndex < storedCount || age > maxHistoryWaitDuration && (err == nil || !entry.fields.StartsTimeline) || isFull && age > time.Minute && !entry.fields.StartsTimeline {
					finished[index] = append(finished[index], entry.Entry)
				}
			}
			return err
		})
	}
	err := group.Wait()
	return errors.Join(err, deleteEntries(ctx, metadata.NewTable[struct{}](h.Etcd, replication.OutboxTableName), slices.Concat(finished...)))
}

// storeChanges returns the number of leading entries whose changes the recording now has. It leaves those that archivers have not reached
// to them, so that a recording without a loss gets no write.
func (h *historyRecorder) storeChanges(ctx context.Context, id archive.RecordingID, entries []historyEntry) (storedCount int, _ error) {
	if h.Archive == nil {
		return len(entries), nil
	}
	recording, err := h.Archive.ReadRecording(ctx, id)
	if errors.Is(err, archive.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	for index, entry := range entries {
		if recording.IsEnded || entry.fields.StartsTimeline || entry.fields.Sequence < recording.GetEndSequence() {
			storedCount = index + 1
		}
	}
	if storedCount == 0 {
		return 0, nil
	}
	directory, lastName := path.Split(entries[storedCount-1].Key)
	values, err := metadata.NewTable[media.ConfirmedChanges](h.Etcd, path.Join(replication.OutboxTableName, directory)).List(ctx)
	if err != nil {
		return 0, err
	}
	var changes []media.ConfirmedChanges
	for _, value := range values {
		if value.Key <= lastName {
			changes = append(changes, value.Value)
		}
	}
	if _, err := recording.AddConfirmedChanges(ctx, changes); err != nil {
		return 0, fmt.Errorf("recording %v: %w", id, err)
	}
	return storedCount, nil
}
