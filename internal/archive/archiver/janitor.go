package archiver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/archive"
	"vaselka/internal/archive/objectstore"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/wait"
)

const (
	// janitorInterval separates the passes of the janitor, and those of its catalog.
	janitorInterval = 2 * time.Second
	// maxReviewCount bounds the concurrent reviews, each of which can hold 16 MiB.
	maxReviewCount = 8
	reviewTimeout  = 2 * time.Minute
	// interruptionDelay is how long a recording stays open after its broadcast has vanished without an end.
	interruptionDelay = time.Minute
	// creationTimeout is how long a review waits for the root that was to follow it.
	creationTimeout = time.Hour
	// confirmationTimeout bounds the wait for etcd before the reviews of a pass.
	confirmationTimeout = 3 * time.Second
	// clockHistoryKey is in the spool's directory.
	clockHistoryKey = "clock-steps"
)

// janitor applies retention to the recordings of the channels that rank this node first, deleted channels included.
type janitor struct {
	*Archiver
	catalog *catalog
	// isBroadcasting has the names that had a writer after storeTime.
	isBroadcasting map[string]bool
	// storeTime is from the store's clock. agreedTime is the earlier of that and the local time, so one wrong clock deletes nothing.
	// Both precede every read of settings by the reviews of a pass.
	storeTime, agreedTime time.Time
	startedAt             time.Time
	// clocks is empty without ReadClocks. clocksStoredAt is the time of its last write.
	clocks         clockHistory
	clocksStoredAt time.Time

	assignments assigner
}

func (a *Archiver) startJanitor(ctx context.Context) {
	j := &janitor{Archiver: a, catalog: newCatalog(a), startedAt: time.Now()}
	if a.ReadClocks != nil {
		if data, _, err := a.Spool.Get(ctx, clockHistoryKey); err == nil && json.Unmarshal(data, &j.clocks) != nil {
			j.clocks = clockHistory{}
		}
		j.observeClocks(ctx)
	}
	a.tasks.Go(func() { a.copyEarlierRoots(ctx) })
	for _, runPass := range []func(context.Context) error{j.runPass, j.catalog.runPass} {
		a.tasks.Go(func() {
			for wait.Sleep(ctx, janitorInterval) {
				if err := runPass(ctx); err != nil && ctx.Err() == nil {
					a.metrics.errorCount.Inc()
					a.warn("retention will be applied later", "error", err)
				}
			}
		})
	}
}

// copyEarlierRoots waits until no archiver can end a recording without a copy of its root. One node then copies the roots of the whole store.
func (a *Archiver) copyEarlierRoots(ctx context.Context) {
	for wait.Sleep(ctx, time.Minute) {
		var assignments assigner
		nodes := a.Directory.ListNodes(topology.RoleArchiver)
		if assignments.setNodes(a.Self, nodes); !assignments.isJanitor(0) || slices.ContainsFunc(nodes, func(node topology.Node) bool { return !node.CopiesRoots }) {
			continue
		}
		err := a.Archive.CopyEarlierRoots(ctx)
		if err == nil || ctx.Err() != nil {
			return
		}
		a.warn("the roots of an earlier release will be copied later", "error", err)
	}
}

// observeClocks must not run during a review.
func (j *janitor) observeClocks(ctx context.Context) {
	if j.ReadClocks == nil {
		return
	}
	hasStep := j.clocks.addReading(j.ReadClocks())
	if hasStep || time.Since(j.clocksStoredAt) >= archive.MaxClockError {
		data, err := json.Marshal(j.clocks)
		if j.clocksStoredAt = time.Now(); err == nil {
			err = j.Spool.Put(objectstore.WithReserve(ctx), clockHistoryKey, data)
		}
		if err != nil && ctx.Err() == nil {
			j.warn("after a restart, retention may not notice that the wall clock was set", "error", err)
		}
	}
}

// findRetentionTime returns agreedTime, less what the wall clock has gained on the elapsed time since the recording's dates.
func (j *janitor) findRetentionTime(recording *archive.Recording) time.Time {
	date := recording.StartDate
	if recording.IsEnded {
		date = recording.GetAppendTime()
	}
	if lead := j.clocks.measureLead(date); lead > 0 {
		return slices.MinFunc([]time.Time{j.agreedTime, j.clocks.Last.WallTime.Add(-lead)}, time.Time.Compare)
	}
	return j.agreedTime
}

func (j *janitor) runPass(ctx context.Context) error {
	if j.observeClocks(ctx); !j.catalog.applyChanges() { // An operator may have lengthened a retention.
		return nil
	}
	// Each pass starts with current settings, and what it leaves is still due in the next.
	ctx, cancel := context.WithTimeout(ctx, reviewTimeout)
	defer cancel()
	j.assignments.setNodes(j.Self, j.Directory.ListNodes(topology.RoleArchiver))
	now, reviews := time.Now(), j.reviews.iterateReviews
	if j.reviews.startListing(now) {
		reviews = j.Archive.ListDueReviews(ctx, now.Add(listingInterval))
	}
	var group errgroup.Group
	group.SetLimit(maxReviewCount)
	prepareOnce := sync.OnceValue(func() error { return j.prepareReviews(ctx) })
	// Of two concurrent reviews of one recording, the one that loses the root's swap would leave its thinned copy in the store.
	isStarted := map[archive.RecordingID]bool{}
	for review, err := range reviews {
		if err != nil {
			return errors.Join(err, group.Wait())
		} else if !j.assignments.isJanitor(review.ID.ChannelID) {
			j.reviews.removeReview(review)
			continue
		}
		isDue := review.DueSeconds <= now.Unix() && !j.reviews.isPostponed(review)
		if isDue && prepareOnce() != nil {
			j.reviews.requestListing() // This one may be incomplete.
			return prepareOnce()
		}
		if !isDue || review.DueSeconds > j.agreedTime.Unix() || isStarted[review.ID] {
			j.reviews.addReview(review)
			continue
		}
		j.reviews.removeReview(review)
		isStarted[review.ID] = true
		group.Go(func() error { return j.reviewRecording(ctx, review) })
	}
	return group.Wait()
}

