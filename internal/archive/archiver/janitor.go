package archiver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/archive"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/wait"
)

const (
	// janitorInterval separates the comparisons of settings, and listingInterval the listings that find what other nodes have scheduled.
	janitorInterval, listingInterval = 2 * time.Second, 20 * time.Second
	// maxReviewCount bounds the concurrent reviews, each of which can hold 16 MiB.
	maxReviewCount = 8
	reviewTimeout  = 2 * time.Minute
	// interruptionDelay is how long a recording stays open after its broadcast has vanished without an end.
	interruptionDelay = time.Minute
	// creationTimeout is how long a review waits for the root that was to follow it.
	creationTimeout = time.Hour
	// confirmationTimeout bounds the wait for etcd before the reviews of a pass.
	confirmationTimeout = 3 * time.Second
)

// janitor applies retention to the recordings of the channels that rank this node first, deleted channels included.
type janitor struct {
	*Archiver
	// channels has etcd's channels during a pass.
	channels map[uint64]archive.Channel
	// storeTime is from the store's clock. agreedTime is the earlier of that and the local time, so one wrong clock deletes nothing.
	// Both precede every read of settings by the reviews of a pass.
	storeTime, agreedTime time.Time
	startedAt             time.Time

	assignments assigner

	mutex sync.Mutex
	// listingTime is when the next review is known to be due, or else listingInterval after the last listing.
	listingTime time.Time
	// applied has each channel's settings when its recordings were last known to be scheduled for them.
	applied map[uint64]archive.Channel
}

func (j *janitor) run(ctx context.Context) {
	j.startedAt = time.Now()
	for wait.Sleep(ctx, janitorInterval) {
		if err := j.runPass(ctx); err != nil && ctx.Err() == nil {
			j.metrics.errorCount.Inc()
			j.warn("retention will be applied later", "error", err)
		}
	}
}

func (j *janitor) runPass(ctx context.Context) error {
	channels, isCurrent := j.ListChannels()
	if !isCurrent { // An operator may have lengthened a retention.
		return nil
	}
	// Each pass starts with current settings, and what it leaves is still due in the next.
	ctx, cancel := context.WithTimeout(ctx, reviewTimeout)
	defer cancel()
	j.setChannels(channels)
	j.assignments.setNodes(j.Self, j.Directory.ListNodes(topology.RoleArchiver))
	var group errgroup.Group
	group.SetLimit(maxReviewCount)
	for _, channel := range channels {
		if !j.isApplied(channel) && j.assignments.isJanitor(channel.ID) {
			group.Go(func() error { return ignoreAbsence(j.syncChannel(ctx, channel.ID)) })
		}
	}
	return errors.Join(group.Wait(), j.runDueReviews(ctx))
}

func (j *janitor) setChannels(channels []archive.Channel) {
	j.channels = make(map[uint64]archive.Channel, len(channels))
	for _, channel := range channels {
		j.channels[channel.ID] = channel
	}
	maps.DeleteFunc(j.applied, func(id uint64, _ archive.Channel) bool { return j.channels[id].ID == 0 })
}

func (j *janitor) runDueReviews(ctx context.Context) error {
	now := time.Now()
	if !j.startListing(now) {
		return nil
	}
	var group errgroup.Group
	group.SetLimit(maxReviewCount)
	// Of two concurrent reviews of one recording, the one that loses the root's swap would leave its thinned copy in the store.
	isStarted, isPrepared := map[archive.RecordingID]bool{}, false
	for review, err := range j.Archive.ListDueReviews(ctx, now.Add(listingInterval)) {
		if err != nil {
			return errors.Join(err, group.Wait())
		} else if !j.assignments.isJanitor(review.ID.ChannelID) {
			continue
		}
		if !isPrepared && review.DueSeconds <= now.Unix() {
			if err := j.prepareReviews(ctx); err != nil {
				j.expectReview(review)
				return err
			}
			isPrepared = true
		}
		if !isPrepared || review.DueSeconds > j.agreedTime.Unix() {
			j.expectReview(review)
			break
		} else if isStarted[review.ID] {
			j.expectReview(review)
			continue
		}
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
	if now.Sub(j.storeTime).Abs() > archive.MaxClockError {
		j.warn("this node's clock differs from the store's, and retention follows the earlier one", "local_time", now, "store_time", j.storeTime)
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	if err := j.ConfirmCaches(ctx); err != nil {
		return err
	}
	channels, _ := j.ListChannels()
	j.setChannels(channels)
	return nil
}

func (j *janitor) startListing(now time.Time) (isDue bool) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if isDue = j.hasNewReview.Swap(false) || !now.Before(j.listingTime); isDue {
		j.listingTime = now.Add(listingInterval)
	}
	return isDue
}

func (j *janitor) expectReview(review archive.Review) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if dueTime := time.Unix(review.DueSeconds, 0); dueTime.Before(j.listingTime) {
		j.listingTime = dueTime
	}
}

