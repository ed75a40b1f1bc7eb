package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"vaselka/internal/archive/objectstore"
)

// ErrDamaged is wrapped by the error for an object that the store has, but with other bytes than were written. No retry helps.
var ErrDamaged = errors.New("the object is damaged")

// DamagedRecordingError is the error for a damaged root. A listing continues after it.
type DamagedRecordingError struct {
	ID  RecordingID
	Err error
}

func (e *DamagedRecordingError) Error() string { return fmt.Sprintf("recording %v: %v", e.ID, e.Err) }

func (e *DamagedRecordingError) Unwrap() error { return e.Err }

// readDamagedRoot returns an empty recording, whose first change replaces the damaged root. It reads twice, because one read can
// be damaged on its way.
func (a *Archive) readDamagedRoot(ctx context.Context, id RecordingID) (*Recording, error) {
	first, _, err := a.store.Get(ctx, id.getRootKey())
	if err != nil {
		return nil, err
	}
	data, version, err := a.store.Get(ctx, id.getRootKey())
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(first, data) || !errors.Is(decodeObject(data, new(Recording).visitFields), ErrDamaged) {
		return nil, fmt.Errorf("recording %v was damaged in only some reads", id)
	}
	// Readers cache by Revision, which rises less than once a millisecond.
	summary := Summary{Revision: uint64(time.Now().UnixMilli()), IsUsageLost: true}
	return &Recording{ID: id, Summary: summary, archive: a, version: version, damagedRoot: append([]byte{}, data...)}, nil
}

// isUnregistered reports that r does not derive from a stored root.
func (r *Recording) isUnregistered() bool {
	return r.version == "" || r.damagedRoot != nil && r.ChannelName == ""
}

// selectBase returns the state from which a change starts again: stored, or r in its place if that is damaged.
func (r *Recording) selectBase(stored *Recording) *Recording {
	if stored.damagedRoot == nil || r.isUnregistered() {
		return stored
	}
	base := *r
	base.Revision, base.version, base.damagedRoot = stored.Revision, stored.version, stored.damagedRoot
	return &base
}

// saveDamagedRoot keeps the bytes that r is about to replace for as long as the recording's media.
func (r *Recording) saveDamagedRoot(ctx context.Context) error {
	if r.damagedRoot == nil {
		return nil
	}
	data := r.damagedRoot
	r.damagedRoot = nil
	return r.archive.store.Put(objectstore.WithReserve(ctx), r.ID.getObjectKey(newObjectID())+"-damaged-root", data)
}

// DeleteDamagedRecording is Recording.Delete for a broadcast that has ended, and whose root is damaged. Its usage is lost.
func (a *Archive) DeleteDamagedRecording(ctx context.Context, id RecordingID) error {
	recording, err := a.readDamagedRoot(ctx, id)
	if err != nil {
		return err
	}
	// The listings find a recording by the date of its registration. All that is known of its end is that it has passed.
	for entry, err := range a.listHistory(ctx, id.ChannelID, "") {
		if err != nil {
			return err
		} else if entry.id == id {
			recording.StartDate = entry.date
		}
	}
	recording.IsEnded, recording.EndDate = true, selectLater(recording.StartDate, time.Now().UTC())
	return recording.Delete(ctx)
}

// IsSummaryLost reports that the recording is from DeleteDamagedRecording, and has no labels, sequence numbers or exact end.
func (s *Summary) IsSummaryLost() bool { return s.IsUsageLost && s.ChannelName == "" }
