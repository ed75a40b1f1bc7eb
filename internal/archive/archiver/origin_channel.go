package archiver

import (
	"context"
	"slices"
	"sync"

	"vaselka/internal/delivery/fanout"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
)

// reportTimeoutCount is the number of report intervals after which a segment is overdue. An archiver needs up to five for a chunk, its
// upload and the report. The rest of partlog.RecordRetention, which is all that a lost timeline has, is left to fetch the payloads.
const reportTimeoutCount = 7

// writtenChannel is an OriginSpool's state of a channel that has a window. It is the destination of its recorder.
type writtenChannel struct {
	*OriginSpool
	name string
	// earlierEnds has the window's last position at each of the recent checks, oldest first. It and stop belong to OriginSpool.Run.
	earlierEnds []media.Position
	stop        context.CancelFunc

	// mutex guards the other fields, which the tree's and the log's callbacks use.
	mutex sync.Mutex
	// reported is what archivers have, and spooled what this origin has.
	reported, spooled coverage
	// The records of view from firstSequence up to confirmedEnd belong to channelID. Others may be of another channel of this name.
	view                     fanout.View
	channelID, firstSequence uint64
	confirmedEnd             media.Position
	// recorder is nil unless one runs.
	recorder *recorder
}

func (c *writtenChannel) addReport(report coverage) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, reported := range report {
		c.reported = c.reported.withRange(reported)
	}
}

// checkWindow runs a recorder while the window has an overdue segment.
func (c *writtenChannel) checkWindow(ctx context.Context, tasks *sync.WaitGroup, window fanout.Window) {
	end := window.Last().Position
	if c.earlierEnds = append(c.earlierEnds, end); len(c.earlierEnds) <= reportTimeoutCount {
		return
	}
	dueEnd := c.earlierEnds[0]
	if c.earlierEnds = slices.Delete(c.earlierEnds, 0, 1); !c.hasUnreportedSegment(window, dueEnd) {
		c.stopRecorder()
		return
	}
	if c.stop == nil {
		ctx, c.stop = context.WithCancel(ctx)
		started := newRecorder(c.name, c, recorderConfig{c.FindChannel, c.GetAudience, c.droppedSegmentCount})
		c.setRecorder(started)
		tasks.Go(func() { started.run(ctx, c.Watch(c.name, c.handleView)) })
	}
	c.Source.Confirm([]string{c.name}, func(_ string, confirmation partlog.Confirmation) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if confirmation.ChannelID != 0 {
			c.channelID, c.firstSequence, c.confirmedEnd = confirmation.ChannelID, confirmation.ChannelFirstSequence, end
			c.forwardView()
		}
	})
}

// hasUnreportedSegment considers the segments that start in the window, and had ended or lost their timeline by dueEnd.
func (c *writtenChannel) hasUnreportedSegment(window fanout.Window, dueEnd media.Position) bool {
	c.mutex.Lock()
	reported := c.reported
	c.mutex.Unlock()
	var first *media.Record
	for index, record := range window {
		if dueEnd.IsBefore(record.Position) {
			break
		}
		if record.Part == 0 {
			first = record
		}
		isLast := record.NextPosition().Part == 0 || index+1 < len(window) && window[index+1].Timeline != record.Timeline
		if isLast && first != nil && first.Sequence == record.Sequence && !reported.containsRange(recordRange{first.Timeline, first.Index, record.Index + 1}) {
			return true
		}
	}
	return false
}

func (c *writtenChannel) setRecorder(running *recorder) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recorder, c.view = running, fanout.View{}
}

func (c *writtenChannel) stopRecorder() {
	if c.stop != nil {
		c.stop()
		c.stop = nil
		c.setRecorder(nil)
	}
}

func (c *writtenChannel) handleView(view fanout.View) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.recorder != nil {
		c.view = view
		c.forwardView()
	}
}

// forwardView gives the recorder the view that an archiver would have.
func (c *writtenChannel) forwardView() {
	window := c.view.Window
	start, _ := window.Search(media.Position{Sequence: c.firstSequence})
	end, isFound := window.Search(c.confirmedEnd)
	if c.recorder == nil || !isFound || end < start {
		return
	}
	c.recorder.handleView(fanout.View{
		Window: window[start : end+1], ChannelID: c.channelID, SelectRungs: func(_, _ media.RungSet) {},
		FetchPayload: func(_ media.RungSet, position media.Position) {
			if record := window.FindRecord(position); record != nil {
				c.Source.RequestPayload(c.name, &record.Header)
			}
		},
	})
}

func (c *writtenChannel) selectStoredSegments(_ context.Context, segments []takenSegment) []takenSegment {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(segments, func(segment takenSegment) bool {
		records := describeRange(segment.Describe())
		return !c.reported.containsRange(records) && !c.spooled.containsRange(records)
	})
}

func (c *writtenChannel) storeChunk(ctx context.Context, flushed *chunk) (hasMedia bool) {
	if hasMedia = c.OriginSpool.storeChunk(ctx, c.name, flushed); hasMedia {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for _, segment := range flushed.Segments {
			c.spooled = c.spooled.withSegment(segment.Describe())
		}
	}
	return hasMedia
}
