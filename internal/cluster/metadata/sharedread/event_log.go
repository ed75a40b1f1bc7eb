package sharedread

import (
	"cmp"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/protobuf/proto"
)

// eventLog holds a table's recent events as one encoded WatchResponse per revision. Protobuf merges concatenated messages, so any
// suffix that starts at a revision is one response with all of its events and the last header. Bytes never change once they are appended.
type eventLog struct {
	// The log has every event from firstRevision to lastRevision.
	firstRevision, lastRevision int64
	data                        []byte
	entries                     []logEntry
}

type logEntry struct {
	revision int64
	offset   int
}

// newEventLog returns an empty log that continues after revision.
func newEventLog(revision int64) eventLog {
	return eventLog{firstRevision: revision + 1, lastRevision: revision}
}

// appendResponse takes a progress report, or the events of whole revisions, of which it skips those up to lastRevision.
func (l *eventLog) appendResponse(response mvcc.WatchResponse, buildHeader func(revision int64) *etcdserverpb.ResponseHeader) {
	if len(response.Events) == 0 { // With events, the response's revision may be that of later ones.
		l.lastRevision = max(l.lastRevision, response.Revision)
	}
	for events := response.Events; len(events) > 0; {
		revision, count := events[0].Kv.ModRevision, 1
		for count < len(events) && events[count].Kv.ModRevision == revision {
			count++
		}
		if revision > l.lastRevision {
			l.entries, l.lastRevision = append(l.entries, logEntry{revision, len(l.data)}), revision
			// It fails only for invalid text, and an event has none.
			l.data, _ = proto.MarshalOptions{}.MarshalAppend(l.data, &etcdserverpb.WatchResponse{Header: buildHeader(revision), Events: events[:count]})
		}
		events = events[count:]
	}
}

// trimToSize discards the oldest revisions of a log that has over twice minSize bytes, until at most minSize remain.
func (l *eventLog) trimToSize(minSize int) {
	if len(l.data) <= 2*minSize {
		return
	}
	index, _ := slices.BinarySearchFunc(l.entries, len(l.data)-minSize, func(entry logEntry, offset int) int { return cmp.Compare(entry.offset, offset) })
	l.firstRevision = l.entries[index-1].revision + 1
	kept := l.readFrom(l.firstRevision)
	l.entries = slices.Clone(l.entries[index:])
	for index := range l.entries {
		l.entries[index].offset -= len(l.data) - len(kept)
	}
	l.data = slices.Clone(kept)
}

// readFrom returns the response with the events from revision on, which must not be below firstRevision. It is empty if there are none.
func (l *eventLog) readFrom(revision int64) []byte {
	index, _ := slices.BinarySearchFunc(l.entries, revision, func(entry logEntry, revision int64) int { return cmp.Compare(entry.revision, revision) })
	if index == len(l.entries) {
		return nil
	}
	return l.data[l.entries[index].offset:]
}
