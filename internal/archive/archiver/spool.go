package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/archive/objectstore"
	"vaselka/internal/media/codec"
	"vaselka/internal/transport/wait"
)

const (
	spoolPrefix = "spool/"
	// minHeaderReserve is the least space beyond the limit for chunks without media. They take about 7 kB/s per channel.
	minHeaderReserve = 16 << 20
	// fileRetryInterval is the time between two attempts with a deferred file.
	fileRetryInterval = 30 * time.Second
)

var errSpoolFull = errors.New("the spool is full")

// spool keeps chunks on the local disk until the archive has them.
type spool struct {
	files           objectstore.Store
	measureLimit    func(spooledSize int64) int64
	measureFreeSize func() int64
	onCorruption    func(error)
	logger          *slog.Logger
	// evictChunk is nil, or deletes a chunk with media that another node has, and reports whether there was one.
	evictChunk func(context.Context) bool
	// mediaSize counts the chunks that have media, which getLimit bounds, and headerSize the others.
	mediaSize, headerSize atomic.Int64

	mutex sync.Mutex
	// deferredKeys name the files that have no entry, because they could not be read or used yet.
	deferredKeys []string
}

func (s *spool) getSize() int64 { return s.mediaSize.Load() + s.headerSize.Load() }

// reportRemainder is for a node's exit.
func (s *spool) reportRemainder() {
	s.logger.Error("the spool has media that may have no other copy: keep this node's data directory, and start the node again", "spool_bytes", s.getSize())
}

// getLimit follows the disk's free space.
func (s *spool) getLimit() int64 { return s.measureLimit(s.getSize()) }

// addSize changes the counter of the entry's kind by sign times its size, and returns that counter.
func (s *spool) addSize(entry *spoolEntry, sign int64) int64 {
	if entry.hasMedia {
		return s.mediaSize.Add(sign * int64(entry.size))
	}
	return s.headerSize.Add(sign * int64(entry.size))
}

// reserveSize adds the entry's size, and reports whether its counter is within its limit.
func (s *spool) reserveSize(ctx context.Context, entry *spoolEntry) (fits bool) {
	if entry.hasMedia {
		limit := s.getLimit()
		for size := s.addSize(entry, 1); size > limit; size = s.mediaSize.Load() {
			if s.evictChunk == nil || !s.evictChunk(ctx) {
				return false
			}
		}
		return true
	}
	return s.addSize(entry, 1) <= max((s.measureFreeSize()+s.headerSize.Load())/4, minHeaderReserve)
}

// spoolEntry describes a chunk's file, or a chunk that has none yet.
type spoolEntry struct {
	// unspooled is nil if the chunk has a file. Otherwise uploaded is closed once the archive has it.
	unspooled *chunk
	uploaded  chan struct{}
	key       string
	size      int
	hasMedia  bool
	// payloadSize is the part of size that is media.
	payloadSize int
	id          archive.RecordingID
	segments    []archive.Descriptor
	createdAt   time.Time
	// isCollected reports, at an archiver, that the chunk is from an origin's spool, so that the other archiver lacks it. At an origin,
	// it reports that the entry is in OriginSpool.collected.
	isCollected atomic.Bool
	// isDequeued reports that the chunk has left its uploader's queue, and isRejected that the cause was a failed read of its file.
	isDequeued, isRejected atomic.Bool
	// isRedundant reports that a second origin has synced a copy, in another zone if there is one. OriginSpool.mutex guards it.
	isRedundant bool
	// isRetained reports that a connected archiver has collected the chunk from this origin. OriginSpool.mutex guards it.
	isRetained bool
	// isRetainedAtExit is isRetained from before the exit closed the connections. An archiver that left earlier may have lost its disk.
	isRetainedAtExit bool
	// collectionIndex orders the entries of OriginSpool.collected. OriginSpool.mutex guards it.
	collectionIndex uint64
}

func newSpoolEntry(key string, headerSize, size int, described *chunk) *spoolEntry {
	entry := &spoolEntry{key: key, size: size, hasMedia: size > headerSize, payloadSize: size - headerSize, id: described.getID(), createdAt: time.Now()}
	for _, segment := range described.Segments {
		entry.segments = append(entry.segments, segment.Describe())
	}
	return entry
}

// describeChunk returns the entry of a chunk that has no file.
func describeChunk(described *chunk) *spoolEntry {
	return newSpoolEntry("", 0, described.measurePayloads(), described)
}

// hasEqualContent also compares the payloads' size, because each node of the fifth release selects the rungs by its own settings.
func (e *spoolEntry) hasEqualContent(other *spoolEntry) bool {
	return e.payloadSize == other.payloadSize && slices.Equal(e.segments, other.segments)
}

// writeChunk returns once the chunk is synced.
func (s *spool) writeChunk(ctx context.Context, written *chunk) (*spoolEntry, error) {
	content, size := written.encode()
	entry, err := newSpoolEntry(fmt.Sprintf("%s%016x", spoolPrefix, rand.Uint64()), size-written.measurePayloads(), size, written), errSpoolFull
	if !entry.hasMedia { // The cues and the usage are small, and must outlast a full disk.
		ctx = objectstore.WithReserve(ctx)
	}
	if s.reserveSize(ctx, entry) {
		err = s.files.Put(ctx, entry.key, content...)
	}
	if err != nil {
		s.addSize(entry, -1)
		return nil, err
	}
	return entry, nil
}

