package store

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"vaselka/internal/partlog"
)

// A full disk keeps every record for its retention. Only commits move a playlist on, so the store reserves space for gaps and
// ends, which have no payload. See journal/bugs/loss-11-full-disk-deletes-listed-records.md.

const (
	// channelReserveSize holds a channel's gaps until all of its media has expired: one batch of two blocks a second, for 48 s.
	channelReserveSize = 48 * 2 * directBlockSize
)

// byteRange is a part of a file.
type byteRange struct{ offset, size int64 }

// IsDiskFull reports whether a write has failed for lack of space.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// HasPayload reports whether a full disk refuses entry.
func HasPayload(entry partlog.Entry) bool { return len(entry.Record.Payload) > 0 }

// IsFull reports whether the store refuses payloads. It does no I/O.
func (s *Store) IsFull() bool { return s.refusedSize.Load() > 0 }

// writeWithinSpace appends a batch with payloads only beside the reserve, and one without in its place if necessary.
func (s *Store) writeWithinSpace(entries []partlog.Entry, now time.Duration) error {
	payloadSize := 0
	for _, entry := range entries {
		payloadSize += len(entry.Record.Payload)
		s.channelNames[entry.Key.Channel] = true
	}
	err := s.retryWhileFreeingSpace(now, func() error {
		if payloadSize > 0 {
			if err := s.restoreReserve(); err != nil {
				return fmt.Errorf("reserve space for %d channels: %w", len(s.channelNames), err)
			}
		}
		return s.appendBatch(entries, now)
	})
	if !IsDiskFull(err) {
		return err
	}
	s.refusedSize.Store(max(s.refusedSize.Load(), int64(payloadSize), 1))
	if payloadSize > 0 || s.fileSystem.ReserveSpace(0) != nil {
		return err
	}
	return s.appendBatch(entries, now)
}

// restoreReserve ends IsFull only if two more files fit, so that the channels do not resume for a single record.
func (s *Store) restoreReserve() error {
	reserveSize := int64(len(s.channelNames)) * channelReserveSize
	if fileSize := s.refusedSize.Load(); fileSize > 0 {
		for _, file := range s.files {
			fileSize = max(fileSize, file.size)
		}
		if err := s.fileSystem.ReserveSpace(reserveSize + 2*fileSize); err != nil {
			return err
		}
		if err := s.checkFileCreation(); err != nil {
			return err
		}
		s.refusedSize.Store(0)
	}
	return s.fileSystem.ReserveSpace(reserveSize)
}

// checkFileCreation returns an error if the disk has no inode for the next file.
func (s *Store) checkFileCreation() error {
	name := formatFileName(s.nextNumber)
	handle, err := s.fileSystem.Create(name)
	if err == nil {
		return s.removeFile(&logFile{File: handle, name: name})
	} else if IsDiskFull(err) {
		return err
	}
	return nil // The next write reports any other error.
}

// updateReserve forgets the channels that have no records, and checks whether a full disk has space again.
func (s *Store) updateReserve(now time.Duration) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.mutex.Lock()
	clear(s.channelNames)
	for key := range s.locations {
		s.channelNames[key.Channel] = true
	}
	s.mutex.Unlock()
	if !s.IsFull() {
		s.checkIdleSpace(now)
		return nil
	}
	if err := s.retryWhileFreeingSpace(now, s.restoreReserve); !IsDiskFull(err) {
		return err
	}
	return nil
}

// checkIdleSpace sets IsFull if a store without records has no room for a channel, so that none is sent to it. It requires writeMutex.
func (s *Store) checkIdleSpace(now time.Duration) {
	if len(s.channelNames) > 0 {
		return
	}
	err := s.retryWhileFreeingSpace(now, func() error {
		return errors.Join(s.fileSystem.ReserveSpace(channelReserveSize), s.fileSystem.ReserveSpace(0))
	})
	if IsDiskFull(err) { // The next write reports any other error.
		s.refusedSize.Store(channelReserveSize)
	}
}

// retryWhileFreeingSpace requires writeMutex.
func (s *Store) retryWhileFreeingSpace(now time.Duration, allocate func() error) error {
	for {
		if err := allocate(); !IsDiskFull(err) || !s.freeSpace(now) {
			return err
		}
	}
}

// freeSpace frees a spare, or else expired records, and reports whether there were any.
func (s *Store) freeSpace(now time.Duration) bool {
	if len(s.spares) > 0 {
		spare := s.spares[0]
		s.spares = s.spares[1:]
		return s.removeFile(spare) == nil
	}
	return s.freeOldestRecords(now)
}

// freeOldestRecords frees the expired and uncommitted records in the oldest file that has any. If that file has others, it
// gets holes, because a copy of those would need space.
func (s *Store) freeOldestRecords(now time.Duration) (isFound bool) {
	file, ranges, isEmpty := s.forgetOldestRecords(now)
	if isEmpty {
		s.detachFiles(func(other *logFile) bool { return other == file })
		return s.removeFile(file) == nil
	}
	for _, unused := range ranges {
		_ = file.PunchHole(unused.offset, unused.size) // After an error, the space is freed with the file.
	}
	return file != nil
}

func (s *Store) forgetOldestRecords(now time.Duration) (oldest *logFile, ranges []byteRange, isEmpty bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.files {
		channelCount := len(file.retentions)
		for channel, retention := range file.retentions {
			if !retention.mayBeListed() && now >= retention.neededUntil {
				delete(file.retentions, channel)
			}
		}
		if len(file.retentions) == 0 {
			return file, nil, true
		}
		if len(file.retentions) < channelCount {
			for key := range s.locations {
				if _, isRetained := file.retentions[key.Channel]; !isRetained {
					s.forgetLocations(key, func(stored location) bool { return stored.file == file })
				}
			}
		}
		if ranges, file.unusedRanges = file.unusedRanges, nil; len(ranges) > 0 {
			return file, ranges, false
		}
	}
	return nil, nil, false
}

// forgetLocations requires mutex.
func (s *Store) forgetLocations(key partlog.Key, isSelected func(location) bool) {
	s.locations[key] = slices.DeleteFunc(s.locations[key], func(stored location) bool {
		if !isSelected(stored) {
			return false
		}
		stored.file.unusedRanges = append(stored.file.unusedRanges, byteRange{stored.payloadOffset, int64(stored.payloadSize)})
		return true
	})
}
