package packager

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"vaselka/internal/media"
)

const (
	// cueHistoryLength is the number of newest cues whose IDs are not committed again. Every header carries them.
	cueHistoryLength   = 32
	maxPendingCueCount = 16
	// maxMarkOffset bounds the distance between a cue mark and the part that carries it.
	maxMarkOffset = 60 * media.Timescale
)

// ErrTooManyCues is returned for a cue that does not fit in the next record.
var ErrTooManyCues = errors.New("too many cues await the next record")

// CueHistory holds the hashed IDs of recent cues, oldest first. It is immutable.
type CueHistory []uint64

type pendingCue struct {
	cue media.Cue
	// markSession is the session whose decode time markTime is, or nil for a cue that is not an encoder's mark.
	markSession *session
	markTime    int64
}

func hashCueID(id string) uint64 {
	hash := sha256.Sum256([]byte(id))
	return binary.BigEndian.Uint64(hash[:])
}

// Contains reports whether one of the cues has the given ID.
func (h CueHistory) Contains(id string) bool { return slices.Contains(h, hashCueID(id)) }

// AddCue adds a valid cue to the next record, unless a recent cue has its ID. If it has no StartDate, it starts with
// the first frame after that record, which no viewer has seen yet.
func (p *Packager) AddCue(cue media.Cue) error { return p.addPendingCue(pendingCue{cue: cue}) }

// AddMark is AddCue for an entry of the current session. The cue starts at the frame with the given decode time.
func (p *Packager) AddMark(entry uint64, cue media.Cue, decodeTime int64) error {
	s := p.session
	s.nextEntry = max(s.nextEntry, entry+1)
	if entry < s.nextMarkEntry {
		return nil
	}
	s.nextMarkEntry = entry + 1
	cue.StartDate = time.Time{}
	return p.addPendingCue(pendingCue{cue: cue, markSession: s, markTime: decodeTime})
}

func (p *Packager) addPendingCue(added pendingCue) error {
	isPending := slices.ContainsFunc(p.pendingCues, func(pending pendingCue) bool { return pending.cue.ID == added.cue.ID })
	switch {
	case p.recentCues.Contains(added.cue.ID) || isPending:
		return nil
	case len(p.pendingCues) >= maxPendingCueCount:
		return ErrTooManyCues
	}
	p.pendingCues = append(p.pendingCues, added)
	return nil
}

// takeCues dates the pending cues and moves them to the history. startTime is the decode time at which a part starts.
func (p *Packager) takeCues(header *media.Header, startTime int64) []media.Cue {
	var cues []media.Cue
	for _, pending := range p.pendingCues {
		cue := pending.cue
		switch {
		case pending.markSession == p.session && header.Kind == media.KindPart:
			offset := min(max(pending.markTime-startTime, -maxMarkOffset), maxMarkOffset)
			cue.StartDate = addTicks(header.CaptureDate, offset)
		case cue.StartDate.IsZero():
			cue.StartDate = addTicks(header.CaptureDate, header.Duration)
		}
		cues = append(cues, cue)
		kept := p.recentCues[max(len(p.recentCues)+1-cueHistoryLength, 0):]
		p.recentCues = append(slices.Clip(kept), hashCueID(cue.ID))
	}
	p.pendingCues = nil
	return cues
}
