package packager

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"vaselka/internal/media"
)

const (
	// maxPendingCueCount is the length from which the queue takes only commands that change a cue. maxRecordCueCount
	// bounds those.
	maxPendingCueCount = 128
	// maxMarkOffset bounds the distance between a cue mark and the part that carries it.
	maxMarkOffset = 60 * media.Timescale
	// maxDateLead exceeds the time by which the date of a record's end can be ahead of the present.
	maxDateLead = 2 * time.Second
	// expiryDelay is how long after its planned end a cue awaits the requests that have arrived before that end. It is below the
	// 3 s by which viewers' countdowns trail.
	expiryDelay = 2 * time.Second
	// faultExpiryDelay replaces it for that long after a fault. A control node gives a request up after that time.
	faultExpiryDelay = 5 * time.Second
)

// CueResult is the outcome of a CueCommand. The Packager fills it in when it emits the next record.
type CueResult struct {
	// IsDecided reports that the other fields are set. They hold once the record at Position is committed.
	IsDecided bool
	Position  media.Position
	// Cues holds the newest revision of each cue that the result describes.
	Cues []media.Cue
	Err  error
}

type pendingCue struct {
	command CueCommand
	result  *CueResult
	arrival arrival
	// The operator's request has arrived between the captures of the frames with earliestRequestDate and requestDate.
	earliestRequestDate, requestDate time.Time
	// provenDate is requestDate less the error that is tolerated at a cue's end.
	provenDate time.Time
	// mark is nil for a cue that is not an encoder's.
	mark *mark
}

func (p *Packager) newPendingCue(command CueCommand, now time.Time) pendingCue {
	arrival := newArrival(command, now)
	return pendingCue{
		command: command, result: new(CueResult), arrival: arrival, provenDate: p.ConvertToDate(arrival.latestTime.Add(-arrival.calculateTolerance())),
		earliestRequestDate: p.ConvertToDate(arrival.earliestTime).Truncate(time.Millisecond), requestDate: p.ConvertToDate(arrival.latestTime).Truncate(time.Millisecond),
	}
}

// ListRunningCues returns the cues of the newest record, which must exist, that run or are still to start.
func (p *Packager) ListRunningCues(now time.Time) *CueResult {
	date := p.selectGapDate(now)
	running := slices.DeleteFunc(slices.Clone(p.last.Cues), func(cue media.Cue) bool { return !cue.IsRunningAt(date) || cue.Tracking.HasExpired })
	return &CueResult{IsDecided: true, Position: p.last.Position, Cues: running}
}

// WouldAddCue reports whether command adds a revision to those of the newest record, which must exist, and of the pending commands.
func (p *Packager) WouldAddCue(command CueCommand, now time.Time) bool {
	if p.findPendingResult(command) != nil {
		return false
	}
	added := p.newPendingCue(command, now)
	cues := p.predictCues(added)
	changed, err := p.tryCommand(cues, added)
	return len(changed) > len(cues) || errors.Is(err, ErrTooManyCues) // The next record may have room.
}

// findPendingResult returns the result of the pending command that command repeats, or nil.
func (p *Packager) findPendingResult(command CueCommand) *CueResult {
	for _, pending := range p.pendingCues {
		if command.RequestID != 0 && pending.command.RequestID == command.RequestID {
			return pending.result
		}
	}
	return nil
}

// predictCues returns the cues of the newest record, which must exist, after the pending commands that would precede added.
func (p *Packager) predictCues(added pendingCue) cueList {
	cues := cueList(p.last.Cues)
	for _, pending := range p.pendingCues[:p.findQueueIndex(added)] {
		if changed, _ := p.tryCommand(cues, pending); changed != nil {
			cues = changed
		}
	}
	return cues
}

func (p *Packager) tryCommand(cues cueList, pending pendingCue) (cueList, error) {
	date := calculateCommandDate(p.last)
	return cues.applyCommand(p.resolveCommand(pending), commandDates{record: date, effect: date, request: pending.earliestRequestDate, proven: pending.provenDate})
}

// AddCueCommand queues a command for the next record. An update or an end takes effect with the first frame after that
// record, which no viewer has seen yet. A cue without a StartDate starts at the frame that was captured at the time of
// its request. The repetitions of a pending command share its result.
func (p *Packager) AddCueCommand(command CueCommand, now time.Time) (*CueResult, error) {
	if result := p.findPendingResult(command); result != nil {
		return result, nil
	}
	pending := p.newPendingCue(command, now)
	return pending.result, p.addPendingCue(pending)
}

func (p *Packager) addPendingCue(added pendingCue) error {
	if err := cmp.Or(added.command.Validate(), p.checkQueueLength(added)); err != nil {
		return err
	}
	p.pendingCues = slices.Insert(p.pendingCues, p.findQueueIndex(added), added)
	return nil
}

func (p *Packager) checkQueueLength(added pendingCue) error {
	if len(p.pendingCues) < maxPendingCueCount {
		return nil
	}
	if p.last != nil {
		if changed, err := p.tryCommand(p.predictCues(added), added); changed != nil || errors.Is(err, ErrTooManyCues) {
			return err
		}
	}
	// This is no refusal, because the command may repeat one that has taken effect.
	return fmt.Errorf("%d commands await the next record, limit %d", len(p.pendingCues), maxPendingCueCount)
}

