// Package pacer turns pictures with arbitrary presentation times into frames at a constant rate. It has no I/O and no clock.
package pacer

import (
	"math"
	"slices"

	"vaselka/internal/media"
)

const (
	// MaxFillDuration bounds the repetitions of one call. A longer interval without a picture becomes a hole, which is a loss.
	MaxFillDuration = 10 * media.Timescale
	// maxQueueLength bounds the pictures that wait for their time.
	maxQueueLength = 1024
	// lateSettlingDuration is the time without a late picture after which the last one is the content of the still.
	lateSettlingDuration = media.Timescale
)

// Frame is one interval of the output, in ticks.
type Frame[P any] struct {
	Picture        P
	Time, Duration int64
	// IsRepetition reports that the previous frame has the same picture.
	IsRepetition bool
	// FollowsLoss reports that video was lost since the previous frame.
	FollowsLoss bool
	// Decimated and Lost hold the pictures before Picture that no frame shows. Lost implies FollowsLoss.
	Decimated, Lost []P
}

type timedPicture[P any] struct {
	picture P
	time    int64
}

// Pacer assigns a picture to each frame. Frames never overlap, and they leave a hole only at a loss. Their pictures are in
// presentation order, and each added picture is in exactly one frame that is no repetition: as Picture, Decimated or Lost.
// The zero value is ready for use.
type Pacer[P any] struct {
	// queue is in presentation order, and follows current.
	queue []timedPicture[P]
	// current is the picture of the newest frame, if hasCurrent. A loss clears that.
	current    timedPicture[P]
	hasCurrent bool
	// late is the last picture that arrived after its time, if hasLate. It is shown from lateDueTime, unless another comes first.
	late        timedPicture[P]
	lateDueTime int64
	hasLate     bool
	// nextTime is that of the next frame, and completeTime the time up to which all pictures have been added.
	nextTime, completeTime int64
	// hasGrid reports that nextTime is fixed. Otherwise the next picture sets it, to at least its old value if hasStarted.
	hasGrid, hasStarted bool
	// next collects the fields of the next frame that describe omitted pictures.
	next        Frame[P]
	followsHole bool
	rate        rateSelector
}

// StartAt makes the first frame start at startTime, with the picture of that time. It precedes all other calls.
func (p *Pacer[P]) StartAt(startTime int64) {
	p.nextTime, p.completeTime, p.hasGrid, p.hasStarted = startTime, math.MinInt64, true, true
}

// AddPicture takes pictures in any order. One that precedes a picture that has been shown is lost.
func (p *Pacer[P]) AddPicture(picture P, presentationTime int64) {
	if p.hasCurrent && presentationTime <= p.current.time || len(p.queue) == maxQueueLength {
		p.next.Lost = append(p.next.Lost, picture)
		return
	}
	index := len(p.queue)
	for index > 0 && p.queue[index-1].time > presentationTime {
		index--
	}
	p.queue = slices.Insert(p.queue, index, timedPicture[P]{picture, presentationTime})
}

// AddLatePicture takes a picture whose time a pause has taken. It is lost, unless it is the last one and the pause continues.
func (p *Pacer[P]) AddLatePicture(picture P, presentationTime int64) {
	added := timedPicture[P]{picture, presentationTime}
	p.lateDueTime = p.nextTime + lateSettlingDuration
	if p.hasLate && presentationTime < p.late.time || !p.hasCurrent || presentationTime <= p.current.time {
		p.next.Lost = append(p.next.Lost, picture)
		return
	}
	p.discardLatePicture()
	p.late, p.hasLate = added, true
}

func (p *Pacer[P]) discardLatePicture() {
	if p.hasLate {
		p.next.Lost, p.late, p.hasLate = append(p.next.Lost, p.late.picture), timedPicture[P]{}, false
	}
}

