package archiver

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/media"
)

const (
	// stallTimeout is how long a chunk waits for its next segment beyond that segment's target duration.
	stallTimeout = time.Second
	pollInterval = 500 * time.Millisecond
)

var (
	// errBroadcastGone ends a recorder whose unfinished segment will get no further part.
	errBroadcastGone = errors.New("the channel has no writer")
	// errUnassigned ends a recorder whose channel is left to other archivers.
	errUnassigned = errors.New("the channel is not assigned to this node")
)

// recorder moves the segments of one channel name from the fan-out tree to the archive or the spool.
type recorder struct {
	*Archiver
	name string
	wake chan struct{}

	// mutex guards view and assembler, which the tree's callback uses, and stored.
	mutex     sync.Mutex
	view      fanout.View
	assembler *assembler
	stored    coverage

	// channel has the newest known settings, which outlast the channel's deletion.
	channel   archive.Channel
	open      chunk
	flushTime time.Time
	// selectedRungs are the arguments of the last call of View.SelectRungs. It is nil before that.
	selectedRungs *[2]media.RungSet
}

func newRecorder(name string, archiver *Archiver) *recorder {
	return &recorder{Archiver: archiver, name: name, wake: make(chan struct{}, 1), assembler: newAssembler()}
}

func (r *recorder) getCoverage() coverage {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.stored
}

func (r *recorder) addKeptRecords(kept coverage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, added := range kept {
		r.assembler.kept = r.assembler.kept.withRange(added)
	}
}

// run returns when ctx has ended. stopWatching ends the calls of handleView.
func (r *recorder) run(ctx context.Context, stopWatching func()) {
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
	cause := context.Cause(ctx)
	isLastPart := errors.Is(cause, errBroadcastGone) || errors.Is(cause, errUnassigned) && !r.waitForRecord()
	if stopWatching(); isLastPart {
		r.handleView(fanout.View{})
	}
	if r.ctx.Err() == nil {
		r.takeSegments(r.ctx)
	}
	r.flushChunk(ctx)
}

// waitForRecord reports whether a record arrives within stallTimeout. If none does, no other node may have the unfinished segment.
func (r *recorder) waitForRecord() bool {
	getEnd := func() media.Position {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if last := r.view.Window.Last(); last != nil {
			return last.Position
		}
		return media.Position{}
	}
	ctx, cancel := context.WithTimeout(r.ctx, stallTimeout)
	defer cancel()
	end := getEnd()
	waitUntil(ctx, func() bool { return end.IsBefore(getEnd()) })
	return end.IsBefore(getEnd())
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
	r.skipStoredSegments(ctx)
	current, now := r.FindChannel(r.name), time.Now()
	r.mutex.Lock()
	view := r.view
	if current.ID != 0 && current.ID == view.ChannelID {
		r.channel = current
	}
	taken, requests := r.assembler.take(now, func(channelID uint64) metadata.RecordingSettings { return r.findChannel(channelID).Settings })
	r.mutex.Unlock()
	if last := view.Window.Last(); last != nil {
		settings := r.findChannel(view.ChannelID).Settings
		received, demanded := settings.SelectRecordedRungs(last.Ladder), settings.SelectDefaultRung(last.Ladder)
		if first := view.Window.FindRecord(media.Position{Sequence: last.Sequence}); first != nil && first.IsDescribed {
			if received, demanded = selectRecordedRungs(first, settings), 0; received == media.AllRungs {
				demanded = metadata.RecordingSettings{}.SelectDefaultRung(last.Ladder)
			}
		}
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
		audience := r.GetAudience(r.name)
		if first := segment.Records[0]; segment.isLate && first.IsDescribed {
			audience = Audience{ViewerCount: first.ViewerCount}
		}
		segment.Usage = measureUsage(segment.Records, audience)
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

// skipStoredSegments keeps a new subscription from fetching the whole window.
func (r *recorder) skipStoredSegments(ctx context.Context) {
	r.mutex.Lock()
	segments := r.assembler.takeHistory()
	r.mutex.Unlock()
	if len(segments) == 0 {
		return
	}
	segments = r.selectStoredSegments(ctx, segments)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, segment := range segments {
		r.assembler.markStored(segment.Describe())
		r.stored = r.stored.withSegment(segment.Describe())
	}
}

func (r *recorder) flushChunk(ctx context.Context) {
	flushed := r.open
	if r.open = (chunk{}); len(flushed.Segments) == 0 || !r.storeChunk(ctx, &flushed) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, segment := range flushed.Segments {
		r.stored = r.stored.withSegment(segment.Describe())
	}
}
