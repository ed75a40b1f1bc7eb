// Package mediatest builds channel logs for tests of the packages that consume records.
package mediatest

import (
	"fmt"
	"time"

	"vaselka/internal/media"
)

const partCountPerSegment = 5

// Ladder is the ladder of every Log.
var Ladder = media.Ladder{
	{Name: "240p", Width: 426, Height: 240, Bitrate: 300_000, Codecs: "avc1.42c015"},
	{Name: "480p", Width: 854, Height: 480, Bitrate: 1_400_000, Codecs: "avc1.42c01f"},
}

// StartDate is the capture date of the first record of every Log.
var StartDate = time.Date(2027, time.January, 7, 12, 0, 0, 0, time.UTC)

// Log is one timeline of 1 s segments with five parts each. A part's bytes are a text that names it.
type Log struct {
	Records []*media.Record
	next    media.Header
}

// NewLog returns an empty timeline that starts at firstSequence.
func NewLog(timeline media.TimelineID, firstSequence uint64) *Log {
	return &Log{next: media.Header{
		Timeline:       timeline,
		Position:       media.Position{Sequence: firstSequence},
		TargetDuration: 1,
		CaptureDate:    StartDate,
		Ladder:         Ladder,
		InitID:         1,
	}}
}

// AppendParts appends count parts, and returns the last.
func (l *Log) AppendParts(count int) *media.Record {
	for range count {
		record := &media.Record{Header: l.next}
		record.Duration, record.EndsSegment = media.DurationToTicks(media.PartTarget), record.Part == partCountPerSegment-1
		for _, rung := range Ladder {
			part := fmt.Appendf(nil, "%v/%s/%v", record.Timeline, rung.Name, record.Position)
			record.Payload = append(record.Payload, part...)
			record.Parts = append(record.Parts,
				media.RungPart{Size: len(part), Checksum: media.Checksum(part), IsIndependent: record.Part == 0})
		}
		l.add(record)
	}
	return l.Records[len(l.Records)-1]
}

// AppendGap ends the current segment and appends a 1 s gap segment. The next part follows a discontinuity.
func (l *Log) AppendGap() *media.Record {
	record := l.startSegment(media.KindGap)
	record.Duration, record.EndsSegment = media.Timescale, true
	l.add(record)
	l.next.DiscontinuityCount++
	return record
}

// AppendEnd ends the timeline.
func (l *Log) AppendEnd() *media.Record {
	record := l.startSegment(media.KindEnd)
	l.add(record)
	return record
}

func (l *Log) startSegment(kind media.Kind) *media.Record {
	record := &media.Record{Header: l.next}
	record.Kind = kind
	if record.Part > 0 {
		record.Position = media.Position{Sequence: record.Sequence + 1}
	}
	return record
}

func (l *Log) add(record *media.Record) {
	if record.Part == 0 && record.Kind != media.KindEnd {
		for _, rung := range Ladder {
			record.InitSections = append(record.InitSections, []byte("init "+rung.Name))
		}
	}
	l.Records = append(l.Records, record)
	l.next.Index++
	l.next.Position = record.NextPosition()
	l.next.MediaTime += record.Duration
	l.next.CaptureDate = l.next.CaptureDate.Add(media.TicksToDuration(record.Duration))
}