// Advance returns the frames that are certain, given that every picture up to completeTime has been added.
func (p *Pacer[P]) Advance(completeTime int64) (frames []Frame[P]) {
	if !p.hasStarted {
		p.nextTime, p.completeTime, p.hasStarted = math.MinInt64, completeTime, true
	}
	p.completeTime = max(p.completeTime, completeTime)
	if !p.hasGrid && len(p.queue) > 0 && p.queue[0].time <= p.completeTime {
		p.nextTime, p.hasGrid = max(p.nextTime, p.queue[0].time), true
	}
	for p.hasGrid && p.selectPicture() {
		frames = append(frames, p.takeFrame())
	}
	return frames
}

// Interrupt is called at a loss, and at the end. It returns the frames of the queued pictures up to maxTime, and the others are lost.
// No frame follows until the next picture, which follows a loss.
func (p *Pacer[P]) Interrupt(maxTime int64) (frames []Frame[P]) {
	for len(p.queue) > 0 && p.queue[0].time <= maxTime {
		frames = append(frames, p.Advance(max(p.queue[0].time, p.nextTime+p.rate.getDuration()/2))...)
	}
	for _, queued := range p.queue {
		p.next.Lost = append(p.next.Lost, queued.picture)
	}
	p.discardLatePicture()
	p.next.FollowsLoss = p.next.FollowsLoss || p.hasCurrent
	p.queue, p.hasCurrent, p.hasGrid, p.completeTime = nil, false, false, math.MinInt64
	return frames
}

// selectPicture sets current to the next frame's picture, and reports whether that is certain.
//
// A frame takes the first picture from 0.9 durations before its time to 0.5 after it. That window is longer than a frame, so a
// source of the same rate settles in it, and its jitter then causes neither repetition nor decimation.
func (p *Pacer[P]) selectPicture() bool {
	duration := p.rate.getDuration()
	resumeTime := p.completeTime - duration
	if len(p.queue) > 0 && p.queue[0].time <= p.completeTime {
		resumeTime = p.queue[0].time
	}
	if p.completeTime > p.nextTime && resumeTime-p.nextTime > MaxFillDuration {
		p.nextTime, p.followsHole = resumeTime, true
	}
	minTime, endTime := p.nextTime-duration*9/10, p.nextTime+duration/2
	count := 0
	for count < len(p.queue) && p.queue[count].time < minTime {
		count++
	}
	if count < len(p.queue) && p.queue[count].time < endTime && p.queue[count].time <= p.completeTime {
		count++
	} else if p.completeTime < endTime {
		return false
	}
	switch {
	case count > 0:
		p.discardLatePicture()
		for index, queued := range p.queue[:count] {
			if p.rate.addPicture(queued.time); index < count-1 {
				p.next.Decimated = append(p.next.Decimated, queued.picture)
			}
		}
		p.current = p.queue[count-1]
		p.queue = slices.Delete(p.queue, 0, count)
	case p.hasLate && p.nextTime >= p.lateDueTime:
		p.current, p.late, p.hasLate, p.next.FollowsLoss = p.late, timedPicture[P]{}, false, true
	case p.hasCurrent:
		p.next.IsRepetition = true
	default:
		p.hasGrid = false
		return false
	}
	p.hasCurrent = true
	return true
}

func (p *Pacer[P]) takeFrame() (frame Frame[P]) {
	// One mark precedes the picture after a run of lost ones, and the repetitions beside that run have none.
	if frame.IsRepetition, p.next.IsRepetition = p.next.IsRepetition, false; !frame.IsRepetition {
		frame, p.next = p.next, Frame[P]{}
		frame.FollowsLoss = frame.FollowsLoss || len(frame.Lost) > 0
	}
	frame.FollowsLoss, p.followsHole = frame.FollowsLoss || p.followsHole, false
	frame.Picture, frame.Time, frame.Duration = p.current.picture, p.nextTime, p.rate.getDuration()
	p.nextTime += frame.Duration
	p.rate.addFrame(frame.FollowsLoss)
	return frame
}
