// Package packager turns an encoder's frames into the records of a channel log.
//
// It has no I/O and no clock. Every time that a caller passes must come from one clock that never steps. Each record
// carries the packager's state, so a replacement that starts from the last committed header, and receives the
// unacknowledged entries again, produces the records that its predecessor would have.
package packager

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
)

// DefaultIdleTimeout is the default of Config.IdleTimeout. It outlasts a host's phone call of two minutes.
const DefaultIdleTimeout = 3 * time.Minute

// ErrBufferFull is wrapped by the error for a session whose frames do not fit in a record.
var ErrBufferFull = errors.New("too much media in one part")

// Config describes the log that a Packager continues.
type Config struct {
	// Last is the last committed header. It is nil for a new timeline, which starts at FirstSequence.
	Last          *media.Header
	FirstSequence uint64
	// FirstDiscontinuityCount is that of a new timeline's first record.
	FirstDiscontinuityCount uint64
	// The inherited values are those of the broadcast's previous timeline, which a new timeline continues.
	InheritedCues   []media.Cue
	InheritedLadder media.Ladder
	InheritedSource media.Source
	// InheritedCaptions are abridged. A lost record replaces them if it follows InheritedCaptionPosition.
	InheritedCaptions        []media.Caption
	InheritedCaptionPosition media.Position
	// FencedDuration is a lower bound on the time since that timeline's last record.
	FencedDuration time.Duration
	// FindLostRecord, unless it is nil, returns the newest part or gap from before a new timeline, or nil if none is loaded.
	// WasHostAway reports that the previous timeline ended in gaps.
	FindLostRecord func() *media.Header
	WasHostAway    bool
	// ListLostRecords, unless it is nil, returns the newest loaded part or gap of each earlier timeline of the broadcast, newest first. Unlike
	// FindLostRecord, it serves a timeline's later writers too.
	ListLostRecords func() []*media.Header
	// PreviousEndSequence is above the sequence numbers of earlier broadcasts' parts and gaps, which FindLostRecord may return too.
	PreviousEndSequence uint64
	Clocks              WriterClocks
	// IdleTimeout is the duration of consecutive gaps after which the broadcast ends.
	IdleTimeout time.Duration
	// MaxFirstFrameAge, unless it is 0, bounds how long before its start a broadcast's first frame was captured.
	MaxFirstFrameAge time.Duration
	// MaxBitrate limits the sum of the rungs' bitrates, in bit/s.
	MaxBitrate int
}

// Progress is how far a session has got, once a record is committed.
type Progress struct {
	SessionID uint64
	// StreamKeyID is the value of SetEncoder, or empty if that is unknown.
	StreamKeyID string
	// NextEntry is the number of the first entry that a replacement packager would need.
	NextEntry uint64
	// StartTime and EndTime bound the decode times of the record's video frames. They are equal if it has none.
	StartTime int64
	EndTime   int64
	// RecentCues holds the newest cues up to and including the record's.
	RecentCues CueHistory
	// DroppedFrameCount counts the video frames that this Packager has received and will never package.
	DroppedFrameCount int
}

// Output is a record whose Timeline and Index are not yet set.
type Output struct {
	Record *media.Record
	Progress
}

// Packager packages one timeline of one channel. It is not safe for concurrent use.
type Packager struct {
	config Config
	limits limits
	// last is the header of the newest record, or nil.
	last *media.Header
	// session is nil until the timeline's first session starts.
	session *session
	segment segment
	captureOrder
	standbyLag standbyLag
	// broadcastOffsets describes the clock of the newest earlier session that had a part.
	broadcastOffsets offsetRange
	recordedClock    recordedClock
	// gapCount counts the gaps since the last part.
	gapCount int
	backlog  backlogMeter
	// lossDeadline is the time at which the next gap is due. It is meaningful once the broadcast has started.
	lossDeadline time.Time
	// requestDelayEndTime is the argument of the last RecordRequestDelay, or zero.
	requestDelayEndTime time.Time
	// unlistedDuration is the video that has arrived for the next part since the newest record, in ticks.
	unlistedDuration int64
	recentCues       CueHistory
	pendingCues      []pendingCue
	waitingMarks     []mark
	pendingCaptions  []pendingCaption
	outputs          []Output
	// inheritedMarkPosition is that of the lost record whose waiting marks have been added.
	inheritedMarkPosition media.Position
	captionInheritance
	commandHistory
	// earlierDroppedCount counts the video frames that earlier sessions dropped.
	earlierDroppedCount int
	// payloadSlices is reused for each record.
	payloadSlices [][]byte
}

