package partlog

import (
	"slices"
	"time"

	"vaselka/internal/media"
)

// playlistStart is a lower bound on the first sequence number in a channel's playlists. A record's retention starts when it
// leaves them, because any edge may list it for the first time until then. See journal/retention.md.
type playlistStart struct {
	firstListedSequence uint64
	// segments holds what this node knows to be committed from firstListedSequence on. It may lack records.
	segments []committedSegment
	// updatedAt is the time of the last commit, or of the last query to the writer.
	updatedAt time.Duration
	// firstRetainedSequence is a value that firstListedSequence had, on any node, at least RecordRetention ago.
	firstRetainedSequence uint64
	// advances holds the later values, oldest first.
	advances []playlistAdvance
}

// RecordRetention is how long a record stays retrievable after it has left the playlists.
const RecordRetention = media.Retention + media.MaxListingDelay

type playlistAdvance struct {
	firstListedSequence uint64
	observedAt          time.Duration
}

func (p *playlistStart) advanceTo(sequence uint64, now time.Duration) {
	if sequence > p.firstListedSequence {
		p.firstListedSequence, p.advances = sequence, append(p.advances, playlistAdvance{sequence, now})
		p.expireAdvances(now)
	}
}

func (p *playlistStart) expireAdvances(now time.Duration) {
	for ; len(p.advances) > 0 && now-p.advances[0].observedAt >= RecordRetention; p.advances = p.advances[1:] {
		p.firstRetainedSequence = max(p.firstRetainedSequence, p.advances[0].firstListedSequence)
	}
}

// findFirstRetainedSequence returns a sequence number below which no record needs to be retrievable.
func (c *channel) findFirstRetainedSequence() uint64 {
	c.playlistStart.expireAdvances(c.node.readClock())
	return c.playlistStart.firstRetainedSequence
}

type committedSegment struct {
	sequence uint64
	// duration is in ticks.
	duration int64
}

func (p *playlistStart) recordCommit(header *media.Header, now time.Duration) {
	if header.Index == 0 { // A playlist lists only one timeline.
		p.advanceTo(header.Sequence, now)
	}
	if len(p.segments) == 0 || p.segments[len(p.segments)-1].sequence != header.Sequence {
		p.removeUnlistedSegments(now)
		p.segments = append(p.segments, committedSegment{sequence: header.Sequence})
	}
	p.segments[len(p.segments)-1].duration += header.Duration
	p.updatedAt = now
}

// removeUnlistedSegments requires that the last segment is complete.
func (p *playlistStart) removeUnlistedSegments(now time.Duration) {
	var duration int64
	for index, segment := range slices.Backward(p.segments) {
		if duration += segment.duration; duration >= media.DurationToTicks(media.ListedDuration) {
			p.advanceTo(segment.sequence, now)
			p.segments = slices.Delete(p.segments, 0, index)
			return
		}
	}
}

// MayBeListed reports whether a playlist can still list a sequence number that was stored at least ProgressTimeout ago,
// or by an earlier process. A node that receives no commits asks the writer, so a later call may know more.
func (n *Node) MayBeListed(channelName string, sequence uint64) bool {
	c, now := n.channel(channelName), n.readClock()
	if sequence < c.playlistStart.firstListedSequence {
		return false
	}
	if c.watchState(); c.state.HasWriter() && now-c.playlistStart.updatedAt >= failureTimeout+n.calculatePostponement() {
		c.playlistStart.updatedAt = now
		n.send(c.state.WriterName(), &Message{Type: TypePlaylistQuery, Key: c.state.key(c.name)})
	}
	return c.mayHaveWriter() || now-c.confirmationTime() >= ProgressTimeout
}

// FindEndIndex returns the index from which a closed generation of a channel's current timeline has committed nothing.
func (n *Node) FindEndIndex(key Key) (endIndex uint64, isClosed bool) {
	c := n.channelsByName[key.Channel]
	if c == nil || key.Timeline != c.state.Timeline || key.Generation >= c.state.Generation {
		return 0, false
	}
	for _, closed := range c.state.ClosedGenerations {
		if closed.Generation == key.Generation {
			return closed.EndIndex, !closed.IsAbandoned
		} else if closed.Generation < key.Generation {
			return 0, true // ClosedGenerations omits empty generations.
		}
	}
	return 0, c.state.FirstIndex == 0
}
