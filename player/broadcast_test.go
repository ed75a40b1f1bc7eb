package player_test

import (
	"slices"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/hls"
)

const (
	partDuration = media.PartTarget
	sourceDelay  = 300 * time.Millisecond
)

var testLadder = media.Ladder{
	{Name: "240p", Bitrate: 300e3, Codecs: "avc1.42c015,mp4a.40.2"}, {Name: "360p", Bitrate: 700e3}, {Name: "480p", Bitrate: 1400e3},
	{Name: "720p", Bitrate: 2800e3}, {Name: "1080p", Bitrate: 5000e3},
}

func scaleLadder(ladder media.Ladder, factor float64) media.Ladder {
	scaled := slices.Clone(ladder)
	for index := range scaled {
		scaled[index].Bitrate = int(factor * float64(scaled[index].Bitrate))
	}
	return scaled
}

// channel is a broadcast whose next record a test can alter.
type channel struct {
	// unusedShare is the share of their declared bitrates that the rungs lack.
	unusedShare float64
	records     []*media.Record
	// captureTimes holds each record's true capture time on the test's clock.
	captureTimes map[media.Position]time.Duration
	// next is the template of the next record.
	next media.Header
	// dateOrigin is the encoder's wall clock at time 0.
	dateOrigin       time.Time
	segmentPartCount int
	// keyframeSegmentCount is the keyframe interval in segments.
	keyframeSegmentCount uint64
	absentRungs          []int
	cues                 []media.Cue
	// backlog is the time that frames wait in the host's uplink.
	backlog, targetBacklog time.Duration
	isStopped              bool
}

func newChannel() *channel {
	return &channel{
		captureTimes: map[media.Position]time.Duration{}, segmentPartCount: 5, keyframeSegmentCount: 1,
		dateOrigin: time.Date(2027, time.March, 1, 12, 0, 0, 0, time.UTC),
		next: media.Header{
			Timeline: 1, Position: media.Position{Sequence: 1000}, TargetDuration: 1, Ladder: testLadder, InitID: 1,
			SourceDelay: sourceDelay, IsSourceDelayMeasured: true,
		},
	}
}

func (c *channel) append(kind media.Kind, captureTime, duration time.Duration) {
	header := c.next
	header.Kind, header.Duration, header.CaptureDate = kind, media.DurationToTicks(duration), c.dateOrigin.Add(captureTime)
	header.SourceDelay += c.backlog
	if kind == media.KindPart {
		header.EndsSegment = header.Part >= c.segmentPartCount-1
		for index, rung := range header.Ladder {
			part := media.RungPart{IsIndependent: header.Part == 0 && header.Sequence%c.keyframeSegmentCount == 0}
			if !slices.Contains(c.absentRungs, index) {
				part.Size = int(float64(rung.Bitrate) / 8 * duration.Seconds() * (1 - c.unusedShare))
			}
			header.Parts = append(header.Parts, part)
		}
	}
	c.records, c.captureTimes[header.Position] = append(c.records, &media.Record{Header: header}), captureTime
	c.next.Index, c.next.Position, c.next.Cues = header.Index+1, header.NextPosition(), c.cues
}

func (c *channel) endSegment() {
	if c.next.Part > 0 {
		c.next.Position = media.Position{Sequence: c.next.Sequence + 1}
	}
}

// changeLadder continues the broadcast as a host does that reconnects with other rungs.
func (c *channel) changeLadder(ladder media.Ladder) {
	c.endSegment()
	c.next.Ladder = ladder
	c.next.DiscontinuityCount++
	c.next.InitID++
}

func (c *channel) last() *media.Record { return c.records[len(c.records)-1] }

// hasReached reports whether the record at position exists or never will.
func (c *channel) hasReached(position media.Position) bool {
	return c.last().Kind == media.KindEnd || !hls.GetLastListedPart(&c.last().Header).IsBefore(position)
}

// findIndex returns the index of the record at position, or -1.
func (c *channel) findIndex(position media.Position) int {
	index, isFound := slices.BinarySearchFunc(c.records, position, func(record *media.Record, position media.Position) int {
		return record.Compare(position)
	})
	if !isFound {
		return -1
	}
	return index
}

// findPart returns the record at position and the size of the rung's part, which is 0 if there is none.
func (c *channel) findPart(timeline media.TimelineID, position media.Position, rung string) (*media.Record, int) {
	index := c.findIndex(position)
	if index < 0 || c.records[index].Timeline != timeline || c.records[index].Kind != media.KindPart {
		return nil, 0
	}
	record := c.records[index]
	if rungIndex := record.Ladder.FindRung(rung); rungIndex >= 0 {
		return record, record.Parts[rungIndex].Size
	}
	return nil, 0
}
