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
)

// janitor applies retention to the recordings of the channels that rank this node first, deleted channels included.
type janitor struct {
	*Archiver
	// channels has etcd's channels during a pass.
	channels map[uint64]archive.Channel

	assignments assigner

	mutex sync.Mutex
	// listingTime is when the next review is known to be due, or else listingInterval after the last listing.
	listingTime time.Time
	// applied has each channel's settings when its recordings were last known to be scheduled for them.
	applied map[uint64]archive.Channel
}

func (j *janitor) run(ctx context.Context) {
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
	j.channels = make(map[uint64]archive.Channel, len(channels))
	for _, channel := range channels {
		j.channels[channel.ID] = channel
	}
	maps.DeleteFunc(j.applied, func(id uint64, _ archive.Channel) bool { return j.channels[id].ID == 0 })
	var group errgroup.Group
	group.SetLimit(maxReviewCount)
	j.assignments.setNodes(j.Self, j.Directory.ListNodes(topology.RoleArchiver))
	for _, channel := range channels {
		if !j.isApplied(channel) && j.assignments.isJanitor(channel.ID) {
			group.Go(func() error { return ignoreAbsence(j.syncChannel(ctx, channel.ID)) })
		}
	}
	now := time.Now()
	if !j.startListing(now) {
		return group.Wait()
	}
	// Of two concurrent reviews of one recording, the one that loses the root's swap would leave its thinned copy in the store.
	isStarted := map[archive.RecordingID]bool{}
	for review, err := range j.Archive.ListDueReviews(ctx, now.Add(listingInterval)) {
		switch {
		case err != nil:
			return errors.Join(err, group.Wait())
		case !j.assignments.isJanitor(review.ID.ChannelID):
		case review.DueSeconds > now.Unix(), isStarted[review.ID]:
			j.expectReview(review)
		default:
			isStarted[review.ID] = true
			group.Go(func() error { return j.reviewRecording(ctx, review) })
		}
	}
	return group.Wait()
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

// syncChannel returns a channel's settings: those of etcd, which it stores, or the last stored ones if etcd has no such channel.
func (j *janitor) syncChannel(ctx context.Context, channelID uint64) (archive.Channel, error) {
	// A pass can be long, so j.channels only gives the name. Its settings could replace newer ones that a control node has stored.
	current := j.FindChannel(j.channels[channelID].Name)
	if current.ID != channelID {
		return j.Archive.ReadChannel(ctx, channelID)
	}
	if err := j.Archive.UpdateChannel(ctx, current); err != nil {
		return current, err
	}
	if !j.isApplied(current) { // This node or a control node has scheduled the recordings.
		j.expectReview(archive.Review{DueSeconds: time.Now().Unix() + 1})
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.applied[channelID] = current
	return current, nil
}

func (j *janitor) reviewRecording(ctx context.Context, review archive.Review) error {
	recording, err := j.Archive.ReadRecording(ctx, review.ID)
	if errors.Is(err, archive.ErrNotFound) && time.Since(review.ScheduledAt) < creationTimeout {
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
	// The channel may have been created with this ID since the start of the pass.
	if current := j.FindChannel(channel.Name); current.ID == channel.ID {
		channel = current
	}
	if isInterrupted, err := j.isInterrupted(ctx, recording, channel.Name); err != nil {
		return time.Time{}, err
	} else if isInterrupted {
		if recording, err = recording.MarkInterrupted(ctx); err != nil {
			return time.Time{}, err
		}
	}
	return recording.ApplyRetention(ctx, channel.Settings, time.Now())
}

// isInterrupted reports whether an open recording's broadcast is over, although no spool seems to have its end.
func (j *janitor) isInterrupted(ctx context.Context, recording *archive.Recording, channelName string) (bool, error) {
	if recording.IsEnded || time.Since(recording.EndDate) < interruptionDelay || time.Since(j.findOldestChunkTime()) > gapDelay {
		return false, nil
	}
	if j.FindChannel(channelName).ID != recording.ID.ChannelID || !slices.ContainsFunc(j.ListBroadcasts(), func(broadcast Broadcast) bool { return broadcast.ChannelName == channelName }) {
		return true, nil
	}
	for newest, err := range j.Archive.ListBroadcasts(ctx, recording.ID.ChannelID, nil) {
		return err == nil && newest != recording.ID, err
	}
	return false, nil
}
