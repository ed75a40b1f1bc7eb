package packager

import (
	"bytes"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
)

// maxAnchorJump bounds how far media time advances at an anchor, whatever the dates say.
const maxAnchorJump = time.Hour

// packagePart emits the next part if every present rung has delivered it, and reports whether it did. With isFinal,
// the last part ends where the slowest rung does.
func (p *Packager) packagePart(now time.Time, isFinal bool) bool {
	s := p.session
	leader := s.findLeader()
	if leader == nil || len(leader.frames) == 0 {
		return false
	}
	rule := p.selectCutRule()
	current := p.segment
	startsSegment := s.isAtAnchor || p.last.EndsSegment || rule.startsSegment(current, &leader.frames[0])
	if startsSegment {
		// Absent rungs may only be later in the input, so they get the usual skew.
		isComplete := s.admitRungs()
		if _, fastest := s.presentRange(); !isComplete && !isFinal && fastest-s.cutTime <= maxRungSkew {
			return false
		}
		leader = s.findLeader()
		if current = rule.startNextSegment(current, s.cutTime, &leader.frames[0]); s.isAtAnchor {
			current.uncertainCount = 0
		}
	}
	slowest, _ := s.presentRange()
	frames := leader.frames
	if isFinal {
		frames = frames[:leader.countFramesWithin(slowest)]
	}
	cut, isFound := rule.findCut(current, s.cutTime, frames, isFinal)
	if !isFound || (!isFinal && slowest < cut.endTime-alignmentTolerance) {
		return false
	}
	if startsSegment && !s.isAtAnchor {
		s.measureSegment(max(s.cutTime-p.segment.startTime, rule.minSegmentDuration*3/2))
	}
	if startsSegment {
		s.followParameterSets()
	}
	header := p.startPart(startsSegment, &frames[0])
	header.Duration, header.EndsSegment = cut.listedDuration, cut.endsSegment
	header.SourceDelay, header.IsSourceDelayMeasured = s.sourceDelay.Duration.Round(time.Millisecond), s.sourceDelay.IsMeasured
	header.RepeatedDuration = p.measureRepeatedDuration(&header, now)
	p.limits.chargePart(header.Duration)
	header.Captions = p.takeCaptions(&header, now)
	record := p.buildPayload(header, header.MediaTime-current.listedExcess-s.cutTime, cut)
	progress := Progress{StartTime: s.cutTime, EndTime: cut.endTime}

	current.listedExcess += cut.listedDuration - (cut.endTime - s.cutTime)
	p.segment, p.gapCount = current, 0
	s.cutTime, s.isAtAnchor = cut.endTime, false
	p.RestartLossTimeout(now)
	p.recordSource(header.Sequence)
	p.emitRecord(record, progress, now)
	return true
}

// startPart returns the position, media time, date and discontinuity count of the part that starts with frame.
func (p *Packager) startPart(startsSegment bool, frame *media.Frame) media.Header {
	s := p.session
	if p.last == nil {
		return p.startFirstSegment(p.selectSegmentDate(frame))
	}
	header := media.Header{Position: p.last.NextPosition(), DiscontinuityCount: p.last.DiscontinuityCount}
	header.MediaTime, header.CaptureDate = p.end()
	if !startsSegment {
		return header
	}
	header.Position = media.Position{Sequence: p.last.Sequence + 1}
	date := p.selectSegmentDate(frame)
	if s.isAtAnchor {
		header.DiscontinuityCount++
		header.MediaTime += media.DurationToTicks(min(max(date.Sub(header.CaptureDate), 0), maxAnchorJump))
	} else {
		if header.MediaTime -= p.segment.listedExcess; s.takeAudioLoss() {
			header.DiscontinuityCount++
		}
	}
	header.CaptureDate = date
	return header
}

// buildPayload moves the frames of a part out of the queues and into a record. It copies each of them once.
func (p *Packager) buildPayload(header media.Header, timeOffset int64, cut cut) *media.Record {
	s := p.session
	leader, audio := s.findLeader(), s.takeAudio(cut.endTime)
	record := &media.Record{Header: header}
	captionBoxes := buildCaptionBoxes(record)
	var video [media.MaxRungCount][]media.Frame
	for index := range s.rungs {
		rung, count := &s.rungs[index], cut.frameCount
		if rung != leader {
			count = rung.countFramesWithin(cut.endTime)
		}
		if rung.isPresent {
			video[index] = rung.frames[:count]
			continue
		}
		rung.needsGap = rung.needsGap && len(rung.groupTail) > 0
		if video[index] = rung.groupTail; count > 0 {
			rung.markAbsent()
		}
	}
	record.Parts = make([]media.RungPart, len(s.renditions))
	for index := range s.renditions {
		rendition := &s.renditions[index]
		if header.Part == 0 {
			rendition.segmentSize, rendition.segmentFrameCount = 0, 0
		}
		if frames := video[rendition.trackIndex]; len(frames) > 0 {
			fragment := fmp4.Fragment{SequenceNumber: fmp4.CalculateSequenceNumber(header.Position), TimeOffset: timeOffset, Video: frames, Audio: audio}
			p.payloadSlices, record.Parts[index].Size = fragment.AppendSlices(append(p.payloadSlices, captionBoxes))
			record.Parts[index].Size += len(captionBoxes)
			record.Parts[index].IsIndependent = frames[0].IsKeyframe
			s.measurePart(index, &fragment)
		}
	}
	for index := range s.rungs {
		if s.packagedVideoCount += len(video[index]); s.rungs[index].isPresent {
			s.rungs[index].takeFrames(len(video[index]))
		}
	}
	// Join allocates without clearing the memory first, which make would.
	record.Payload = bytes.Join(p.payloadSlices, nil)
	clear(p.payloadSlices)
	p.payloadSlices = p.payloadSlices[:0]
	for index := range record.Parts {
		record.Parts[index].Checksum = media.Checksum(record.PartPayload(index))
	}
	return record
}