// prepareReviews reads the time, and then has etcd confirm the caches. So no setting that was confirmed before a due date is missed.
func (j *janitor) prepareReviews(ctx context.Context) (err error) {
	if j.storeTime, err = j.Archive.ReadStoreTime(ctx, j.Self.Name); err != nil {
		return err
	}
	now := time.Now().UTC()
	j.agreedTime = slices.MinFunc([]time.Time{now, j.storeTime}, time.Time.Compare)
	j.observeClocks(ctx)
	if now.Sub(j.storeTime).Abs() > archive.MaxClockError {
		j.warn("this node's clock differs from the store's, and retention follows the earlier one", "local_time", now, "store_time", j.storeTime)
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	if err := j.ConfirmCaches(ctx); err != nil {
		return err
	}
	j.catalog.applyChanges()
	j.isBroadcasting = map[string]bool{}
	for _, broadcast := range j.ListBroadcasts() {
		j.isBroadcasting[broadcast.ChannelName] = true
	}
	return nil
}

func (j *janitor) scheduleReview(ctx context.Context, review archive.Review) error {
	err := j.Archive.ScheduleReview(ctx, review)
	if review.ScheduledAt = j.storeTime; err == nil {
		j.reviews.addReview(review)
	}
	return err
}

func (j *janitor) reviewRecording(ctx context.Context, review archive.Review) error {
	recording, err := j.Archive.ReadRecording(ctx, review.ID)
	if errors.Is(err, archive.ErrNotFound) && j.storeTime.Sub(review.ScheduledAt) < creationTimeout {
		return nil
	} else if errors.Is(err, archive.ErrNotFound) {
		return j.Archive.CompleteReview(ctx, review)
	}
	var dueDate time.Time
	if err == nil {
		dueDate, err = j.applyRetention(ctx, recording)
	}
	if err == nil && !dueDate.IsZero() {
		next := archive.Review{ID: review.ID, DueSeconds: max(dueDate.Unix(), review.DueSeconds) + 1}
		// The stored date omits the clock's lead, which a correction would turn into a delay.
		if retentionTime := j.findRetentionTime(recording); retentionTime.Before(j.agreedTime) {
			maxDelay := interruptionDelay
			if recording.IsEnded {
				maxDelay = bootSettlingDuration
			}
			j.reviews.postponeReview(next, min(dueDate.Sub(retentionTime), maxDelay))
		}
		err = j.scheduleReview(ctx, next)
	}
	if err != nil {
		return fmt.Errorf("recording %v: %w", review.ID, err)
	}
	return j.Archive.CompleteReview(ctx, review)
}

func (j *janitor) applyRetention(ctx context.Context, recording *archive.Recording) (dueDate time.Time, err error) {
	channel, err := j.catalog.syncChannel(ctx, recording.ID.ChannelID)
	if err != nil {
		return time.Time{}, err
	}
	if recording, err = recording.CorrectAppendTime(ctx, j.storeTime); err != nil {
		return time.Time{}, err
	}
	interruptionTime, err := j.findInterruptionTime(ctx, recording, channel.Name)
	if err == nil && !interruptionTime.IsZero() && !interruptionTime.After(j.agreedTime) {
		recording, err = recording.MarkInterrupted(ctx)
	}
	if err != nil {
		return time.Time{}, err
	}
	if dueDate, err = recording.ApplyRetention(ctx, channel.Settings, j.findRetentionTime(recording)); interruptionTime.After(j.agreedTime) && interruptionTime.Before(dueDate) {
		dueDate = interruptionTime
	}
	return dueDate, err
}

// findInterruptionTime returns when an open recording whose broadcast is over counts as interrupted, and zero for any other.
func (j *janitor) findInterruptionTime(ctx context.Context, recording *archive.Recording, channelName string) (time.Time, error) {
	if recording.IsEnded {
		return time.Time{}, nil
	}
	isDeleted := j.FindChannel(channelName).ID != recording.ID.ChannelID
	interruptionTime := recording.GetAppendTime().Add(interruptionDelay)
	if isDeleted { // No host can return, so only the other archiver's spool can have more.
		interruptionTime = recording.GetAppendTime().Add(gapDelay)
	}
	if offeredAt := j.backlog.getOfferTime(recording.ID.ChannelID); isDeleted && !offeredAt.IsZero() {
		return j.agreedTime.Add(max(gapDelay-time.Since(offeredAt), 0) + janitorInterval), nil
	} else if !offeredAt.IsZero() || time.Since(j.findOldestChunkTime()) > gapDelay {
		return time.Time{}, nil
	}
	// A node that has just started has not yet collected the origins' spools.
	if delay := gapDelay - time.Since(j.startedAt); delay > 0 && interruptionTime.Before(j.agreedTime.Add(delay)) {
		interruptionTime = j.agreedTime.Add(delay)
	}
	if isDeleted || !j.isBroadcasting[channelName] {
		return interruptionTime, nil
	} else if interruptionTime.After(j.agreedTime) {
		return time.Time{}, nil
	}
	for newest, err := range j.Archive.ListRecordings(ctx, recording.ID.ChannelID, nil) {
		if errors.Is(err, archive.ErrDamaged) {
			continue
		} else if err != nil || newest.ID == recording.ID {
			return time.Time{}, err
		}
		return interruptionTime, nil
	}
	return time.Time{}, nil
}
