package archiver

import (
	"context"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"vaselka/internal/archive"
	"vaselka/internal/media"
	"vaselka/internal/transport/wait"
)

// The delays only save requests and keep playlists from changing. Any order of uploads gives the same recording.
const (
	// standbyDelay is how long the second archiver waits for a recording to grow before it uploads. finalStandbyDelay applies once the
	// broadcast has ended or the node drains.
	standbyDelay, finalStandbyDelay = 8 * time.Second, time.Second
	// yieldDelay lets the first archiver overtake the second once it works again.
	yieldDelay = 500 * time.Millisecond
	// gapDelay is how long an archiver waits for the other to supply segments before it marks them as missing.
	gapDelay = 2*standbyDelay + 4*time.Second
	// readInterval is the time after which a waiting archiver reads the recording again. gapReadInterval applies behind a gap: once
	// the other archiver has filled that, this one must upload before the other's gapDelay ends.
	readInterval, gapReadInterval = 2 * standbyDelay, standbyDelay / 2
	// memoryTimeout is how long a chunk waits for its upload before it is spooled. The live window keeps it for much longer.
	memoryTimeout = time.Second
	// idleTimeout is how long an uploader keeps its recording's root without a chunk.
	idleTimeout = time.Minute
	// requestTimeout bounds the requests for one chunk.
	requestTimeout = 15 * time.Second
	// maxUploadCount bounds the chunks in memory. At 200 ms each, it serves 900 channels.
	maxUploadCount = 64
)

// uploader moves the chunks of one recording from the spool to the archive.
type uploader struct {
	*Archiver
	id   archive.RecordingID
	wake chan struct{}
	// queue is sorted by sequence number, and guarded by Archiver.mutex.
	queue []*spoolEntry

	// recording is nil if it must be read. readAt is when it was last known to be current.
	recording *archive.Recording
	readAt    time.Time
	// progressAt is when another archiver last proved to be working, or could not have been because the store failed.
	progressAt time.Time
	// isSubstitute reports that this archiver made the newest change.
	isSubstitute bool
}

// uploadFromMemory reports whether the archive has taken the chunk within memoryTimeout, which saves its write to the spool and its read.
func (a *Archiver) uploadFromMemory(ctx context.Context, offered *chunk) (isUploaded bool) {
	entry := describeChunk(offered)
	entry.unspooled, entry.uploaded = offered, make(chan struct{})
	u, queueLength := a.enqueueChunk(entry)
	defer u.dequeueChunk(entry)
	if queueLength > 1 {
		return false
	}
	select {
	case <-entry.uploaded:
		return true
	case <-ctx.Done():
	case <-time.After(memoryTimeout):
	}
	return false
}

func (a *Archiver) enqueueChunk(entry *spoolEntry) (u *uploader, queueLength int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	u = a.uploaders[entry.id]
	if u == nil {
		u = &uploader{Archiver: a, id: entry.id, wake: make(chan struct{}, 1)}
		a.uploaders[entry.id] = u
		a.tasks.Go(func() { u.run(a.ctx) })
	}
	u.queue = insertEntry(u.queue, entry)
	signal(u.wake)
	return u, len(u.queue)
}

func (a *Archiver) isSpooled(id archive.RecordingID, expected archive.Descriptor) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.uploaders[id] != nil && slices.ContainsFunc(a.uploaders[id].queue, func(entry *spoolEntry) bool {
		return slices.ContainsFunc(entry.segments, func(spooled archive.Descriptor) bool {
			return spooled.Sequence == expected.Sequence && spooled.RecordCount >= expected.RecordCount && !spooled.IsMediaLost && !spooled.IsUnproven
		})
	})
}

// findEqualChunk returns a queued entry whose file has the content of expected, or nil.
func (a *Archiver) findEqualChunk(expected *spoolEntry) *spoolEntry {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if u := a.uploaders[expected.id]; u != nil {
		for _, entry := range u.queue {
			if entry.unspooled == nil && entry.hasEqualContent(expected) {
				return entry
			}
		}
	}
	return nil
}