func (j *janitor) scheduleReview(ctx context.Context, review archive.Review) error {
	j.expectReview(review)
	return j.Archive.ScheduleReview(ctx, review)
}

func ignoreAbsence(_ archive.Channel, err error) error {
	if errors.Is(err, archive.ErrNotFound) {
		return nil
	}
	return err
}

func (j *janitor) isApplied(channel archive.Channel) bool {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return reflect.DeepEqual(j.applied[channel.ID], channel)
}

// syncChannel stores what is new in etcd's copy of a channel, if there is one, and returns the settings that apply.
func (j *janitor) syncChannel(ctx context.Context, channelID uint64) (archive.Channel, error) {
	// A pass can be long, so j.channels only gives the name.
	current := j.FindChannel(j.channels[channelID].Name)
	if current.ID != channelID {
		return j.Archive.ReadChannel(ctx, channelID)
	}
	merged, err := j.Archive.UpdateChannel(ctx, current)
	if err != nil {
		return merged, err
	}
	isNew := !j.isApplied(current)
	if isNew { // This node or a control node has scheduled the recordings.
		j.expectReview(archive.Review{DueSeconds: time.Now().Unix() + 1})
	}
	if isNew || len(current.Labels) > 0 { // The channel's first recording can follow its last change.
		if err := j.Archive.StoreLastLabels(ctx, current); err != nil {
			return merged, err
		}
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.applied[channelID] = current
	return merged, nil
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
		err = j.scheduleReview(ctx, archive.Review{ID: review.ID, DueSeconds: max(dueDate.Unix(), review.DueSeconds) + 1})
	}
	if err != nil {
		return fmt.Errorf("recording %v: %w", review.ID, err)
	}
	return j.Archive.CompleteReview(ctx, review)
}

func (j *janitor) applyRetention(ctx context.Context, recording *archive.Recording) (dueDate time.Time, err error) {
	channel, err := j.syncChannel(ctx, recording.ID.ChannelID)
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
	if dueDate, err = recording.ApplyRetention(ctx, channel.Settings, j.agreedTime); interruptionTime.After(j.agreedTime) && interruptionTime.Before(dueDate) {
		dueDate = interruptionTime
	}
	return dueDate, err
}

// findInterruptionTime returns when an open recording whose broadcast is over counts as interrupted, and zero for any other.
func (j *janitor) findInterruptionTime(ctx context.Context, recording *archive.Recording, channelName string) (time.Time, error) {
	if recording.IsEnded || time.Since(j.findOldestChunkTime()) > gapDelay {
		return time.Time{}, nil
	}
	interruptionTime := recording.GetAppendTime().Add(interruptionDelay)
	// A node that has just started has not yet collected the origins' spools.
	if delay := gapDelay - time.Since(j.startedAt); delay > 0 && interruptionTime.Before(j.agreedTime.Add(delay)) {
		interruptionTime = j.agreedTime.Add(delay)
	}
	if j.FindChannel(channelName).ID != recording.ID.ChannelID || !slices.ContainsFunc(j.ListBroadcasts(), func(broadcast Broadcast) bool { return broadcast.ChannelName == channelName }) {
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
