package media

import (
	"slices"
)

// RungSet has one bit for each index of a ladder.
type RungSet uint8

// AllRungs contains every rung of any ladder.
const AllRungs RungSet = 1<<MaxRungCount - 1

// Contains reports whether the set has the rung with the given index.
func (s RungSet) Contains(rungIndex int) bool { return s&(1<<rungIndex) != 0 }

// MissingRungs returns the rungs that have media, but whose bytes are not in Payload.
func (r *Record) MissingRungs() RungSet {
	if r.Payload != nil {
		return r.OmittedRungs
	}
	return r.nonEmptyRungs()
}

func (h *Header) nonEmptyRungs() (rungs RungSet) {
	for index, part := range h.Parts {
		if part.Size > 0 {
			rungs |= 1 << index
		}
	}
	return rungs
}

// SelectPayload returns the parts of rungs that the record holds, and the OmittedRungs of their concatenation.
func (r *Record) SelectPayload(rungs RungSet) (parts [][]byte, omittedRungs RungSet) {
	nonEmptyRungs := r.nonEmptyRungs()
	omittedRungs = r.MissingRungs() | nonEmptyRungs&^rungs
	if omittedRungs == 0 {
		return [][]byte{r.Payload}, 0
	}
	for index := range r.Parts {
		if (nonEmptyRungs &^ omittedRungs).Contains(index) {
			parts = append(parts, r.PartPayload(index))
		}
	}
	return parts, omittedRungs
}

// MergePayload returns a record with the rungs of both r and other, which are copies of one log entry.
func (r *Record) MergePayload(other *Record) *Record {
	missingRungs := r.MissingRungs() & other.MissingRungs()
	switch missingRungs {
	case r.MissingRungs():
		return r
	case other.MissingRungs():
		return other
	}
	var parts [][]byte
	for index := range r.Parts {
		if !r.MissingRungs().Contains(index) {
			parts = append(parts, r.PartPayload(index))
		} else if !missingRungs.Contains(index) {
			parts = append(parts, other.PartPayload(index))
		}
	}
	return &Record{Header: r.Header, Payload: slices.Concat(parts...), OmittedRungs: missingRungs}
}

// AttachPayload completes a decoded header with the result of SelectPayload, which it aliases, and verifies the checksums.
func (r *Record) AttachPayload(payload []byte, omittedRungs RungSet) error {
	if r.OmittedRungs = omittedRungs & r.nonEmptyRungs(); len(payload) > 0 {
		r.Payload = payload
	}
	return r.VerifyPayload()
}