// findOldestChunkTime returns when the oldest chunk was spooled, or the present time.
func (a *Archiver) findOldestChunkTime() time.Time {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	oldest := time.Now()
	for _, u := range a.uploaders {
		if len(u.queue) > 0 && u.queue[0].createdAt.Before(oldest) {
			oldest = u.queue[0].createdAt
		}
	}
	return oldest
}

// peekOrClose returns the first chunk, or nil. An uploader that has been idle for long enough is closed.
func (u *uploader) peekOrClose() (first *spoolEntry, hasEnd, isClosed bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if len(u.queue) > 0 {
		segments := u.queue[len(u.queue)-1].segments
		return u.queue[0], segments[len(segments)-1].IsEnd, false
	}
	if isClosed = time.Since(u.readAt) >= idleTimeout; isClosed {
		delete(u.uploaders, u.id)
	}
	return nil, false, isClosed
}

func (u *uploader) run(ctx context.Context) {
	delays := &backoff.ExponentialBackOff{InitialInterval: 200 * time.Millisecond, RandomizationFactor: 0.5, Multiplier: 2, MaxInterval: 3 * time.Second}
	for ctx.Err() == nil {
		first, hasEnd, isClosed := u.peekOrClose()
		if isClosed {
			return
		}
		dueTime, err := u.readAt.Add(idleTimeout), error(nil)
		if first != nil {
			dueTime, err = u.advance(ctx, first, hasEnd)
		}
		if err != nil && ctx.Err() == nil {
			u.recording, u.progressAt = nil, time.Now()
			u.metrics.errorCount.Inc()
			u.warn("an upload will be retried", "recording", u.id.String(), "error", err)
			wait.Sleep(ctx, delays.NextBackOff())
			continue
		}
		if first != nil && dueTime.IsZero() {
			continue
		}
		delays.Reset()
		// A change of the assignment or a drain can make the chunk due earlier.
		select {
		case <-ctx.Done():
		case <-u.wake:
		case <-time.After(min(time.Until(dueTime), 2*finalStandbyDelay)):
		}
	}
}

// advance takes the next step for the first chunk, or returns the time at which one is due.
func (u *uploader) advance(ctx context.Context, entry *spoolEntry, hasEnd bool) (dueTime time.Time, err error) {
	if u.recording == nil {
		return time.Time{}, u.readRecording(ctx)
	}
	needed, err := u.findNeededSegment(ctx, entry)
	if err != nil {
		return time.Time{}, err
	} else if needed == nil {
		u.removeChunk(ctx, entry)
		return time.Time{}, nil
	}
	if needed.IsUnproven {
		if isAccepted, err := u.screenUnprovenChunk(ctx, entry); !isAccepted {
			return time.Time{}, err
		}
	}
	delay, maxRootAge := time.Duration(0), readInterval
	offered := *needed
	offered.PreviousEnd = u.findPreviousEnd(entry)
	switch {
	case u.recording.WouldMarkGap(offered):
		if offeredAt := u.backlog.getOfferTime(u.id.ChannelID); offeredAt.After(u.progressAt) {
			u.progressAt = offeredAt
		}
		if stopTime := u.stopTime.Load(); stopTime == nil || time.Now().Before(*stopTime) {
			delay, maxRootAge = gapDelay, gapReadInterval
		}
	case needed.Sequence < u.recording.GetEndSequence() || u.isPrimary(u.id.ChannelID) || entry.isCollected.Load():
	case u.isSubstitute:
		if dueTime = entry.createdAt.Add(yieldDelay); time.Now().Before(dueTime) {
			return dueTime, nil
		}
	case hasEnd || u.isDraining.Load():
		delay = finalStandbyDelay
	default:
		delay = standbyDelay
	}
	if dueTime = slices.MaxFunc([]time.Time{entry.createdAt, u.progressAt}, time.Time.Compare).Add(delay); delay == 0 || !u.readAt.Before(dueTime) {
		return time.Time{}, u.uploadChunk(ctx, entry)
	}
	if time.Now().Before(dueTime) && time.Since(u.readAt) < maxRootAge {
		return dueTime, nil
	}
	return time.Time{}, u.readRecording(ctx)
}

