package packager

import (
	"errors"
	"math"
	"slices"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
)

// An encoder gets no refusal that it could retry, so its cue waits while a limit applies, and then starts at its own frame. The entry is
// acknowledged meanwhile, so each record carries the waiting cues for the next writer.

// A broadcast matters more than a flood of its own cues, so one beyond these bounds is dropped.
const (
	// maxWaitingMarkCount is about twice the short cues that a playlist can list. maxWaitingMarkSize is in bytes of text.
	maxWaitingMarkCount = 256
	maxWaitingMarkSize  = 64 << 10
	// maxMarkWaitDuration applies only to a cue that has run out.
	maxMarkWaitDuration = 50 * time.Second
)

// mark is an encoder's cue, for the frame of the session sessionID with decodeTime.
type mark struct {
	cue        media.Cue
	sessionID  uint64
	decodeTime int64
	// waitedTicks is the duration of the records that have carried it.
	waitedTicks int64
	// date is that frame's. The first record that carries the mark sets it, so that it outlasts the session and the timeline.
	date time.Time
}

// hasWaitedTooLong reports whether the cue is dropped after a record that ends at date.
func (m *mark) hasWaitedTooLong(date time.Time) bool {
	duration, _ := m.cue.ParseTotalDuration() // AddMark has validated it.
	return media.TicksToDuration(m.waitedTicks) > maxMarkWaitDuration && !date.Before(m.date.Add(duration))
}

func (m *mark) visitFields(f *codec.Fields) {
	f.Message(1, m.cue.VisitFields)
	codec.Uint(f, 2, &m.sessionID)
	codec.Int(f, 3, &m.decodeTime)
	codec.Int(f, 4, &m.waitedTicks)
	f.Date(5, &m.date)
}

// MarkAdmission has the caller's limits on the starts of cues.
type MarkAdmission struct {
	// IsReady reports whether a cue can be judged now. It must have no cost to later cues.
	IsReady func() bool
	// Admit is called for a cue that the packager would accept, and reports whether it may start.
	Admit func() bool
}

// AddMark takes a cue that is an entry of the current session, for the frame with the given decode time. It ignores an entry that the
// session has had, and returns an error if it drops the cue.
func (p *Packager) AddMark(entry uint64, cue media.Cue, decodeTime int64, admission MarkAdmission) error {
	s := p.session
	if entry < s.nextMarkEntry {
		return nil
	}
	s.nextEntry, s.nextMarkEntry = max(s.nextEntry, entry+1), entry+1
	added := mark{cue: media.Cue{ID: cue.ID, Attributes: cue.Attributes}, sessionID: s.id, decodeTime: decodeTime}
	err := (&CueCommand{Action: CueStart, Cue: added.cue}).Validate()
	if err != nil {
		return err
	}
	if err = ErrTooManyCues; len(p.waitingMarks) == 0 {
		err = p.startMark(added, admission)
	}
	if errors.Is(err, ErrTooManyCues) && p.addWaitingMark(added) {
		return nil
	}
	return err
}

// addWaitingMark reports whether the queue had room.
func (p *Packager) addWaitingMark(added mark) bool {
	size := added.cue.MeasureText()
	for index := range p.waitingMarks {
		size += p.waitingMarks[index].cue.MeasureText()
	}
	hasRoom := len(p.waitingMarks) < maxWaitingMarkCount && size <= maxWaitingMarkSize
	if hasRoom {
		p.waitingMarks = append(p.waitingMarks, added)
	}
	return hasRoom
}

// inheritWaitingMarks adds those of the newest loaded record of a lost timeline. One that has started since is then a repetition.
func (p *Packager) inheritWaitingMarks() {
	lost := p.findLostRecord()
	if lost == nil || !p.inheritedMarkPosition.IsBefore(lost.Position) {
		return
	}
	p.inheritedMarkPosition = lost.Position
	state, err := parseState(lost.ResumeState)
	if err != nil {
		return
	}
	for _, inherited := range state.waitingMarks {
		if !slices.ContainsFunc(p.waitingMarks, func(waiting mark) bool { return waiting.cue.ID == inherited.cue.ID }) {
			p.addWaitingMark(inherited)
		}
	}
}

// HasWaitingMarks reports whether RetryMarks has anything to do.
func (p *Packager) HasWaitingMarks() bool { return len(p.waitingMarks) > 0 }

// RetryMarks queues the waiting cues that no limit holds any more, and returns the number of those that it drops.
func (p *Packager) RetryMarks(admission MarkAdmission) (droppedCount int) {
	refusedSize := math.MaxInt // An attempt renders the playlist's cues, so none is made for a cue that is as large as a refused one.
	p.waitingMarks = slices.DeleteFunc(p.waitingMarks, func(waiting mark) bool {
		if p.IsEnded() || p.last != nil && waiting.hasWaitedTooLong(calculateCommandDate(p.last)) {
			droppedCount++
			return true
		} else if waiting.cue.MeasureText() >= refusedSize {
			return false
		}
		err := p.startMark(waiting, admission)
		if errors.Is(err, ErrTooManyCues) {
			refusedSize = waiting.cue.MeasureText()
			return false
		} else if err != nil {
			droppedCount++
		}
		return true
	})
	return droppedCount
}

// carryWaitingMarks prepares the marks for the state of header's record. startTime is the decode time at which a part starts.
func (p *Packager) carryWaitingMarks(header *media.Header, startTime int64) {
	p.inheritWaitingMarks()
	for index := range p.waitingMarks {
		waiting := &p.waitingMarks[index]
		waiting.date, waiting.waitedTicks = p.findMarkDate(waiting, header, startTime), waiting.waitedTicks+header.Duration
	}
}

// findMarkDate returns the date of a mark's frame, given a record that follows the mark's arrival.
func (p *Packager) findMarkDate(m *mark, header *media.Header, startTime int64) time.Time {
	switch {
	case !m.date.IsZero():
		return m.date
	case m.sessionID == p.session.id && header.Kind == media.KindPart:
		return addTicks(header.CaptureDate, min(max(m.decodeTime-startTime, -maxMarkOffset), maxMarkOffset)).Truncate(time.Millisecond)
	default:
		return calculateCommandDate(header)
	}
}

// startMark queues the cue for the next record. Its error wraps ErrTooManyCues if the cue must wait.
func (p *Packager) startMark(started mark, admission MarkAdmission) error {
	if !admission.IsReady() {
		return ErrTooManyCues
	}
	pending := pendingCue{command: CueCommand{Action: CueStart, Cue: started.cue}, result: new(CueResult), mark: &started}
	if p.last != nil {
		if _, err := p.tryCommand(p.predictCues(pending), pendingCue{command: pending.command}); err != nil {
			return err
		}
	}
	if !admission.Admit() {
		return ErrTooManyCues
	}
	return p.addPendingCue(pending)
}
