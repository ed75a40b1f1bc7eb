package partlog

import "vaselka/internal/media"

// Key identifies one generation of one channel. It has one writer, so a key and an index identify one record.
type Key struct {
	Channel    string
	Timeline   media.TimelineID
	Generation uint64
}

// Entry is a stored record.
type Entry struct {
	Key Key
	// CommittedCount is the number of the timeline's records that were known to be committed at the write.
	CommittedCount uint64
	Record         *media.Record
	// IsCopy reports that a repair or a takeover wrote the entry. Only other entries show that the disk is a member's from that generation.
	IsCopy bool
}

// EntryPosition is what a store knows of an entry without decoding its header.
type EntryPosition struct {
	Index    uint64
	Position media.Position
}
