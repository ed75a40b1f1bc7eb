// Package store keeps the records of all of a node's channels in sequentially written, checksummed files.
//
// It starts no goroutine and reads no clock. Times are durations on any one monotonic clock.
package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
	"vaselka/internal/partlog"
)

// FileInterval is how long one file receives writes.
const FileInterval = 2 * time.Second

// ErrNotFound is returned by ReadRecord for a record that was never stored here, or has expired.
var ErrNotFound = errors.New("record not found")

// location is an entry without its payload. Its header stays encoded, because the garbage collector would otherwise spend most of
// its time on the headers of all stored records.
type location struct {
	key                   partlog.Key
	committedCount, index uint64
	position              media.Position
	encodedHeader         []byte
	file                  *logFile
	payloadOffset         int64
	payloadSize           int
	isCopy                bool
}

func newLocation(entry partlog.Entry, encodedHeader []byte, file *logFile, payloadOffset int64) location {
	return location{
		key: entry.Key, committedCount: entry.CommittedCount, index: entry.Record.Index, position: entry.Record.Position,
		encodedHeader: bytes.Clone(encodedHeader), file: file, payloadOffset: payloadOffset, payloadSize: entry.Record.PayloadSize(),
		isCopy: entry.IsCopy,
	}
}

// decodeRecord returns the record without its payload.
func (l location) decodeRecord() *media.Record {
	return &media.Record{Header: media.DecodeHeader(codec.NewDecoder(l.encodedHeader))}
}

type logFile struct {
	File
	name         string
	number       uint64
	checksumSeed uint32
	// unknownVersion is 0 unless the header names a later format, and the file has no entry of this one.
	unknownVersion byte
	// size is the end of the last entry, or of the file if Open has recovered it.
	size int64
	// allocatedSize is the size on the disk. It is 0 for a file that must not be written again.
	allocatedSize int64
	createdAt     time.Duration
	// expiredAt is when the file became a spare.
	expiredAt  time.Duration
	retentions map[string]channelRetention
	// unusedRanges holds the payloads of forgotten entries that still occupy the disk.
	unusedRanges []byteRange
}

// Store is the set of files in one directory. It is safe for concurrent use.
type Store struct {
	fileSystem       FileSystem
	damagedFileCount int
	// refusedSize is the payload size of the largest batch that has not fitted, or 0 once the disk has space again.
	refusedSize atomic.Int64
	// isCompactionDue is set until the listed records of a file beyond maxFileAge have been copied.
	isCompactionDue atomic.Bool

	// writeMutex is held during a write and its sync. It is taken before mutex.
	writeMutex sync.Mutex
	active     *logFile
	// spares holds the expired files that startFile may recycle, oldest first.
	spares []*logFile
	// channelNames holds the channels for which space is reserved.
	channelNames map[string]bool
	// File numbers count the milliseconds in which the store has been writing, across restarts. The difference of two is
	// thus a lower bound on the older file's age that needs no wall clock. nextNumber is the count at numberedAt.
	nextNumber uint64
	numberedAt time.Duration

	mutex sync.Mutex
	// files is in order of number. A change needs both mutexes.
	files     []*logFile
	locations map[partlog.Key][]location
}

