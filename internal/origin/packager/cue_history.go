package packager

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"vaselka/internal/media"
)

// maxRequestAge exceeds the time for which a control node repeats a command.
const maxRequestAge = 30 * time.Second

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

// commandHistory describes the commands that this Packager has applied. Records carry only its restatements.
type commandHistory struct {
	startTime     time.Time
	usedCueHashes map[uint64]bool
	// requestTimes holds the newest request that set an attribute, for maxRequestAge.
	requestTimes map[attributeKey]time.Time
	restatements restatementFilter
}

type attributeKey struct{ cueID, name string }

// restatementFilter is a Bloom filter of the attributes that an update has set to their current value, which no revision shows.
// Each element is the date of the newest such record, or zero.
type restatementFilter [64]time.Time

func (f *restatementFilter) findElement(cueID, name string) *time.Time {
	return &f[hashText(cueID+"/"+name)%uint64(len(f))]
}

// buildMask returns a bit for each element that is at most maxRequestAge older than date.
func (f *restatementFilter) buildMask(date time.Time) (mask uint64) {
	for index, element := range f {
		if !element.IsZero() && date.Sub(element) <= maxRequestAge {
			mask |= 1 << index
		}
	}
	return mask
}

func (f *restatementFilter) addMask(mask uint64, date time.Time) {
	for index := range f {
		if mask&(1<<index) != 0 {
			f[index] = date
		}
	}
}

// addCommand adds the attributes that command sets to their value in cues. A repetition of an applied request sets none.
func (f *restatementFilter) addCommand(command CueCommand, cues cueList, date time.Time) {
	index := cues.findNewest(command.ID)
	if command.Action != CueUpdate || index < 0 || slices.Contains(cues[index].Tracking.RequestIDs, command.RequestID) {
		return
	}
	for _, attribute := range command.Attributes {
		if attribute.Value == getAttributeValue(cues[index], attribute.Name) {
			*f.findElement(command.ID, attribute.Name) = date
		}
	}
}

// AddUsedCueID keeps id from starting another cue.
func (h *commandHistory) AddUsedCueID(id string) {
	if h.usedCueHashes == nil {
		h.usedCueHashes, h.requestTimes = map[uint64]bool{}, map[attributeKey]time.Time{}
	}
	h.usedCueHashes[hashText(id)] = true
}

// recordCommand adds a command that has succeeded.
func (h *commandHistory) recordCommand(pending pendingCue) {
	if h.AddUsedCueID(pending.command.ID); pending.command.Action != CueUpdate {
		return
	}
	maps.DeleteFunc(h.requestTimes, func(_ attributeKey, requestTime time.Time) bool {
		return pending.requestTime.Sub(requestTime) > maxRequestAge
	})
	for _, attribute := range pending.command.Attributes {
		h.requestTimes[attributeKey{pending.command.ID, attribute.Name}] = pending.requestTime
	}
}

// resolveCommand returns the command with IsIDUsed set, and with the attributes that a later request has set in overtaken. Delays
// only make a request seem later, so one that was sent after the answer to another never loses to it.
func (p *Packager) resolveCommand(pending pendingCue) CueCommand {
	command := pending.command
	command.IsIDUsed = command.IsIDUsed || p.recentCues.Contains(command.ID) || p.usedCueHashes[hashText(command.ID)]
	if command.Action == CueUpdate {
		command.Attributes = slices.DeleteFunc(slices.Clone(command.Attributes), func(attribute media.CueAttribute) bool {
			isOvertaken := p.requestTimes[attributeKey{command.ID, attribute.Name}].After(pending.requestTime)
			if isOvertaken {
				command.overtaken = append(command.overtaken, attribute)
			}
			return isOvertaken
		})
	}
	return command
}

// checkOrder refuses a resolved update that would overwrite what an earlier writer may have set for a later request.
// The clocks of two writers cannot be compared.
func (h *commandHistory) checkOrder(cues cueList, pending pendingCue) error {
	command, index := pending.command, cues.findNewest(pending.command.ID)
	if command.Action != CueUpdate || index < 0 || !pending.requestTime.Before(h.startTime) {
		return nil
	}
	revisions := slices.DeleteFunc(slices.Clone(cues), func(cue media.Cue) bool { return cue.ID != command.ID || cue.Revision < command.KnownRevision })
	// A revision that has left the records may have had any value.
	isComplete := len(revisions) > 0 && len(revisions) == cues[index].Revision-command.KnownRevision+1
	for _, change := range command.Attributes {
		_, isOrdered := h.requestTimes[attributeKey{command.ID, change.Name}]
		hasOtherValue := func(cue media.Cue) bool {
			return getAttributeValue(cue, change.Name) != getAttributeValue(cues[index], change.Name)
		}
		wasChanged := command.KnownRevision != 0 && !isOrdered && (!isComplete || slices.ContainsFunc(revisions, hasOtherValue))
		wasRestated := !h.restatements.findElement(command.ID, change.Name).IsZero()
		if wasChanged || wasRestated && change.Value != getAttributeValue(cues[index], change.Name) {
			return fmt.Errorf("%w: another request set attribute %s of cue %q while the channel's writer changed", ErrCueOrderUnknown, change.Name, command.ID)
		}
	}
	return nil
}

func getAttributeValue(cue media.Cue, name string) string {
	if index := findAttribute(cue.Attributes, name); index >= 0 {
		return cue.Attributes[index].Value
	}
	return ""
}
