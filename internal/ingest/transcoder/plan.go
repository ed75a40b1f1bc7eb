package transcoder

import (
	"cmp"
	"math"
	"slices"
	"time"

	"vaselka/internal/ingest/transcoder/pacer"
	"vaselka/internal/media"
	"vaselka/internal/media/bitstream"
)

const (
	// The limits of the replayable pictures cover a keyframe interval of 60 s, at 60 frames/s and 4 Mbit/s.
	maxReplayPictureCount = 8192
	maxReplaySize         = 32 << 20
	// maxFrameCount bounds the frames that wait. It exceeds maxPauseStep.
	maxFrameCount = 4096
	// maxPauseStep bounds the frames that one pause adds, as in the backlog of a paused node.
	maxPauseStep = 60 * media.Timescale
	// maxGroupLead is how far a complete group is shown ahead of its decode times. The rest of it follows a pause.
	maxGroupLead = media.Timescale / 5
	// maxCaptionBacklog bounds the captions that wait for a frame with room.
	maxCaptionBacklog = 30 * bitstream.MaxCaptionSize
)

// plannedFrame is a frame of the pacer that has not been output.
type plannedFrame struct {
	// index counts the frames of the pacer.
	index                   int64
	picture                 *picture
	startTime, duration     int64
	followsLoss             bool
	captions                []byte
	captureTime             time.Time
	planTime, availableTime time.Time
	// idleDuration is the time from the planTime of the previous frame.
	idleDuration time.Duration
}

// videoPlan turns classified video into frames, and keeps each frame and the pictures that it needs until it has been output.
// A new pipeline can therefore continue where any other has failed. It has no I/O and no clock.
type videoPlan struct {
	assembler      pictureAssembler
	recoveryPoints recoveryPoints
	pacer          pacer.Pacer[*picture]

	// pictures have consecutive IDs, from firstPictureID. size is that of their data.
	pictures       []*picture
	firstPictureID int64
	size           int
	frames         []plannedFrame
	nextFrameIndex int64
	captions       []byte
	// availableTime is the latest arrival of a picture that a frame shows.
	availableTime time.Time
	// planTime is that of the newest frame.
	planTime time.Time

	// startTime is the decode time before which nothing is output, or 0.
	startTime  int64
	hasStarted bool
	// reorderDelay is the composition offset of the first keyframe, and minOffset the lowest of any picture, or 0.
	reorderDelay, minOffset int64
	// decodeTime is the newest. maxPictureTime is the latest presentation time since a loss, and groupEndTime that of complete groups.
	decodeTime, maxPictureTime, groupEndTime int64
	// originDate is the date of time 0, according to the newest picture or pause.
	originDate time.Time
	// source is the format of the newest picture, since the decode time sourceChangeTime.
	source           *sourceFormat
	sourceChangeTime int64
	undecodable      shareMeter
}

// addFrame takes a picture or a pause of the classifier.
func (p *videoPlan) addFrame(declared *media.VideoTrack, frame *media.Frame, now time.Time) {
	if frame.FollowsLoss {
		p.interrupt(now)
		p.recoveryPoints = nil
	}
	p.originDate = frame.CaptureTime.Add(-media.TicksToDuration(frame.DecodeTime))
	if !frame.IsPause {
		p.addPicture(declared, frame, now)
	} else if p.hasStarted {
		p.decodeTime = max(p.decodeTime, frame.DecodeTime)
		for remaining := int64(maxPauseStep); remaining >= 0; remaining -= pacer.MaxFillDuration / 2 {
			p.planFrames(p.pacer.Advance(frame.DecodeTime+int64(frame.CompositionOffset)-remaining), now)
		}
	}
}

func (p *videoPlan) addPicture(declared *media.VideoTrack, frame *media.Frame, now time.Time) {
	offset := int64(frame.CompositionOffset)
	added := p.assembler.assemble(declared, frame)
	if added.lacksReference || added.source == nil {
		p.interrupt(now)
		p.recoveryPoints = nil
	}
	isUndecodable := len(p.recoveryPoints) == 0 && !added.isKeyframe
	if p.undecodable.addSample(isUndecodable); isUndecodable {
		return
	}
	if !p.hasStarted {
		p.hasStarted, p.reorderDelay, p.decodeTime, p.maxPictureTime, p.groupEndTime = true, offset, frame.DecodeTime, math.MinInt64, math.MinInt64
		if p.startTime != 0 {
			p.pacer.StartAt(p.startTime + offset)
		}
	}
	if p.source == nil || *p.source != *added.source {
		p.source, p.sourceChangeTime = added.source, frame.DecodeTime
	}
	added.needsReset = added.needsReset && len(p.recoveryPoints) == 0
	added.id, added.presentationTime, added.arrivalTime = p.getNextPictureID(), frame.DecodeTime+offset, now
	p.pictures, p.size = append(p.pictures, added), p.size+len(added.data)
	p.decodeTime, p.minOffset = max(p.decodeTime, frame.DecodeTime), min(p.minOffset, offset)
	switch added.isOmitted = !p.recoveryPoints.addPicture(added); {
	case added.isOmitted:
	case frame.IsLate:
		p.pacer.AddLatePicture(added, added.presentationTime)
	default:
		p.pacer.AddPicture(added, added.presentationTime)
		p.maxPictureTime = max(p.maxPictureTime, added.presentationTime)
	}
	if !frame.ContinuesGroup {
		p.groupEndTime = p.maxPictureTime
	}
	// A recording can send pictures from after a pause before it, so a complete group is not due as a whole.
	completeTime := max(min(p.groupEndTime, frame.DecodeTime+p.reorderDelay+maxGroupLead), min(p.maxPictureTime, frame.DecodeTime+p.minOffset))
	p.planFrames(p.pacer.Advance(completeTime), now)
	for len(p.pictures) > maxReplayPictureCount || p.size > maxReplaySize {
		p.discardPicturesBefore(p.firstPictureID + 1)
	}
}

