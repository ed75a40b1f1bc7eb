package packager

import (
	"errors"
	"slices"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
)

// An encoder gets no refusal that it could retry, so its cue waits while a limit applies, and then starts at its own frame. The entry is
// acknowledged meanwhile, so each record carries the waiting cues for the next writer.

// A broadcast matters more than a flood of its own cues, so one beyond these bounds is dropped.
const (
	maxWaitingMarkCount = 32
	maxMarkWaitDuration = 50 * time.Second
)

// mark is an encoder's cue, for the frame of the session sessionID with decodeTime.
type mark struct {
	cue        media.Cue
	sessionID  uint64
	decodeTime int64
	// waitedTicks is the duration of the records that have carried it.
	waitedTicks int64
}

func (m *mark) visitFields(f *codec.Fields) {
	f.Message(1, m.cue.VisitFields)
	codec.Uint(f, 2, &m.sessionID)
	codec.Int(f, 3, &m.decodeTime)
	codec.Int(f, 4, &m.waitedTicks)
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
	if errors.Is(err, ErrTooManyCues) && len(p.waitingMarks) < maxWaitingMarkCount {
		p.waitingMarks, err = append(p.waitingMarks, added), nil
	}
	return err
}

// HasWaitingMarks reports whether RetryMarks has anything to do.
func (p *Packager) HasWaitingMarks() bool { return len(p.waitingMarks) > 0 }

// RetryMarks queues the waiting cues that no limit holds any more, and returns the number of those that it drops.
func (p *Packager) RetryMarks(admission MarkAdmission) (droppedCount int) {
	p.waitingMarks = slices.DeleteFunc(p.waitingMarks, func(waiting mark) bool {
		if p.IsEnded() || media.TicksToDuration(waiting.waitedTicks) > maxMarkWaitDuration {
			droppedCount++
			return true
		}
		err := p.startMark(waiting, admission)
		if errors.Is(err, ErrTooManyCues) {
			return false
		} else if err != nil {
			droppedCount++
		}
		return true
	})
	return droppedCount
}

func (p *Packager) ageWaitingMarks(ticks int64) {
	for index := range p.waitingMarks {
		p.waitingMarks[index].waitedTicks += ticks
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
