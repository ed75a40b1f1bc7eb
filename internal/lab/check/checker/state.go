package checker

import (
	"cmp"
	"math"
	"slices"
	"time"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/check/m3u8"
)

const (
	// retainedSegmentCount is several times the window in which a server keeps media. A response about an older
	// segment is still checked for content and freshness, but is not compared with other responses.
	retainedSegmentCount = 64
	maxInitCount         = 1024
	// viewerLifetime is how long a viewer's state is kept after its last event.
	viewerLifetime = 2 * time.Minute
	// retainedProgressCount is about 12 s of parts, which is longer than a playlist request lasts.
	retainedProgressCount = 64

	endOfTime = history.Time(math.MaxInt64)
)

// period is a span of time. end is endOfTime while it lasts.
type period struct{ start, end history.Time }

func (p period) overlap(other period) time.Duration {
	return max(min(p.end, other.end).Sub(max(p.start, other.start)), 0)
}

// rendition is what is known about one name: one rung's part, segment or init section.
type rendition struct {
	isListed      bool
	listInstant   instant
	isGap         bool
	isIndependent bool
	// initName is that of the first listing of a segment that is no gap.
	initName string
	// media is the first body that was received.
	media *history.Media
}

type renditions map[string]*rendition

func (r renditions) rendition(key string) *rendition {
	if r[key] == nil {
		r[key] = new(rendition)
	}
	return r[key]
}

type partState struct {
	renditions
	// duration is 0 until the part is listed.
	duration time.Duration
	// advertised is when a client first saw the part as media, in a playlist or as a body.
	advertised  instant
	windowStart history.Time
	// frames are those of the first rung that was received.
	frames *history.FrameRun
	copies []storedCopy
	// cueChanges is nil unless a playlist has had the part as its newest. update is an answer that gave only the part.
	cueChanges map[cueChange]bool
	update     *exchange
}

type segmentState struct {
	renditions
	sequence      uint64
	timeline      string
	isListed      bool
	listTime      history.Time
	discontinuity uint64
	date          string
	// isLast reports that a playlist has ended with the segment.
	isLast bool
	// end is the playlist that has ended with the fewest of the segment's parts, and endPart the last of them.
	end     *exchange
	endPart int
	// duration and partCount are 0 until the segment is listed as complete, and as complete with parts.
	duration    time.Duration
	partCount   int
	windowStart history.Time
	parts       []*partState
}

func (s *segmentState) part(index int) *partState {
	for len(s.parts) <= index {
		s.parts = append(s.parts, &partState{renditions: renditions{}})
	}
	return s.parts[index]
}

type channelState struct {
	streams map[string]streamState
	name    string
	// segments are sorted by sequence number. Those below firstRetainedSequence have been judged and removed.
	segments              []*segmentState
	firstRetainedSequence uint64
	inits                 renditions
	newest                progress
	// sentFrameCounts is keyed by session, and is empty if the channel's encoder was not recorded.
	sentFrameCounts map[uint64]int
	// hiddenDelay and hasAudio are those of the newest session.
	hiddenDelay time.Duration
	hasAudio    bool
	continuity  continuityState
	adminState
	// recording is nil unless the channel is recorded.
	recording *recordingState

	// isProbed reports that an unshaped client follows the channel throughout, so that its intervals are meaningful.
	isProbed         bool
	lastRequestTime  history.Time
	lastPlaylistTime history.Time
	lastAdvance      observation
}

func (c *checker) channel(name string) *channelState {
	if c.channels[name] == nil {
		c.channels[name] = &channelState{
			name: name, inits: renditions{}, sentFrameCounts: map[uint64]int{},
			continuity: continuityState{nextIndexes: map[uint64]int{}},
			streams:    map[string]streamState{},
			adminState: adminState{endedCues: map[string]instant{}, listedCues: map[cueKey]*listedCue{}, confirmedPrices: map[string]string{}},
		}
	}
	return c.channels[name]
}