// Open indexes the existing files, skipping what is torn or corrupt. It never appends to them.
func Open(fileSystem FileSystem, now time.Duration) (*Store, error) {
	names, err := fileSystem.ListNames()
	if err != nil {
		return nil, fmt.Errorf("list record files: %w", err)
	}
	s := &Store{fileSystem: fileSystem, locations: map[partlog.Key][]location{}, channelNames: map[string]bool{}}
	for _, name := range slices.Backward(names) {
		number, isLogFile := parseFileName(name)
		if !isLogFile {
			continue
		}
		s.nextNumber = max(s.nextNumber, number+1)
		// Without this, a node that kept restarting would renew the retention of all of its files each time.
		if s.nextNumber-number > uint64((maxFileAge + fileRetention).Milliseconds()) {
			err = fileSystem.Remove(name)
		} else {
			err = s.recoverFile(name, number, now)
		}
		if err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	if err := checkVersion(s.files); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	for key := range s.locations {
		s.channelNames[key.Channel] = true
	}
	s.numberedAt = now
	return s, nil
}

func (s *Store) recoverFile(name string, number uint64, now time.Duration) error {
	handle, size, err := s.fileSystem.Open(name)
	if err != nil {
		return fmt.Errorf("open record file: %w", err)
	}
	// Its records precede everything that this process learns, so StartRetentions may ask about them at once.
	file := &logFile{File: handle, name: name, number: number, size: size, createdAt: now - media.ListedDuration}
	s.files, file.retentions = slices.Insert(s.files, 0, file), map[string]channelRetention{}
	// A killed process leaves its last batch unsynced, and a listed entry counts as a durable copy.
	locations, isDamaged := scanFile(file, file.Sync() == nil)
	if isDamaged {
		s.damagedFileCount++
	}
	s.addLocations(locations)
	return nil
}

// DamagedFileCount returns the number of files in which Open found torn or corrupt data.
func (s *Store) DamagedFileCount() int { return s.damagedFileCount }

// WriteBatch stores entries with one write and one sync. After an error none of them counts as stored, and the file
// receives no further write: the kernel drops the pages of a failed sync, so a second sync would succeed without them.
func (s *Store) WriteBatch(entries []partlog.Entry, now time.Duration) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.writeWithinSpace(entries, now)
}

func (s *Store) appendBatch(entries []partlog.Entry, now time.Duration) error {
	// Failed writes must not age the existing files, which Open would then delete.
	nextNumber := s.nextNumber
	if previous := s.active; previous == nil || now-previous.createdAt >= FileInterval {
		if err := s.startFile(now); err != nil {
			if s.nextNumber = nextNumber; previous == nil || !IsDiskFull(err) {
				return err
			}
			s.active = previous // The disk may lack only inodes. Media would make the file grow without bound.
			if slices.ContainsFunc(entries, HasPayload) {
				return err
			}
		}
	}
	file, syncedSize := s.active, s.active.size
	buffers, locations := s.encodeBatch(file, entries)
	err := file.WriteSlices(buffers, syncedSize)
	if err == nil {
		err = file.Sync()
	}
	if err != nil {
		s.active, file.allocatedSize, file.size = nil, 0, syncedSize
		// Without direct I/O the batch may stay in the page cache, where the next process would read it.
		err = errors.Join(fmt.Errorf("store %d records: %w", len(entries), err), file.Truncate(syncedSize))
		if syncedSize == 0 {
			if s.detachFiles(func(other *logFile) bool { return other == file }); s.removeFile(file) == nil {
				s.nextNumber = nextNumber
			}
		}
		return err
	}
	file.allocatedSize = max(file.allocatedSize, file.size)
	s.addLocations(locations)
	return nil
}

func (s *Store) startFile(now time.Duration) error {
	elapsed := max(now-s.numberedAt, 0).Truncate(time.Millisecond)
	number := s.nextNumber + uint64(min(elapsed, FileInterval).Milliseconds())
	if s.isCompactionDue.Load() { // Open would delete the file that awaits it, if its age grew further.
		number = s.nextNumber
	}
	name := formatFileName(number)
	s.active, s.nextNumber, s.numberedAt = nil, number+1, s.numberedAt+elapsed+time.Millisecond
	file, err := s.allocateFile(name)
	if err != nil {
		return fmt.Errorf("create record file: %w", err)
	}
	file.name, file.number, file.createdAt, file.retentions = name, number, now, map[string]channelRetention{}
	s.active = file
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files = append(s.files, s.active)
	return nil
}