// takeCues returns the cues of header: those of the previous record, changed by the pending commands. startTime is
// the decode time at which a part starts.
func (p *Packager) takeCues(header *media.Header, startTime int64, now time.Time) []media.Cue {
	cues := cueList(p.config.InheritedCues)
	if p.last != nil {
		cues = cueList(p.last.Cues).postponeExpiry(calculateCommandDate(p.last), header.CaptureDate)
	}
	commandDate := calculateCommandDate(header)
	// A late host's next frames may have been captured during the gaps.
	nextFrameDate := cmp.Or(header.GapStartDate, commandDate).Truncate(time.Millisecond)
	previous, isChanged := cues.dropExpired(commandDate, nextFrameDate), false
	p.addDroppedCues(cues, previous)
	cues = previous
	for _, pending := range p.pendingCues {
		pending.command = p.resolveCommand(pending)
		dates := commandDates{record: commandDate, effect: nextFrameDate, request: pending.earliestRequestDate, proven: pending.provenDate}
		if dropped := p.findDroppedCue(pending.command, now); dropped != nil && cues.findNewest(pending.command.ID) < 0 {
			*pending.result = CueResult{IsDecided: true, Position: header.Position}
			if _, pending.result.Err = dropped.applyCommand(pending.command, dates); pending.result.Err == nil {
				pending.result.Cues = dropped
			}
			continue
		}
		undone := p.findUndoneCue(pending.command, commandDate)
		if undone != nil {
			dates.effect = undone.FirstStartDate()
		} else if pending.command.Action == CueStart {
			dates.effect = p.selectStartDate(pending, header, startTime, now)
		}
		changed, err := cues.applyCommand(pending.command, dates)
		if errors.Is(err, ErrTooManyCues) { // Cues that are kept for frames that may never arrive give way.
			changed, err = cues.dropExpired(commandDate, commandDate).applyCommand(pending.command, dates)
		}
		if changed != nil {
			err = p.checkOrder(cues, pending, now)
		}
		if changed != nil && undone != nil { // Viewers may have seen updates too, also in records that no store has kept.
			changed[len(changed)-1].Tracking.SkippedRevisionCount = (undone.Revision/media.RevisionReserve + 1) * media.RevisionReserve
		}
		if err == nil {
			p.recordUpdate(cues, pending, header.CaptureDate)
		}
		if changed != nil && err == nil {
			cues, p.recentCues, isChanged = changed, p.recentCues.add(pending.command.ID), true
			p.setChangeTime(pending.command.ID, now)
		}
		*pending.result = CueResult{IsDecided: true, Position: header.Position, Err: err}
		if err == nil {
			p.AddUsedCueID(pending.command.ID)
			pending.result.Cues = []media.Cue{cues[cues.findNewest(pending.command.ID)]}
		}
	}
	if p.pendingCues = nil; isChanged {
		cues = cues.selectListed(previous)
	}
	if header.Kind != media.KindEnd {
		return cues.markExpired(commandDate.Add(-p.selectExpiryDelay(now)))
	}
	cues = cues.markExpired(commandDate)
	for index := range cues {
		if cues[index].IsRunningAt(commandDate) && !cues[index].Tracking.HasExpired {
			cues = cues.endCue(index, media.CueBroadcastEnded, commandDates{record: commandDate, effect: commandDate})
		}
	}
	return cues
}

// findUndoneCue returns the newest revision that a lost timeline had of the cue whose start command repeats, if that start would still run at
// date, or nil. Viewers may have seen its date range, whose ID must keep its start date.
func (p *Packager) findUndoneCue(command CueCommand, date time.Time) *media.Cue {
	if command.Action != CueStart || p.config.ListLostRecords == nil {
		return nil
	}
	duration, _ := command.ParseTotalDuration() // The command is valid.
	for _, lost := range p.config.ListLostRecords() {
		index := cueList(lost.Cues).findNewest(command.ID)
		if index >= 0 && cueList(lost.Cues).checkRepeatedStart(index, command.Cue) == nil && date.Before(lost.Cues[index].FirstStartDate().Add(duration)) {
			return &lost.Cues[index]
		}
	}
	return nil
}

// RecordRequestDelay reports that a fault may have kept control nodes' requests from the packager until now.
func (p *Packager) RecordRequestDelay(now time.Time) { p.requestDelayEndTime = now }

func (p *Packager) selectExpiryDelay(now time.Time) time.Duration {
	if now.Sub(p.requestDelayEndTime) < faultExpiryDelay {
		return faultExpiryDelay
	}
	return expiryDelay
}

// selectStartDate returns the date at which a pending cue without a StartDate starts, if the record of header adds it.
func (p *Packager) selectStartDate(pending pendingCue, header *media.Header, startTime int64, now time.Time) time.Time {
	if pending.mark != nil {
		return p.findMarkDate(pending.mark, header, startTime)
	}
	// The bound applies if this node's clock is behind that of the dates, and no frame has shown that yet.
	return selectLaterTime(pending.requestDate, calculateCommandDate(header).Add(pending.arrival.latestTime.Sub(now)-maxDateLead).Truncate(time.Millisecond))
}

// calculateCommandDate returns the date of the first frame after header's record, with a playlist's precision.
func calculateCommandDate(header *media.Header) time.Time {
	return addTicks(header.CaptureDate, header.Duration).Truncate(time.Millisecond)
}
