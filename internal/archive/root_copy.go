package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"strconv"
	"time"

	"vaselka/internal/archive/objectstore"
	"vaselka/internal/media"
)

const (
	// copiedChannelKey has the ID of the last channel that CopyEarlierRoots has finished, in decimal.
	copiedChannelKey = "v1/roots-copied"
	// copyProgressInterval separates the writes of that key, whose rate some stores limit.
	copyProgressInterval = 10 * time.Second
)

// getRootCopyKey is among the media, so that every release deletes it with them.
func (id RecordingID) getRootCopyKey() string { return id.getObjectPrefix() + "root-copy" }

// getExpiredRootKey names the copy of a root that has no media any more.
func (id RecordingID) getExpiredRootKey() string { return "v1/expired-roots/" + id.String() }

func (r *Recording) selectRootCopyKey() string {
	if r.IsExpired {
		return r.ID.getExpiredRootKey()
	}
	return r.ID.getRootCopyKey()
}

// storeRootCopy lets an ended recording outlast damage to its root, of which no writer has a copy any more.
func (r *Recording) storeRootCopy(ctx context.Context) error {
	if !r.IsEnded || r.damagedRoot != nil {
		return nil
	}
	return r.archive.store.Put(ctx, r.selectRootCopyKey(), encodeObject(r.visitFields))
}

// readRootCopy returns the state whose first change replaces a damaged root, or nil if there is no usable copy. Unless the damaged bytes
// show that the copy is current, its media is held and its usage is incomplete, because a hold or a filled gap may have followed.
func (a *Archive) readRootCopy(ctx context.Context, id RecordingID) (*Recording, error) {
	recording := &Recording{ID: id, archive: a}
	data, _, err := a.store.Get(ctx, id.getExpiredRootKey())
	if errors.Is(err, ErrNotFound) {
		data, _, err = a.store.Get(ctx, id.getRootCopyKey())
	}
	if err == nil {
		err = decodeObject(data, recording.visitFields)
	}
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrDamaged) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	damaged, err := a.readDamagedRoot(ctx, id)
	if err != nil {
		return nil, err
	}
	if recording.version = damaged.version; !hasChecksumOf(damaged.damagedRoot, data) {
		recording.IsHeld, recording.IsUsageLost = !recording.IsExpired, true
		recording.Revision, recording.damagedRoot = damaged.Revision, damaged.damagedRoot
	}
	return recording, nil
}

// CopyEarlierRoots gives a copy to each root that an earlier release has ended, and marks the timelines that it has skipped. It continues where the last call in this store has stopped.
func (a *Archive) CopyEarlierRoots(ctx context.Context) error {
	data, _, err := a.store.Get(ctx, copiedChannelKey)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	copiedID, err := strconv.ParseUint(string(data), 10, 64)
	if err != nil {
		copiedID = 0
	} else if copiedID == math.MaxUint64 {
		return nil
	}
	markCopied := func(channelID uint64) error {
		return a.store.Put(ctx, copiedChannelKey, strconv.AppendUint(nil, channelID, 10))
	}
	markedAt := time.Now()
	for channelID, err := range a.ListChannelIDs(ctx, copiedID) {
		if err == nil {
			err = a.copyChannelRoots(ctx, channelID)
		}
		if err == nil && time.Since(markedAt) >= copyProgressInterval {
			markedAt, err = time.Now(), markCopied(channelID)
		}
		if err != nil {
			return err
		}
	}
	return markCopied(math.MaxUint64)
}

// copyChannelRoots replaces no copy, because a concurrent change of its root may have written a later one.
func (a *Archive) copyChannelRoots(ctx context.Context, channelID uint64) error {
	for recording, err := range a.ListRecordings(ctx, channelID, nil) {
		if err == nil && recording.damagedRoot == nil {
			recording, err = recording.storeSkippedTimelines(ctx)
		}
		if err == nil && recording.IsEnded && recording.damagedRoot == nil {
			_, err = a.store.CompareAndSwap(ctx, recording.selectRootCopyKey(), "", encodeObject(recording.visitFields))
		}
		if err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, objectstore.ErrConflict) {
			return err
		}
	}
	return nil
}

// hasChecksumOf reports whether damaged, in which only the checksum or only the rest differs, was written as intact.
func hasChecksumOf(damaged, intact []byte) bool {
	bodySize := len(intact) - checksumSize
	return len(damaged) == len(intact) && (bytes.Equal(damaged[bodySize:], intact[bodySize:]) ||
		media.Checksum(damaged[:bodySize]) == binary.LittleEndian.Uint32(intact[bodySize:]))
}