// writeChunkOrHeaders returns an error if the media was not written. The entry is then that of the headers alone, or nil.
func (s *spool) writeChunkOrHeaders(ctx context.Context, written *chunk) (*spoolEntry, error) {
	entry, err := s.writeChunk(ctx, written)
	if err != nil {
		entry, _ = s.writeChunk(ctx, written.withoutMedia()) // The first error names the cause.
	}
	return entry, err
}

// insertEntry keeps queue sorted by sequence number, and then by decreasing payloadSize: a recording keeps the first copy of a segment.
func insertEntry(queue []*spoolEntry, entry *spoolEntry) []*spoolEntry {
	index, _ := slices.BinarySearchFunc(queue, entry, func(a, b *spoolEntry) int {
		return cmp.Or(cmp.Compare(a.segments[0].Sequence, b.segments[0].Sequence), cmp.Compare(b.payloadSize, a.payloadSize))
	})
	return slices.Insert(queue, index, entry)
}

// readStart fills buffer from the start of a file.
func (s *spool) readStart(ctx context.Context, key string, buffer []byte) error {
	file, err := s.files.OpenRange(ctx, key, 0, int64(len(buffer)))
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err = io.ReadFull(file, buffer); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: %s has fewer than %d bytes", codec.ErrMalformed, key, len(buffer))
	}
	return err
}

// readChunk returns a chunk that aliases buffer, which has the entry's size.
func (s *spool) readChunk(ctx context.Context, entry *spoolEntry, buffer []byte) (*chunk, error) {
	if err := s.readStart(ctx, entry.key, buffer); err != nil {
		return nil, err
	}
	return decodeChunk(buffer)
}

func (s *spool) removeChunk(ctx context.Context, entry *spoolEntry) {
	s.addSize(entry, -1)
	s.deleteFile(ctx, entry.key)
}

func (s *spool) deleteFile(ctx context.Context, key string) {
	if err := s.files.Delete(ctx, key); err != nil && ctx.Err() == nil {
		s.logger.Warn("a file of the spool was not deleted", "error", err)
	}
}

// rejectEntry takes an entry that is in no queue, and the error of its read.
func (s *spool) rejectEntry(ctx context.Context, entry *spoolEntry, err error) {
	s.addSize(entry, -1)
	s.rejectFile(ctx, entry.key, err)
}

// rejectFile deletes a corrupt file. After any other error, the file stays for retryDeferredFiles.
func (s *spool) rejectFile(ctx context.Context, key string, err error) {
	if errors.Is(err, codec.ErrMalformed) || errors.Is(err, archive.ErrNotFound) {
		s.onCorruption(err)
		s.deleteFile(ctx, key)
	} else if ctx.Err() == nil {
		s.logger.Error("a file of the spool is skipped until it can be read", "key", key, "error", err)
		s.deferFile(key)
	}
}

// deferEntry leaves an entry that is in no queue to retryDeferredFiles.
func (s *spool) deferEntry(entry *spoolEntry) {
	s.addSize(entry, -1)
	s.deferFile(entry.key)
}

func (s *spool) deferFile(key string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deferredKeys = append(s.deferredKeys, key)
}

// retryDeferredFiles passes each deferred file that can be read to enqueue, until ctx ends.
func (s *spool) retryDeferredFiles(ctx context.Context, enqueue func(*spoolEntry)) {
	for wait.Sleep(ctx, fileRetryInterval) {
		s.mutex.Lock()
		keys := s.deferredKeys
		s.deferredKeys = nil
		s.mutex.Unlock()
		for _, entry := range s.loadFiles(ctx, keys) {
			enqueue(entry)
		}
	}
}

// loadEntries returns the chunks of an earlier process, and deletes its unfinished and corrupt files. A damaged spool costs only
// its own files, so no error keeps the node from starting.
func (s *spool) loadEntries(ctx context.Context) []*spoolEntry {
	var keys []string
	for file, err := range s.files.List(ctx, spoolPrefix, "") {
		if err != nil {
			s.logger.Error("some files of the spool are skipped until the next start", "error", err)
			continue
		}
		if strings.HasPrefix(path.Base(file.Key), objectstore.TemporaryPrefix) {
			s.deleteFile(ctx, file.Key)
		} else {
			keys = append(keys, file.Key)
		}
	}
	return s.loadFiles(ctx, keys)
}

func (s *spool) loadFiles(ctx context.Context, keys []string) (entries []*spoolEntry) {
	for _, key := range keys {
		if entry, err := s.loadEntry(ctx, key); err != nil {
			s.rejectFile(ctx, key, err)
		} else {
			s.addSize(entry, 1)
			entries = append(entries, entry)
		}
	}
	return entries
}

func (s *spool) loadEntry(ctx context.Context, key string) (*spoolEntry, error) {
	prefix := make([]byte, chunkPrefixSize)
	if err := s.readStart(ctx, key, prefix); err != nil {
		return nil, err
	}
	headerSize, fileSize, err := parseChunkPrefix(prefix)
	if err != nil {
		return nil, err
	}
	header := make([]byte, headerSize)
	if err := s.readStart(ctx, key, header); err != nil {
		return nil, err
	}
	described, _, err := decodeChunkHeader(header)
	if err != nil {
		return nil, err
	}
	return newSpoolEntry(key, headerSize, fileSize, described), nil
}
