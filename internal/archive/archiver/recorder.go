package archiver

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/media"
)

const (
	// stallTimeout is how long a chunk waits for its next segment beyond that segment's target duration.
	stallTimeout = time.Second
	// resumeTimeout bounds the read that tells a new subscription which segments it need not fetch.
	resumeTimeout = time.Second
	pollInterval  = 500 * time.Millisecond
)

// errBroadcastGone ends a recorder whose unfinished segment will get no further part.
var errBroadcastGone = errors.New("the channel has no writer")

// recorder moves the segments of one channel name from the fan-out tree to the spool.
type recorder struct {
	*Archiver
	name string
	wake chan struct{}

	// mutex guards view and assembler, which the tree's callback uses.
	mutex     sync.Mutex
	view      fanout.View
	assembler *assembler

	// channel has the newest known settings, which outlast the channel's deletion.
	channel    archive.Channel
	open       chunk
	flushTime  time.Time
	hasResumed bool
	// selectedRungs are the arguments of the last call of View.SelectRungs. It is nil before that.
	selectedRungs *[2]media.RungSet
}

// recordChannel runs until ctx ends.
func (a *Archiver) recordChannel(ctx context.Context, name string) {
	r := &recorder{Archiver: a, name: name, wake: make(chan struct{}, 1), assembler: newAssembler()}
	stopWatching := a.Watch(name, r.handleView)
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-r.wake:
		case <-ticker.C:
		}
		r.takeSegments(ctx)
	}
	if stopWatching(); errors.Is(context.Cause(ctx), errBroadcastGone) {
		r.handleView(fanout.View{})
		r.takeSegments(ctx)
	}
	r.flushChunk(ctx)
}

func (r *recorder) handleView(view fanout.View) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.view
	if r.view = view; view.ChannelID == previous.ChannelID && slices.Equal(view.Window, previous.Window) {
		return
	}
	r.assembler.observe(view.ChannelID, view.Window)
	// A part that only extends the open segment needs no work.
	if last := view.Window.Last(); last == nil || last.NextPosition().Part == 0 || len(r.assembler.pending) > 1 {
		signal(r.wake)
	}
}

func signal(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// findChannel returns the default settings for a channel that was deleted before this node knew it.
func (r *recorder) findChannel(channelID uint64) archive.Channel {
	if r.channel.ID != channelID {
		return archive.Channel{ID: channelID, Name: r.name}
	}
	return r.channel
}

func (r *recorder) takeSegments(ctx context.Context) {
	if !r.hasResumed && !r.skipStoredSegments(ctx) {
		return
	}
	current, now := r.FindChannel(r.name), time.Now()
	r.mutex.Lock()
	view := r.view
	if current.ID != 0 && current.ID == view.ChannelID {
		r.channel = current
	}
	taken, requests := r.assembler.take(now, func(channelID uint64, ladder media.Ladder) media.RungSet {
		return r.findChannel(channelID).Settings.SelectRecordedRungs(ladder)
	})
	r.mutex.Unlock()
	if last := view.Window.Last(); last != nil {
		settings := r.findChannel(view.ChannelID).Settings
		received, demanded := settings.SelectRecordedRungs(last.Ladder), settings.SelectDefaultRung(last.Ladder)
		if selection := [2]media.RungSet{received, demanded}; r.selectedRungs == nil || selection != *r.selectedRungs {
			view.SelectRungs(received, demanded)
			r.selectedRungs = &selection
		}
	}
	for _, request := range requests {
		view.FetchPayload(request.rungs, request.position)
	}
	for _, segment := range taken {
		if len(r.open.Segments) > 0 && !r.open.isContinuedBy(segment) {
			r.flushChunk(ctx)
		}
		if segment.IsMediaLost {
			r.metrics.droppedSegmentCount.Inc()
		}
		segment.Usage = measureUsage(segment.Records, r.GetAudience(r.name))
		r.open.Channel, r.open.broadcastID = r.findChannel(segment.id.ChannelID), segment.id.BroadcastID
		r.flushTime = now.Add(time.Duration(segment.Records[0].TargetDuration)*time.Second + stallTimeout)
		if r.open.Segments = append(r.open.Segments, segment.SourceSegment); r.open.isComplete() {
			r.flushChunk(ctx)
		}
	}
	if now.After(r.flushTime) {
		r.flushChunk(ctx)
	}
}

// skipStoredSegments keeps a new subscription from fetching the whole window. It reports whether there is a window.
func (r *recorder) skipStoredSegments(ctx context.Context) bool {
	r.mutex.Lock()
	segments := r.assembler.listPending()
	r.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, resumeTimeout)
	defer cancel()
	var recording *archive.Recording
	for index, segment := range segments {
		descriptor := segment.Describe()
		if index == 0 || segment.id != segments[index-1].id {
			recording, _ = r.Archive.ReadRecording(ctx, segment.id) // Without it, segments are fetched that the upload then skips.
		}
		isStored := r.isSpooled(segment.id, descriptor)
		if !isStored && recording != nil {
			isNeeded, err := recording.NeedsSegment(ctx, descriptor)
			isStored = !isNeeded && err == nil
		}
		if isStored {
			r.mutex.Lock()
			r.assembler.markStored(descriptor)
			r.mutex.Unlock()
		}
	}
	r.hasResumed = len(segments) > 0
	return r.hasResumed
}

// flushChunk moves the open chunk to the archive or else to the spool, without its media if that does not fit.
func (r *recorder) flushChunk(ctx context.Context) {
	if len(r.open.Segments) == 0 {
		return
	}
	flushed := r.open
	r.open = chunk{}
	if r.isPrimary(flushed.Channel.ID) && r.uploadFromMemory(ctx, &flushed) {
		return
	}
	entry, err := r.spool.writeChunk(ctx, &flushed)
	if err != nil {
		r.metrics.droppedSegmentCount.Add(float64(len(flushed.Segments)))
		r.warn("segments were not spooled, and are missing unless another archiver has them", "channel", r.name, "error", err)
		entry, err = r.spool.writeChunk(ctx, flushed.withoutMedia())
	}
	if err == nil {
		r.enqueueChunk(entry)
	}
}
