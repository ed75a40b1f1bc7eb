package packager

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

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
	// cueChangeTimes has the hash of each used ID, with the time of this Packager's last change of that cue, or zero.
	cueChangeTimes map[uint64]time.Time
	// droppedCues has the last revisions of the newest media.CueHistoryLength cues that have left the records.
	droppedCues cueList
	updateOrder
}

// AddUsedCueID keeps id from starting another cue.
func (h *commandHistory) AddUsedCueID(id string) { h.setChangeTime(id, h.cueChangeTimes[hashText(id)]) }

func (h *commandHistory) setChangeTime(id string, changeTime time.Time) {
	if h.cueChangeTimes == nil {
		h.cueChangeTimes = map[uint64]time.Time{}
	}
	h.cueChangeTimes[hashText(id)] = changeTime
}

// addDroppedCues adds the cues of previous that remaining lacks.
func (h *commandHistory) addDroppedCues(previous, remaining cueList) {
	for index := 0; index < len(previous) && len(remaining) < len(previous); index++ {
		if cue := previous[index]; cue.Revision > 0 && !cue.IsSuperseded() && remaining.findNewest(cue.ID) < 0 {
			h.droppedCues = append(h.droppedCues[max(len(h.droppedCues)+1-media.CueHistoryLength, 0):], cue)
		}
	}
}

// findDroppedCue returns a list of the command's dropped cue, which no command changes, if command may be a repetition, or nil.
// The records drop a cue by media time, which passes faster than the clock while a backlog is packaged.
func (h *commandHistory) findDroppedCue(command CueCommand, now time.Time) cueList {
	index := h.droppedCues.findNewest(command.ID)
	if index < 0 || command.Sequence == 0 && now.Sub(h.cueChangeTimes[hashText(command.ID)]) >= media.Retention {
		return nil
	}
	return cueList{h.droppedCues[index]}
}

// resolveCommand returns the command with IsIDUsed set, and without an overtaken duration.
func (p *Packager) resolveCommand(pending pendingCue) CueCommand {
	command := p.dropOvertakenDuration(pending)
	_, isKnown := p.cueChangeTimes[hashText(command.ID)]
	command.IsIDUsed = command.IsIDUsed || isKnown || p.recentCues.Contains(command.ID)
	return command
}