// allocateFile recycles the oldest spare under name, or creates a file if there is none.
func (s *Store) allocateFile(name string) (*logFile, error) {
	if len(s.spares) == 0 {
		handle, err := s.fileSystem.Create(name)
		return &logFile{File: handle}, err
	}
	spare := s.spares[0]
	s.spares = slices.Delete(s.spares, 0, 1)
	if err := s.fileSystem.Rename(spare.name, name); err != nil {
		return nil, errors.Join(err, s.removeFile(spare))
	}
	return &logFile{File: spare.File, allocatedSize: spare.allocatedSize}, nil
}

// encodeBatch returns the slices to write and the entries' locations, and advances the file's size.
func (s *Store) encodeBatch(file *logFile, entries []partlog.Entry) (buffers [][]byte, locations []location) {
	buffers, locations = make([][]byte, 0, 2*len(entries)+1), make([]location, len(entries))
	if file.size == 0 {
		header := encodeFileHeader()
		buffers = append(buffers, header)
		file.size, file.checksumSeed = int64(len(header)), computeChecksumSeed(file.name, header)
	}
	for index, entry := range entries {
		head, encodedHeader := encodeEntryHead(file, entry, len(entries)-1-index, s.fileSystem.BlockSize())
		payload := entry.Record.Payload
		buffers = append(buffers, head, payload)
		locations[index] = newLocation(entry, encodedHeader, file, file.size+int64(len(head)))
		file.size += int64(len(head) + len(payload))
	}
	return buffers, locations
}

func (s *Store) addLocations(locations []location) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, added := range locations {
		s.locations[added.key] = append(s.locations[added.key], added)
		retentions := added.file.retentions
		retentions[added.key.Channel] = channelRetention{lastSequence: max(retentions[added.key.Channel].lastSequence, added.position.Sequence)}
	}
}

// ListKeys returns the generations that have entries, in any order.
func (s *Store) ListKeys() []partlog.Key {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.locations))
}

// ListPositions is ListEntries without the cost of decoding.
func (s *Store) ListPositions(key partlog.Key) []partlog.EntryPosition {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	positions := make([]partlog.EntryPosition, len(s.locations[key]))
	for index := range positions {
		stored := &s.locations[key][index]
		positions[index] = partlog.EntryPosition{Index: stored.index, Position: stored.position}
	}
	return positions
}

// ListEntries returns a generation's entries in any order, without payloads, and one that is being compacted twice. It does no I/O.
func (s *Store) ListEntries(key partlog.Key) []partlog.Entry {
	s.mutex.Lock()
	locations := slices.Clone(s.locations[key])
	s.mutex.Unlock()
	entries := make([]partlog.Entry, len(locations))
	for index, stored := range locations {
		entries[index] = partlog.Entry{Key: key, CommittedCount: stored.committedCount, Record: stored.decodeRecord(), IsCopy: stored.isCopy}
	}
	return entries
}

// ReadRecord reads one record and verifies its checksums.
func (s *Store) ReadRecord(key partlog.Key, index uint64) (*media.Record, error) {
	s.mutex.Lock()
	var found location
	for _, stored := range s.locations[key] {
		if stored.index == index {
			found = stored
		}
	}
	s.mutex.Unlock()
	if found.file == nil {
		return nil, fmt.Errorf("%w: channel %q, generation %d, index %d", ErrNotFound, key.Channel, key.Generation, index)
	}
	return found.readRecord()
}

func (l location) readRecord() (*media.Record, error) {
	record := l.decodeRecord()
	if size := record.PayloadSize(); size > 0 {
		record.Payload = make([]byte, size)
		if _, err := l.file.ReadAt(record.Payload, l.payloadOffset); err != nil {
			return nil, fmt.Errorf("read %s at offset %d: %w", l.file.name, l.payloadOffset, err)
		}
	}
	if err := record.VerifyPayload(); err != nil {
		return nil, fmt.Errorf("%s is corrupt at offset %d: %w", l.file.name, l.payloadOffset, err)
	}
	return record, nil
}

// Close closes the files. No other call may be in progress or follow.
func (s *Store) Close() error {
	var errs []error
	for _, file := range slices.Concat(s.files, s.spares) {
		errs = append(errs, file.Close())
	}
	return errors.Join(errs...)
}