func (s *channelState) addSent(sent *history.Sent) {
	s.sentFrameCounts[sent.Session], s.hiddenDelay, s.hasAudio = sent.FrameCount, sent.HiddenDelay, sent.HasAudio
}

func (s *channelState) init(name string) *rendition {
	if len(s.inits) > maxInitCount {
		clear(s.inits)
	}
	return s.inits.rendition(name)
}

func (s *channelState) searchSegment(sequence uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(s.segments, sequence, func(segment *segmentState, sequence uint64) int {
		return cmp.Compare(segment.sequence, sequence)
	})
}

// findPart returns nil if nothing is known about the part.
func (s *channelState) findPart(position m3u8.Position) *partState {
	if index, isFound := s.searchSegment(position.Sequence); isFound && position.Part < len(s.segments[index].parts) {
		return s.segments[index].parts[position.Part]
	}
	return nil
}

// segment returns a segment's state, which it creates if necessary, or nil if the segment has been retired.
func (c *checker) segment(channel *channelState, sequence uint64) *segmentState {
	if len(channel.segments) > retainedSegmentCount {
		c.retireOldestSegment(channel)
	}
	if sequence < channel.firstRetainedSequence {
		return nil
	}
	index, isFound := channel.searchSegment(sequence)
	if !isFound {
		channel.segments = slices.Insert(channel.segments, index, &segmentState{renditions: renditions{}, sequence: sequence})
	}
	return channel.segments[index]
}

// retireOldestSegment applies the rules that need all evidence about a segment.
func (c *checker) retireOldestSegment(channel *channelState) {
	segment := channel.segments[0]
	channel.segments, channel.firstRetainedSequence = slices.Delete(channel.segments, 0, 1), segment.sequence+1
	c.checkCopies(channel, segment)
	c.checkWholeSegments(channel, segment)
	c.checkContinuity(channel, segment)
	c.checkEnd(channel, segment)
	c.checkUpdates(channel, segment)
	channel.recording.addSegment(segment)
}

type observation struct {
	position m3u8.Position
	instant
}

// progress lists the recent advances of a newest position, oldest first.
type progress []observation

func (p *progress) add(position m3u8.Position, at instant) {
	if len(*p) == 0 || (*p)[len(*p)-1].position.IsBefore(position) {
		*p = append((*p)[max(len(*p)-retainedProgressCount, 0):], observation{position, at})
	}
}

// findNewestBefore returns the newest position that had certainly been seen at limit, or the zero value.
func (c *checker) findNewestBefore(advances progress, limit instant) observation {
	for _, advance := range slices.Backward(advances) {
		if c.isKnownBefore(advance.instant, limit) {
			return advance
		}
	}
	return observation{}
}

type viewerKey struct {
	source int
	id     uint64
}

type viewerState struct {
	history.Viewer
	// channelName is that of the viewer's last media.
	channelName   string
	lastEventTime history.Time
	connections   map[int]*connectionState
	newest        progress
	lastDisplay   *history.Display
	lastMediaTime history.Time
	// lastRefusal is a blocking request that was denied or aborted, and that the next playlist will judge.
	lastRefusal *exchange
	// hasEnded reports that the viewer was told that the broadcast is over, and so expects no further part.
	hasEnded bool
	quality  viewerQuality
}

func (c *checker) viewer(source int, id uint64) *viewerState {
	key := viewerKey{source, id}
	if c.viewers[key] == nil {
		// A viewer without a description may be shaped, so its intervals say nothing about the servers.
		c.viewers[key] = &viewerState{Viewer: history.Viewer{ID: id, IsShaped: true}, connections: map[int]*connectionState{}}
	}
	viewer := c.viewers[key]
	viewer.lastEventTime = c.now
	return viewer
}

// retireViewers removes the viewers that left before limit.
func (c *checker) retireViewers(limit history.Time) {
	for key, viewer := range c.viewers {
		if max(viewer.lastEventTime, viewer.LeaveTime) < limit {
			c.measureViewerInterval(viewer, min(viewer.LeaveTime, c.now))
			c.finishQuality(viewer)
			delete(c.viewers, key)
		}
	}
}
