package packager

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"vaselka/internal/media"
)

// CueHistory holds the hashed IDs of recent cues, oldest first. It is immutable.
type CueHistory []uint64

func hashText(text string) uint64 {
	hash := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint64(hash[:])
}

func hashAttributes(attributes []media.CueAttribute) uint64 {
	return hashText(fmt.Sprintf("%q", attributes))
}

// Contains reports whether one of the cues has the given ID.
func (h CueHistory) Contains(id string) bool { return slices.Contains(h, hashText(id)) }

func (h CueHistory) add(id string) CueHistory { return media.AppendToCueHistory(h, hashText(id)) }

// SetRecentCueIDs replaces the history of cue IDs with that of the broadcast's previous timeline, oldest first.
func (p *Packager) SetRecentCueIDs(ids []string) {
	p.recentCues = nil
	for _, id := range ids {
		p.recentCues = p.recentCues.add(id)
	}
}

// commandHistory describes the commands that this Packager has applied.
type commandHistory struct {
	usedCueHashes map[uint64]bool
	updateOrder
}

// AddUsedCueID keeps id from starting another cue.
func (h *commandHistory) AddUsedCueID(id string) {
	if h.usedCueHashes == nil {
		h.usedCueHashes = map[uint64]bool{}
	}
	h.usedCueHashes[hashText(id)] = true
}

// resolveCommand returns the command with IsIDUsed set, and without an overtaken duration.
func (p *Packager) resolveCommand(pending pendingCue) CueCommand {
	command := p.dropOvertakenDuration(pending)
	command.IsIDUsed = command.IsIDUsed || p.recentCues.Contains(command.ID) || p.usedCueHashes[hashText(command.ID)]
	return command
}
