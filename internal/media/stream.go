package media

// StreamID names a run of a channel's timelines in which media and discontinuity sequence numbers only rise. A playlist URL
// that has one ends with that run. The value 0 names none.
type StreamID uint32

// streamBitCount is the number of a TimelineID's high bits that hold its stream. Each record and each media URL thus names it.
const streamBitCount = 20

// NewTimelineID returns the ID of a timeline. Timelines belong to one stream if their streamNumber is equal modulo 2^20.
func NewTimelineID(streamNumber, random uint64) TimelineID {
	return TimelineID(streamNumber<<(64-streamBitCount) | random&(1<<(64-streamBitCount)-1))
}

// GetStreamID returns the stream that the timeline belongs to, which is never 0.
func (id TimelineID) GetStreamID() StreamID { return StreamID(id>>(64-streamBitCount)) + 1 }