// New returns a Packager that continues after config.Last. The loss deadline starts at now, so the duration of a
// takeover is not mistaken for a loss.
func New(config Config, now time.Time) (*Packager, error) {
	config.IdleTimeout = cmp.Or(config.IdleTimeout, DefaultIdleTimeout)
	p := &Packager{config: config, last: config.Last, limits: newLimits(cmp.Or(config.MaxBitrate, DefaultMaxBitrate))}
	p.startTime = now
	p.RestartLossTimeout(now)
	if p.HasStarted() {
		p.RecordRequestDelay(now)
	}
	if config.Last != nil {
		if err := p.decodeState(config.Last.ResumeState); err != nil {
			return nil, fmt.Errorf("resume after record %v: %w", config.Last.Position, err)
		}
		p.session.isInherited, p.session.dateOffset = p.session.hasStarted, p.estimateDateOffset()
		if measured := p.findMeasuredOffsets(); measured.isKnown && p.session.isInherited {
			p.session.clock.LimitSkew(p.session.shift - measured.lower)
		}
	} else if len(config.InheritedCues) > 0 { // The lost timeline may have restated any attribute.
		p.restatements.addMask(math.MaxUint64, now)
	}
	p.resumeCaptureOrder(now)
	return p, nil
}

// Progress returns the progress without a record's times. It is zero if there has been no session.
func (p *Packager) Progress() Progress {
	if p.session == nil {
		return Progress{}
	}
	s := p.session
	return Progress{SessionID: s.id, StreamKeyID: s.streamKeyID, NextEntry: s.nextEntryNumber(), RecentCues: p.recentCues, DroppedFrameCount: p.countDroppedFrames()}
}

// HasFormat reports whether the current session, which must exist, has the given format. It ignores media.Display, which
// a stored state before version 3 may lack.
func (p *Packager) HasFormat(format *media.Format) bool {
	var current, other codec.Encoder
	p.session.format.Encode(&current)
	format.Encode(&other)
	return bytes.Equal(current.Buffer, other.Buffer)
}

// IsEmpty reports whether the timeline has no record.
func (p *Packager) IsEmpty() bool { return p.last == nil }

// IsEnded reports whether the newest record ends the timeline. An ended Packager ignores all input.
func (p *Packager) IsEnded() bool { return p.last != nil && p.last.Kind == media.KindEnd }

// IsLossMarked reports whether the newest record is a gap.
func (p *Packager) IsLossMarked() bool { return p.gapCount > 0 }

func (p *Packager) countDroppedFrames() int {
	if p.session == nil {
		return 0
	}
	return p.earlierDroppedCount + p.session.countDroppedFrames()
}

// StartSession replaces the current session, whose remaining frames are packaged first. The new session's media
// follows a discontinuity. The format must be valid. An error leaves the current session in place.
func (p *Packager) StartSession(id uint64, format media.Format, now time.Time) error {
	previous := p.config.InheritedLadder
	if p.session != nil && p.session.isAnchored() {
		previous = p.session.ladder // Flush may emit its first record.
	} else if p.last != nil {
		previous = p.last.Ladder
	}
	ladder, renditions := buildLadder(previous, format.Ladder())
	ladder, renditions = removeExcessCopies(ladder, renditions, p.limits.maxBitrate)
	next := newSession(id, format, ladder, renditions)
	if err := next.buildInitSections(format.Video); err != nil {
		return err
	}
	p.Flush(now)
	p.earlierDroppedCount = p.countDroppedFrames()
	if p.session != nil {
		p.limits.advanceTo(now.Add(-p.session.sourceDelay.Duration))
		p.retireSessionClock()
	}
	p.session, next.dateOffset = next, p.estimateDateOffset()
	return nil
}

// AddFrame adds a valid frame of the current session, and packages every part that it completes. entry is its number
// in the session; a number that was added before is ignored. age is the time for which the encoder held it.
// An error means that the encoder exceeds a limit.
func (p *Packager) AddFrame(entry uint64, frame *media.Frame, age time.Duration, now time.Time) error {
	s, added := p.session, *frame
	isNew := !p.IsEnded() && entry >= s.getTrack(frame.Track).nextEntry
	if isNew && frame.Track != media.AudioTrack {
		previousDelay := s.sourceDelay.Duration
		s.dateFrame(&added, now.Add(-age), now)
		if s.captureTime = now.Add(-age - s.sourceDelay.Duration); s.batchDate.After(frame.CaptureTime) {
			s.captureTime = s.captureTime.Add(frame.CaptureTime.Sub(s.batchDate))
		}
		added.IsKeyframe = added.IsKeyframe && !p.IsSessionStale() // The frames before a session's first keyframe are dropped.
		p.limits.advanceTo(now.Add(-s.sourceDelay.Duration))
		p.endSegmentBeforeLoss(&added, s.sourceDelay.Duration-previousDelay, now)
	}
	if err := p.limits.admitFrame(len(frame.Data) * s.countCopies(frame.Track)); err != nil {
		return err
	}
	if !isNew {
		s.nextEntry = max(s.nextEntry, entry+1)
		return nil
	}
	s.addFrame(entry, added)
	if err := s.checkLimits(&p.limits); err != nil {
		s.dropQueuedVideo()
		s.audio.markAbsent()
		return err
	}
	if frame.Track == media.AudioTrack {
		return nil
	}
	if s.lastArrivalTime = now; frame.IsKeyframe {
		s.keyframeArrivalTime = now
	}
	s.markStalledRungs()
	if !s.isAnchored() {
		s.findAnchor(now.Sub(s.keyframeArrivalTime) >= lateKeyframeDelay)
	}
	p.packageParts(frame, now)
	return nil
}

