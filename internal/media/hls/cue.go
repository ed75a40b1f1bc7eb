package hls

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"vaselka/internal/media"
)

const (
	// MaxCueListSize bounds the bytes of all EXT-X-DATERANGE tags in a playlist, after escaping.
	MaxCueListSize = 16 << 10
	// CueEndReasonName is the attribute that lists media.Cue.EndReason. A cue cannot have its own of that name.
	CueEndReasonName = "END-REASON"

	// revisionSeparator joins a cue's ID and a revision above 1 into the ID of a date range.
	revisionSeparator = "#"
)

// MeasureCues returns the most bytes that the tags of cues can have in a playlist, which is once all have ended early.
func MeasureCues(cues []media.Cue) int {
	size, text := 0, make([]byte, 0, 512)
	for _, cue := range cues {
		cue.EndDate, cue.EndReason = cue.StartDate, media.CueBroadcastEnded
		size += len(appendCue(text, cue))
	}
	return size
}

// collectCues returns the newest record's cues that have not ended before the earliest date of records, which is not the
// first record's if a late host's parts follow gaps. A record of header version 1 holds only the cues that it added,
// which are listed for as long as it is.
func collectCues(records []*media.Record) []media.Cue {
	var cues []media.Cue
	for _, record := range records {
		for _, cue := range record.Cues {
			if cue.Revision > 0 {
				break
			}
			if !slices.ContainsFunc(cues, func(listed media.Cue) bool { return listed.ID == cue.ID }) {
				cue.Revision, cue.StartDate = 1, cue.StartDate.Truncate(time.Millisecond)
				cue.Duration, _ = cue.ParseTotalDuration() // Version 1 accepted any text. An invalid one gives 0.
				cues = append(cues, cue)
			}
		}
	}
	newestCues := records[len(records)-1].Cues
	if len(newestCues) == 0 {
		return cues
	}
	earliestDate := slices.MinFunc(records, func(a, b *media.Record) int { return a.CaptureDate.Compare(b.CaptureDate) }).CaptureDate
	for _, cue := range newestCues {
		// A superseded revision is never listed without its successors, although a delayed update gives it a later EndRecordDate.
		isOver := cue.EffectiveEndDate().Before(earliestDate) && cue.Tracking.EndRecordDate.Before(earliestDate) &&
			!slices.ContainsFunc(cues, func(listed media.Cue) bool { return listed.ID == cue.ID && listed.IsSuperseded() })
		if cue.Revision > 0 && !isOver && !cue.Tracking.IsUnlisted {
			cues = append(cues, cue)
		}
	}
	return cues
}

func appendCue(text []byte, cue media.Cue) []byte {
	text = appendEscaped(append(text, `#EXT-X-DATERANGE:ID="`...), cue.ID, revisionSeparator)
	if cue.Revision > 1 {
		text = strconv.AppendInt(append(text, revisionSeparator...), int64(cue.Revision), 10)
	}
	text = append(cue.StartDate.UTC().AppendFormat(append(text, `",START-DATE="`...), dateLayout), '"')
	for _, attribute := range cue.Attributes {
		text = append(appendEscaped(appendStrings(text, ",X-", attribute.Name, `="`), attribute.Value, ""), '"')
	}
	text = appendSeconds(append(text, ",PLANNED-DURATION="...), cue.Duration)
	if cue.EndReason != "" {
		text = cue.EndDate.UTC().AppendFormat(append(text, `,END-DATE="`...), dateLayout)
		text = appendStrings(text, `",X-`+CueEndReasonName+`="`, cue.EndReason, `"`)
	}
	return append(text, '\n')
}

// appendEscaped percent-encodes reserved, and the bytes that a quoted string cannot hold or that a client would
// interpret: quotes, controls, the "{" of a variable reference, and non-ASCII bytes, some sequences of which are line
// breaks.
func appendEscaped(text []byte, value, reserved string) []byte {
	for _, character := range []byte(value) {
		isUnsafe := character < ' ' || character > '~' || character == '"' || character == '%' || character == '{'
		if isUnsafe || strings.IndexByte(reserved, character) >= 0 {
			text = fmt.Appendf(text, "%%%02X", character)
		} else {
			text = append(text, character)
		}
	}
	return text
}

func (p *mediaParser) parseCue(attributes string) {
	cue := media.Cue{Revision: 1}
	for name, value := range p.scanAttributes(attributes) {
		switch name {
		case "ID":
			id, revision, hasRevision := strings.Cut(value, revisionSeparator)
			if cue.ID = p.parseEscaped(id); hasRevision {
				cue.Revision = p.parseCount(revision)
			}
		case "START-DATE":
			cue.StartDate = p.parseDate(value)
		case "PLANNED-DURATION":
			cue.Duration = p.parseSeconds(value)
		case "END-DATE":
			cue.EndDate = p.parseDate(value)
		case "X-" + CueEndReasonName:
			cue.EndReason = value
		default:
			if customName, isCustom := strings.CutPrefix(name, "X-"); isCustom {
				cue.Attributes = append(cue.Attributes, media.CueAttribute{Name: customName, Value: p.parseEscaped(value)})
			}
		}
	}
	p.playlist.Cues = append(p.playlist.Cues, cue)
}
