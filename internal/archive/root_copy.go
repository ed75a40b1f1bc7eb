package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"

	"vaselka/internal/media"
)

// getRootCopyKey is among the media, so that it is deleted with them.
func (id RecordingID) getRootCopyKey() string { return id.getObjectPrefix() + "root-copy" }

// storeRootCopy lets an ended recording outlast damage to its root, of which no writer has a copy any more.
func (r *Recording) storeRootCopy(ctx context.Context) error {
	if !r.IsEnded || r.damagedRoot != nil {
		return nil
	}
	return r.archive.store.Put(ctx, r.ID.getRootCopyKey(), encodeObject(r.visitFields))
}

// readRootCopy returns the state whose first change replaces a damaged root, or nil if there is no usable copy. Unless the damaged bytes
// show that the copy is current, the recording is held and its usage is incomplete, because a hold or a filled gap may have followed.
func (a *Archive) readRootCopy(ctx context.Context, id RecordingID) (*Recording, error) {
	recording := &Recording{ID: id, archive: a}
	data, _, err := a.store.Get(ctx, id.getRootCopyKey())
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
		recording.IsHeld, recording.IsUsageLost = true, true
		recording.Revision, recording.damagedRoot = damaged.Revision, damaged.damagedRoot
	}
	return recording, nil
}

// hasChecksumOf reports whether damaged, in which only the checksum or only the rest differs, was written as intact.
func hasChecksumOf(damaged, intact []byte) bool {
	bodySize := len(intact) - checksumSize
	return len(damaged) == len(intact) && (bytes.Equal(damaged[bodySize:], intact[bodySize:]) ||
		media.Checksum(damaged[:bodySize]) == binary.LittleEndian.Uint32(intact[bodySize:]))
}
