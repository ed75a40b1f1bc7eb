package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/archive/objectstore"
	"vaselka/internal/media/codec"
)

const (
	spoolPrefix = "spool/"
	// minHeaderReserve is the least space beyond the limit for chunks without media. They take about 7 kB/s per channel.
	minHeaderReserve = 16 << 20
)

var errSpoolFull = errors.New("the spool is full")

// spool keeps chunks on the local disk until the archive has them.
type spool struct {
	files objectstore.Store
	limit int64
	// mediaSize counts the chunks that have media, which limit bounds, and headerSize the others.
	mediaSize, headerSize atomic.Int64
}

func (s *spool) getSize() int64 { return s.mediaSize.Load() + s.headerSize.Load() }

// addSize changes the counter of the entry's kind by sign times its size, and reports whether that counter is within its limit.
func (s *spool) addSize(entry *spoolEntry, sign int64) (fits bool) {
	if entry.hasMedia {
		return s.mediaSize.Add(sign*int64(entry.size)) <= s.limit
	}
	return s.headerSize.Add(sign*int64(entry.size)) <= max(s.limit/16, minHeaderReserve)
}

// spoolEntry describes a chunk's file, or a chunk that has none yet.
type spoolEntry struct {
	// unspooled is nil if the chunk has a file. Otherwise uploaded is closed once the archive has it.
	unspooled *chunk
	uploaded  chan struct{}
	key       string
	size      int
	hasMedia  bool
	id        archive.RecordingID
	segments  []archive.Descriptor
	createdAt time.Time
}

func newSpoolEntry(key string, headerSize, size int, described *chunk) *spoolEntry {
	entry := &spoolEntry{key: key, size: size, hasMedia: size > headerSize, id: described.getID(), createdAt: time.Now()}
	for _, segment := range described.Segments {
		entry.segments = append(entry.segments, segment.Describe())
	}
	return entry
}

// writeChunk returns once the chunk is synced.
func (s *spool) writeChunk(ctx context.Context, written *chunk) (*spoolEntry, error) {
	content, size := written.encode()
	entry, err := newSpoolEntry(fmt.Sprintf("%s%016x", spoolPrefix, rand.Uint64()), size-written.measurePayloads(), size, written), errSpoolFull
	if s.addSize(entry, 1) {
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

// insertEntry keeps queue sorted by sequence number.
func insertEntry(queue []*spoolEntry, entry *spoolEntry) []*spoolEntry {
	index, _ := slices.BinarySearchFunc(queue, entry, func(a, b *spoolEntry) int { return cmp.Compare(a.segments[0].Sequence, b.segments[0].Sequence) })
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

func (s *spool) removeChunk(ctx context.Context, entry *spoolEntry) error {
	s.addSize(entry, -1)
	return s.files.Delete(ctx, entry.key)
}

// loadEntries returns the chunks of an earlier process, and deletes its unfinished and corrupt files.
func (s *spool) loadEntries(ctx context.Context, onCorruption func(error)) (entries []*spoolEntry, err error) {
	for file, err := range s.files.List(ctx, spoolPrefix, "") {
		if err != nil {
			return nil, err
		}
		if !strings.HasPrefix(path.Base(file.Key), objectstore.TemporaryPrefix) {
			entry, err := s.loadEntry(ctx, file.Key)
			if err == nil {
				s.addSize(entry, 1)
				entries = append(entries, entry)
				continue
			} else if !errors.Is(err, codec.ErrMalformed) {
				return nil, err
			}
			onCorruption(err)
		}
		if err := s.files.Delete(ctx, file.Key); err != nil {
			return nil, err
		}
	}
	return entries, nil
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