// findPreviousEnd returns the PreviousEnd of a chunk that starts a timeline. The log may have proven it only for a later chunk.
func (u *uploader) findPreviousEnd(entry *spoolEntry) media.TimelineEnd {
	first := entry.segments[0]
	if first.FirstIndex > 0 || first.Timeline == u.id.BroadcastID {
		return media.TimelineEnd{}
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, queued := range u.queue {
		for _, segment := range queued.segments {
			if segment.Timeline == first.Timeline && segment.PreviousEnd.Timeline != 0 {
				return segment.PreviousEnd
			}
		}
	}
	return media.TimelineEnd{}
}

func (u *uploader) findNeededSegment(ctx context.Context, entry *spoolEntry) (*archive.Descriptor, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for index, segment := range entry.segments {
		if isNeeded, err := u.recording.NeedsSegment(ctx, segment); isNeeded || err != nil {
			return &entry.segments[index], err
		}
	}
	return nil, nil
}

func (u *uploader) readRecording(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	startedAt := time.Now()
	recording, err := u.Archive.ReadOrCreateRecording(ctx, u.id)
	if err != nil {
		return err
	}
	if u.recording != nil && recording.GetEndSequence() > u.recording.GetEndSequence() {
		u.progressAt, u.isSubstitute = startedAt, false
	}
	u.recording, u.readAt = recording, startedAt
	return nil
}

func (u *uploader) uploadChunk(ctx context.Context, entry *spoolEntry) error {
	if err := u.uploadSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer u.uploadSlots.Release(1)
	if entry.unspooled == nil {
		return u.uploadFile(ctx, entry)
	}
	err := u.appendChunk(ctx, entry, entry.unspooled)
	if err == nil {
		u.removeChunk(ctx, entry)
	}
	return err
}

// uploadFile also succeeds if the file cannot be read, so that the later ones do not wait for it.
func (u *uploader) uploadFile(ctx context.Context, entry *spoolEntry) error {
	buffer, _ := u.buffers.Get().(*[]byte)
	if buffer == nil || len(*buffer) < entry.size {
		buffer = new(make([]byte, entry.size+entry.size/8))
	}
	read, err := u.spool.readChunk(ctx, entry, (*buffer)[:entry.size])
	if err != nil {
		entry.isRejected.Store(true)
		u.dequeueChunk(entry)
		u.spool.rejectEntry(ctx, entry, err)
		return nil
	}
	if err = u.appendChunk(ctx, entry, read); err == nil { // An HTTP transport can still be reading the body of a failed request.
		u.buffers.Put(buffer)
		u.removeChunk(ctx, entry)
	}
	return err
}

func (u *uploader) appendChunk(ctx context.Context, entry *spoolEntry, read *chunk) (err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if !u.isStoreChecked.Load() {
		if err := u.Archive.CheckStore(ctx); err != nil {
			return err
		}
		u.isStoreChecked.Store(true)
	}
	missingCount, batch := u.recording.MissingSegmentCount, read.Batch
	batch.Segments = slices.Clone(batch.Segments) // The recorder may be writing an unspooled chunk.
	batch.Segments[0].PreviousEnd = u.findPreviousEnd(entry)
	if u.recording, u.isSubstitute, err = u.recording.Append(ctx, batch); err != nil {
		return err
	}
	if u.readAt = time.Now(); !u.isSubstitute {
		u.progressAt = u.readAt
		return nil
	}
	if u.recording.Revision == 1 {
		u.reviews.addReview(archive.Review{ID: u.id, ScheduledAt: u.readAt}) // Append has stored it.
	}
	u.metrics.uploadedSize.Add(float64(entry.size))
	if count := u.recording.MissingSegmentCount - missingCount; count > 0 {
		u.metrics.missingSegmentCount.Add(float64(count))
		u.warn("a recording has a gap", "channel", u.recording.ChannelName, "recording", u.id.String(), "segment_count", count)
	}
	return nil
}

func (u *uploader) removeChunk(ctx context.Context, entry *spoolEntry) {
	if u.dequeueChunk(entry); entry.unspooled != nil {
		close(entry.uploaded)
	} else {
		u.spool.removeChunk(ctx, entry)
	}
}

func (u *uploader) dequeueChunk(entry *spoolEntry) {
	entry.isDequeued.Store(true)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.queue = slices.DeleteFunc(u.queue, func(other *spoolEntry) bool { return other == entry })
}