// interrupt plans the pictures of complete groups. The next frame after them follows a loss.
func (p *videoPlan) interrupt(now time.Time) {
	p.planFrames(p.pacer.Interrupt(p.groupEndTime), now)
	p.maxPictureTime, p.groupEndTime = math.MinInt64, math.MinInt64
}

// finish plans the remaining pictures, and holds the last one beside the audio up to audioEndTime.
func (p *videoPlan) finish(audioEndTime int64, now time.Time) {
	if p.groupEndTime == p.maxPictureTime {
		p.planFrames(p.pacer.Advance(min(audioEndTime, p.decodeTime+pacer.MaxFillDuration)), now)
	}
	p.interrupt(now)
}

func (p *videoPlan) planFrames(frames []pacer.Frame[*picture], now time.Time) {
	for _, frame := range frames {
		for _, omitted := range slices.Concat(frame.Lost, frame.Decimated) {
			omitted.isOmitted = true
			p.takeCaptions(omitted)
		}
		if frame.IsRepetition {
			p.availableTime = now
		} else if p.takeCaptions(frame.Picture); frame.Picture.arrivalTime.After(p.availableTime) {
			p.availableTime = frame.Picture.arrivalTime
		}
		captionSize := min(len(p.captions), bitstream.MaxCaptionSize)
		p.frames = append(p.frames[max(len(p.frames)-maxFrameCount+1, 0):], plannedFrame{
			index: p.nextFrameIndex, picture: frame.Picture, startTime: frame.Time, duration: frame.Duration, followsLoss: frame.FollowsLoss,
			captions: p.captions[:captionSize], captureTime: p.originDate.Add(media.TicksToDuration(frame.Time)), planTime: now, availableTime: p.availableTime,
			idleDuration: now.Sub(cmp.Or(p.planTime, now)),
		})
		p.captions, p.nextFrameIndex, p.planTime = p.captions[captionSize:], p.nextFrameIndex+1, now
	}
}

// takeCaptions queues the captions of a picture, whether or not it is shown, because they are one stream of commands.
func (p *videoPlan) takeCaptions(source *picture) {
	if len(p.captions) < maxCaptionBacklog && (p.startTime == 0 || source.presentationTime >= p.startTime+p.reorderDelay) {
		p.captions = append(p.captions, source.captions...)
	}
}

func (p *videoPlan) getNextPictureID() int64 { return p.firstPictureID + int64(len(p.pictures)) }

// getNewestKeyframeID returns -1 if the newest picture follows no keyframe.
func (p *videoPlan) getNewestKeyframeID() int64 {
	if len(p.recoveryPoints) == 0 {
		return -1
	}
	return p.recoveryPoints[len(p.recoveryPoints)-1].id
}

func (p *videoPlan) discardPicturesBefore(id int64) {
	for ; p.firstPictureID < id; p.firstPictureID++ {
		p.size -= len(p.pictures[0].data)
		p.pictures[0].data, p.pictures[0], p.pictures = nil, nil, p.pictures[1:]
	}
}

// findFrame returns the position in frames of the first one with at least the given index.
func (p *videoPlan) findFrame(index int64) (position int, isExact bool) {
	return slices.BinarySearchFunc(p.frames, index, func(frame plannedFrame, index int64) int { return int(frame.index - index) })
}

// removeFrame moves the frames before position, because a backlog is removed near its start.
func (p *videoPlan) removeFrame(position int) {
	copy(p.frames[1:], p.frames[:position])
	p.frames = p.frames[1:]
}

// countStaleFrames returns the number of frames that have waited for over staleAge, and that a newer one can replace.
func (p *videoPlan) countStaleFrames(now time.Time) (count int) {
	for count < len(p.frames)-maxHeldFrameCount && now.Sub(p.frames[count].planTime) > staleAge {
		count++
	}
	return count
}
