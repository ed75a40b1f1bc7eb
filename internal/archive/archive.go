// Package archive defines the recordings in an object store, and reads and writes them.
//
// A recording is one mutable object, its root, and immutable objects that the root refers to: media, and pages of its index.
// Every change uploads the immutable objects first and then replaces the root by compare-and-swap, so any number of
// writers may work on one recording, and a reader sees no reference before its target.
package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"

	lru "github.com/hashicorp/golang-lru/v2"

	"vaselka/internal/archive/objectstore"
	"vaselka/internal/media"
)

// cachedPageCount is enough for the index of 36 hours, which takes about 50 MB with five rungs.
const cachedPageCount = 512

// ErrNotFound is wrapped by the error for a recording, segment or object that does not exist.
var ErrNotFound = objectstore.ErrNotFound

// RecordingID names the recording of one broadcast. It has the channel's ID, so a later channel of the same name finds none of these.
type RecordingID struct {
	ChannelID   uint64
	BroadcastID media.TimelineID
}

// String returns both IDs in hexadecimal.
func (id RecordingID) String() string { return fmt.Sprintf("%016x/%v", id.ChannelID, id.BroadcastID) }

func (id RecordingID) getRootKey() string { return "v1/recordings/" + id.String() }

func (id RecordingID) getObjectPrefix() string { return "v1/objects/" + id.String() + "/" }

func (id RecordingID) getObjectKey(object ObjectID) string {
	return fmt.Sprintf("%s%016x", id.getObjectPrefix(), uint64(object))
}

// ObjectID names an immutable object of a recording. It is a hash of a media object's content, random for a page, and never 0.
type ObjectID uint64

func newObjectID() ObjectID { return ObjectID(rand.Uint64N(math.MaxUint64) + 1) }

// Archive is safe for concurrent use.
type Archive struct {
	store objectstore.Store
	pages *lru.Cache[string, *page]
	// clock is nil unless the archive is from WithClock.
	clock *writerClock
}

// IdentityKey is the object by which nodes tell their store from an empty or another one.
const IdentityKey = "v1/identity"

// OpenStore returns the store of an archive at a URL of objectstore.Open. registry is nil on a node that only reads.
func OpenStore(url string, registry objectstore.Registry) (*objectstore.SharedStore, error) {
	return objectstore.OpenShared(url, objectstore.SharedConfig{
		IdentityKey: IdentityKey, LegacyPrefix: channelPrefix, HistoryPrefix: historyPrefix, MountTablePath: "/etc/fstab", Registry: registry,
	})
}

// Open returns the archive in a store that a cluster has used.
func Open(url string) (*Archive, error) {
	store, err := OpenStore(url, nil)
	if err != nil {
		return nil, err
	}
	return New(store), nil
}

// New returns the archive in store.
func New(store objectstore.Store) *Archive {
	pages, _ := lru.New[string, *page](cachedPageCount) // It fails only for a size below 1.
	return &Archive{store: store, pages: pages}
}

// ReadRecording returns the current state of a recording, with one request unless its root is damaged.
func (a *Archive) ReadRecording(ctx context.Context, id RecordingID) (*Recording, error) {
	data, version, err := a.store.Get(ctx, id.getRootKey())
	if err != nil {
		return nil, err
	}
	recording := &Recording{ID: id, archive: a, version: version}
	if err := decodeObject(data, recording.visitFields); errors.Is(err, ErrDamaged) {
		if restored, copyErr := a.readRootCopy(ctx, id); restored != nil || copyErr != nil {
			return restored, copyErr
		}
		return nil, &DamagedRecordingError{id, err}
	} else if err != nil {
		return nil, fmt.Errorf("recording %v: %w", id, err)
	}
	return recording, nil
}

// CheckStore returns an error unless the store works and can hold recordings.
func (a *Archive) CheckStore(ctx context.Context) error {
	return objectstore.CheckCapabilities(ctx, a.store, "v1/probes/")
}

// OpenMedia streams size bytes of a media object. Consecutive segments of a rung are adjacent in their object,
// unless one has the bytes of a lower rung, whose extent it then shares.
func (a *Archive) OpenMedia(ctx context.Context, id RecordingID, object ObjectID, offset, size int) (io.ReadCloser, error) {
	return a.store.OpenRange(ctx, id.getObjectKey(object), int64(offset), int64(size))
}

// ReadMedia returns one rung of a segment, with one request, and verifies its checksum. After ErrNotFound, a newer state of the
// recording may have the rung in another object.
func (a *Archive) ReadMedia(ctx context.Context, id RecordingID, extent Extent) ([]byte, error) {
	if extent.Size == 0 {
		return nil, fmt.Errorf("recording %v has a gap there: %w", id, ErrNotFound)
	}
	body, err := a.OpenMedia(ctx, id, extent.Object, extent.Offset, extent.Size)
	if err != nil {
		return nil, err
	}
	data := make([]byte, extent.Size)
	_, err = io.ReadFull(body, data)
	if err = errors.Join(err, body.Close()); err != nil {
		return nil, fmt.Errorf("read %s: %w", id.getObjectKey(extent.Object), err)
	}
	if checksum := media.Checksum(data); checksum != extent.Checksum {
		return nil, fmt.Errorf("%s has checksum %08x at offset %d, expected %08x", id.getObjectKey(extent.Object), checksum, extent.Offset, extent.Checksum)
	}
	return data, nil
}

// readPage returns a page that its caller must not modify.
func (a *Archive) readPage(ctx context.Context, id RecordingID, object ObjectID) (*page, error) {
	key := id.getObjectKey(object)
	if cached, isCached := a.pages.Get(key); isCached {
		return cached, nil
	}
	data, _, err := a.store.Get(ctx, key)
	if err != nil {
		return nil, err
	}
	decoded := new(page)
	if err := decodeObject(data, decoded.visitFields); err != nil {
		return nil, fmt.Errorf("index page %s: %w", key, err)
	}
	a.pages.Add(key, decoded)
	return decoded, nil
}

func (a *Archive) writePage(ctx context.Context, id RecordingID, written *page) (ObjectID, error) {
	object := newObjectID()
	return object, a.store.Put(ctx, id.getObjectKey(object), encodeObject(written.visitFields))
}