// packageParts emits every part that the arrival of a video frame has completed.
func (p *Packager) packageParts(frame *media.Frame, now time.Time) {
	p.postponeGap(frame, now)
	for p.packagePart(now, false) {
	}
}

// Flush packages the frames that every present rung has delivered, and ends the segment. Further frames start from
// a keyframe, behind a discontinuity.
func (p *Packager) Flush(now time.Time) {
	if p.session == nil || p.IsEnded() {
		return
	}
	p.flushVideo(now)
	p.session.audio.markAbsent()
}

// flushVideo ends with the rest of each reorder group that a part has begun. The rungs that have none list a gap for it.
func (p *Packager) flushVideo(now time.Time) {
	s := p.session
	for range len(s.rungs) + 1 {
		for p.packagePart(now, true) {
		}
		s.dropQueuedVideo()
		for index := range s.rungs {
			s.rungs[index].restoreGroupTail()
		}
	}
	s.dropQueuedVideo()
	s.dropGroupTails()
}

// End flushes and ends the timeline. It does nothing if the broadcast has not started.
func (p *Packager) End(now time.Time) {
	if p.Flush(now); p.IsEmpty() && p.HasStarted() {
		p.prepareFirstGap(now)
		p.emitGap(now, now) // A playlist needs a segment for its sequence numbers.
	}
	if p.last != nil && !p.IsEnded() {
		p.emitRecord(&media.Record{Header: p.startEmptySegment(media.KindEnd)}, Progress{}, now)
	}
}

// TakeOutputs returns the records that were produced since the previous call, in log order.
func (p *Packager) TakeOutputs() []Output {
	outputs := p.outputs
	p.outputs = nil
	return outputs
}

// emitRecord completes a record with the fields that every kind has, and queues it.
func (p *Packager) emitRecord(record *media.Record, progress Progress, now time.Time) {
	s := p.session
	if record.Kind != media.KindPart { // A part has its captions in its payload too.
		record.Captions = p.takeCaptions(&record.Header, now)
	}
	record.TargetDuration, record.Ladder = p.targetDuration(), s.ladder
	record.InitID = s.initID
	if record.Part > 0 {
		record.InitID = p.last.InitID
	} else if record.Kind != media.KindEnd || s.initID == p.last.InitID { // From an end's, any edge builds a deleted channel's final playlist.
		record.InitSections = s.initSections
	}
	if record.Kind == media.KindEnd {
		// A session that has no record must not remove the rungs whose viewers wait for the end.
		record.Ladder = p.last.Ladder
	}
	record.Cues = p.takeCues(&record.Header, progress.StartTime, now)
	p.carryWaitingMarks(&record.Header, progress.StartTime)
	record.ResumeState = p.encodeState(record.CaptureDate)
	// The caller sets Timeline and Index while the packager still reads its header, so the packager keeps a copy.
	header := record.Header
	p.last, p.unlistedDuration = &header, 0
	s.dropGroupTails()
	progress.SessionID, progress.NextEntry, progress.RecentCues = s.id, s.nextEntryNumber(), p.recentCues
	progress.StreamKeyID, progress.DroppedFrameCount = s.streamKeyID, p.countDroppedFrames()
	p.outputs = append(p.outputs, Output{Record: record, Progress: progress})
}

// targetDuration returns the timeline's target duration in seconds, which its first session decides.
func (p *Packager) targetDuration() int {
	if p.last != nil {
		return p.last.TargetDuration
	}
	return selectSegmentSeconds(p.session.format.KeyframeInterval)
}

func selectSegmentSeconds(keyframeInterval time.Duration) int {
	if keyframeInterval > 0 && keyframeInterval <= time.Second+maxSegmentExcess {
		return 1
	}
	return 2
}

// end returns the media time and the date at which the newest record ends.
func (p *Packager) end() (mediaTime int64, date time.Time) {
	return p.last.MediaTime + p.last.Duration, addTicks(p.last.CaptureDate, p.last.Duration)
}

func addTicks(date time.Time, ticks int64) time.Time {
	return date.Add(media.TicksToDuration(ticks)).Round(time.Microsecond)
}
