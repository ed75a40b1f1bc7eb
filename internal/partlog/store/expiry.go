package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/partlog"
)

const (
	// fileRetention runs from the time at which a file's last record is known to have left the playlists.
	fileRetention = partlog.RecordRetention
	// maxFileAge bounds the disk use. It counts only the time in which later files were written, so a stall of all channels
	// copies nothing. The records that may still be listed at that age are copied to the newest file.
	maxFileAge = time.Minute
)

// channelRetention is what one channel requires of a file.
type channelRetention struct {
	lastSequence uint64
	// neededUntil is 0 while lastSequence may be listed.
	neededUntil time.Duration
}

func (r channelRetention) mayBeListed() bool { return r.neededUntil == 0 }

func (f *logFile) mayBeListed() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(f.retentions)), channelRetention.mayBeListed)
}

func (f *logFile) isExpired(now time.Duration) bool {
	for _, retention := range f.retentions {
		if retention.mayBeListed() || now < retention.neededUntil {
			return false
		}
	}
	return true
}

// StartRetentions starts the retention of the records that have left their playlists. It does no I/O, and asks only about
// files that are as old as a playlist is long.
func (s *Store) StartRetentions(now time.Duration, mayBeListed func(channel string, sequence uint64) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.files {
		if now-file.createdAt < media.ListedDuration {
			continue
		}
		for _, channel := range slices.Sorted(maps.Keys(file.retentions)) {
			if retention := file.retentions[channel]; retention.mayBeListed() && !mayBeListed(channel, retention.lastSequence) {
				retention.neededUntil = now + fileRetention
				file.retentions[channel] = retention
			}
		}
	}
}

// DiscardUncommitted forgets the entries at or after the index that findEndIndex returns for their generation. It does no I/O.
// Each takeover of a channel that cannot commit stores the same records again, and no playlist ever displaces them.
func (s *Store) DiscardUncommitted(findEndIndex func(partlog.Key) (endIndex uint64, isClosed bool)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	type fileUse struct {
		file    *logFile
		channel string
	}
	endedUses := map[fileUse]bool{}
	for key := range s.locations {
		if endIndex, isClosed := findEndIndex(key); isClosed {
			s.forgetLocations(key, func(stored location) bool {
				if stored.index >= endIndex {
					endedUses[fileUse{stored.file, key.Channel}] = true
				}
				return stored.index >= endIndex
			})
		}
	}
	if len(endedUses) == 0 {
		return
	}
	for key, locations := range s.locations {
		for _, stored := range locations {
			delete(endedUses, fileUse{stored.file, key.Channel})
		}
	}
	for use := range endedUses {
		delete(use.file.retentions, use.channel)
	}
}

// RemoveExpiredFiles forgets the files whose retention has passed, and deletes those that will not be recycled.
func (s *Store) RemoveExpiredFiles(now time.Duration) error {
	errs := []error{s.compactOldestFile(now)}
	for _, file := range s.detachUnusedFiles(now) {
		errs = append(errs, s.removeFile(file))
	}
	return errors.Join(append(errs, s.updateReserve(now))...)
}

// compactOldestFile lets a file expire at maxFileAge, so that a stalled channel does not retain the other channels' records.
func (s *Store) compactOldestFile(now time.Duration) error {
	file, locations := s.selectLocationsToCompact(now)
	if s.isCompactionDue.Store(file != nil); file == nil || s.IsFull() {
		return nil
	}
	var errs []error
	for _, stored := range locations {
		record, err := stored.readRecord()
		if errs = append(errs, err); err != nil {
			continue // Another store supplies a corrupt record.
		}
		entry := partlog.Entry{Key: stored.key, CommittedCount: stored.committedCount, Record: record, IsCopy: stored.isCopy}
		if err := s.WriteBatch([]partlog.Entry{entry}, now); IsDiskFull(err) {
			return nil
		} else if err != nil {
			return err
		}
	}
	s.isCompactionDue.Store(false)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(file.retentions, func(_ string, retention channelRetention) bool { return retention.mayBeListed() })
	return errors.Join(errs...)
}

// selectLocationsToCompact returns the oldest file beyond maxFileAge that has records which may be listed, or nil, and those
// of them that no newer file has.
func (s *Store) selectLocationsToCompact(now time.Duration) (file *logFile, selected []location) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.files, func(file *logFile) bool {
		// The second condition gives a new process a few seconds to learn what is listed.
		return s.files[len(s.files)-1].number-file.number >= uint64(maxFileAge.Milliseconds()) && now-file.createdAt >= fileRetention && file.mayBeListed()
	})
	if index < 0 {
		return nil, nil
	}
	file = s.files[index]
	for key, locations := range s.locations {
		for _, stored := range locations {
			isNewerCopy := func(other location) bool {
				return other.index == stored.index && other.file.number > file.number
			}
			if stored.file == file && file.retentions[key.Channel].mayBeListed() && !slices.ContainsFunc(locations, isNewerCopy) {
				selected = append(selected, stored)
			}
		}
	}
	slices.SortFunc(selected, func(a, b location) int { return cmp.Compare(a.payloadOffset, b.payloadOffset) })
	return file, selected
}

func (s *Store) removeFile(file *logFile) error {
	return errors.Join(file.Close(), s.fileSystem.Remove(file.name))
}

// detachUnusedFiles turns expired files into spares, and returns the spares that are of no use. Overwriting a spare changes no
// file system metadata, so its sync needs no journal commit.
func (s *Store) detachUnusedFiles(now time.Duration) (unused []*logFile) {
	// The write lock keeps a write that hangs for longer than the retention from losing its file.
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	for _, file := range s.detachFiles(func(file *logFile) bool { return file.isExpired(now) }) {
		file.expiredAt = now
		s.spares = append(s.spares, file)
	}
	s.spares, unused = splitFiles(s.spares, func(file *logFile) bool {
		// A file that was less than half full is deleted, so that disk use follows a falling load.
		return file.allocatedSize == 0 || file.allocatedSize > 2*file.size || now-file.expiredAt >= 2*FileInterval
	})
	return unused
}

func (s *Store) detachFiles(isExpired func(*logFile) bool) (expired []*logFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files, expired = splitFiles(s.files, isExpired)
	if len(expired) == 0 {
		return nil
	}
	for key, locations := range s.locations {
		s.locations[key] = slices.DeleteFunc(locations, func(stored location) bool { return slices.Contains(expired, stored.file) })
		if len(s.locations[key]) == 0 {
			delete(s.locations, key)
		}
	}
	if slices.Contains(expired, s.active) {
		s.active = nil
	}
	return expired
}

// splitFiles removes the selected files from files, in place, and returns them separately.
func splitFiles(files []*logFile, isSelected func(*logFile) bool) (remaining, selected []*logFile) {
	for _, file := range files {
		if isSelected(file) {
			selected = append(selected, file)
		}
	}
	return slices.DeleteFunc(files, isSelected), selected
}
