package store

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
	"vaselka/internal/partlog"
)

// docs/internals/storage.md describes the format. Version 2 differs from 1 only in its record headers, which a reader of 1 would take for damage.
const (
	fileMagic     = "VSLKLOG"
	formatVersion = 2
	fileHeader    = fileMagic + string(rune(formatVersion))
	saltSize      = 4
	// prefixSize covers an entry's checksum, remaining entry count, descriptor size and payload size.
	prefixSize        = 16
	maxDescriptorSize = 4 << 20
	// usualHeadSize is read at once, so that most entries cost one disk read at start-up.
	usualHeadSize = 8 << 10
	// copyMarker follows the record header of an entry with IsCopy. Earlier releases write only zeros there, and skip it as padding.
	copyMarker = 1
)

// ErrUnknownVersion is returned by Open for files that a later release wrote.
var ErrUnknownVersion = errors.New("unknown file format version")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// encodeFileHeader returns a header with a new salt.
func encodeFileHeader() []byte {
	header := append([]byte(fileHeader), make([]byte, saltSize)...)
	_, _ = rand.Read(header[len(fileHeader):]) // It never fails.
	return header
}

// computeChecksumSeed returns the initial value of a file's entry checksums. A recycled file holds stale bytes: the
// name invalidates its old entries, and the salt those that an encoder has forged inside a payload.
func computeChecksumSeed(name string, header []byte) uint32 {
	return media.Checksum(append([]byte(name), header[len(fileHeader):]...))
}

// encodeEntryHead returns the bytes that precede the payload of the file's next entry. If remainingCount, the number of
// entries that follow in the batch, is 0, it pads the descriptor so that the entry ends at a multiple of blockSize.
func encodeEntryHead(file *logFile, entry partlog.Entry, remainingCount, blockSize int) (head, encodedHeader []byte) {
	encoder := codec.Encoder{Buffer: make([]byte, prefixSize, entry.Record.EstimateEncodedSize())}
	encoder.Text(entry.Key.Channel)
	encoder.Uint(entry.Key.Generation)
	encoder.Uint(entry.CommittedCount)
	headerOffset := len(encoder.Buffer)
	entry.Record.Encode(&encoder)
	head, payloadSize := encoder.Buffer, len(entry.Record.Payload)
	if entry.IsCopy {
		head = append(head, copyMarker)
	}
	if remainingCount == 0 {
		head = append(head, make([]byte, getPaddingSize(file.size+int64(len(head)+payloadSize), blockSize))...)
	}
	binary.LittleEndian.PutUint32(head[4:], uint32(remainingCount))
	binary.LittleEndian.PutUint32(head[8:], uint32(len(head)-prefixSize))
	binary.LittleEndian.PutUint32(head[12:], uint32(payloadSize))
	binary.LittleEndian.PutUint32(head, crc32.Update(file.checksumSeed, castagnoliTable, head[4:]))
	return head, encoder.Buffer[headerOffset:]
}

// scanFile returns the file's intact entries, and whether its last batch is incomplete. It reads payloads only after a hole and in the
// last batch: a batch is written after the previous one has been synced, so no earlier batch can be torn.
func scanFile(file *logFile, isSynced bool) (locations []location, isDamaged bool) {
	header := make([]byte, len(fileHeader)+saltSize)
	if _, err := file.ReadAt(header, 0); err != nil || string(header[:len(fileMagic)]) != fileMagic {
		return nil, file.size > 0 // A file without a header has no entries.
	}
	file.checksumSeed = computeChecksumSeed(file.name, header)
	lastBatchStart, isBatchComplete := 0, true
	for offset := int64(len(header)); offset < file.size; {
		found, endsBatch, isIntact := readEntryHead(file, offset)
		if !isIntact {
			break
		}
		if isBatchComplete {
			lastBatchStart = len(locations)
		}
		locations, isBatchComplete = append(locations, found), endsBatch
		offset = found.payloadOffset + int64(found.payloadSize)
	}
	// Intact entries show that the version byte itself is damaged: another version changes what the checksum covers.
	if version := header[len(fileMagic)]; version > formatVersion && len(locations) == 0 {
		file.unknownVersion = version
		return nil, true
	}
	if !isSynced { // A cache may return a batch that the disk has refused.
		locations = locations[:lastBatchStart]
	}
	holeOffset, err := file.FindFirstHole()
	if err != nil {
		holeOffset = file.size
	}
	var intact []location
	for index, found := range locations {
		mayBeFreed := holeOffset < min(found.payloadOffset+int64(found.payloadSize), file.size)
		if mayBeFreed || index >= lastBatchStart {
			if _, err := found.readRecord(); err != nil {
				isDamaged = isDamaged || !mayBeFreed
				continue
			}
		}
		intact = append(intact, found)
	}
	return intact, isDamaged || !isSynced || !isBatchComplete
}

// checkVersion returns an error if a later release has written the newest of files. The header has no checksum, so a version that
// the previous file does not share is taken for corruption.
func checkVersion(files []*logFile) error {
	written := slices.DeleteFunc(slices.Clone(files), func(file *logFile) bool { return file.size == 0 })
	if len(written) == 0 {
		return nil
	}
	newest, previous := written[len(written)-1], written[max(len(written)-2, 0)]
	if newest.unknownVersion == 0 || newest.unknownVersion != previous.unknownVersion {
		return nil
	}
	return fmt.Errorf("%w: %s has version %d, expected %d", ErrUnknownVersion, newest.name, newest.unknownVersion, formatVersion)
}

// readHeadBytes returns the prefix and the descriptor at offset, or nil unless their checksum matches.
func readHeadBytes(file *logFile, offset int64) []byte {
	head := make([]byte, min(usualHeadSize, file.size-offset))
	if _, err := file.ReadAt(head, offset); err != nil || len(head) < prefixSize {
		return nil
	}
	descriptorSize := binary.LittleEndian.Uint32(head[8:])
	if descriptorSize > maxDescriptorSize {
		return nil
	}
	if headSize := prefixSize + int(descriptorSize); headSize <= len(head) {
		head = head[:headSize]
	} else {
		head = make([]byte, headSize)
		if _, err := file.ReadAt(head, offset); err != nil {
			return nil
		}
	}
	if crc32.Update(file.checksumSeed, castagnoliTable, head[4:]) != binary.LittleEndian.Uint32(head) {
		return nil
	}
	return head
}

func readEntryHead(file *logFile, offset int64) (found location, endsBatch, isIntact bool) {
	head := readHeadBytes(file, offset)
	if head == nil {
		return location{}, false, false
	}
	decoder := codec.NewDecoder(head[prefixSize:])
	entry := partlog.Entry{Key: partlog.Key{Channel: decoder.Text(), Generation: decoder.Uint()}, CommittedCount: decoder.Uint()}
	descriptor := decoder.Rest()
	headerDecoder := codec.NewDecoder(descriptor)
	entry.Record = &media.Record{Header: media.DecodeHeader(headerDecoder)}
	entry.Key.Timeline = entry.Record.Timeline
	trailer := headerDecoder.Rest()
	entry.IsCopy = len(trailer) > 0 && trailer[0] == copyMarker
	found = newLocation(entry, descriptor[:len(descriptor)-len(trailer)], file, offset+int64(len(head)))
	isIntact = decoder.Err() == nil && headerDecoder.Err() == nil && found.payloadSize == int(binary.LittleEndian.Uint32(head[12:]))
	return found, binary.LittleEndian.Uint32(head[4:]) == 0, isIntact
}

func formatFileName(number uint64) string { return fmt.Sprintf("%016x.log", number) }

func parseFileName(name string) (number uint64, isLogFile bool) {
	_, err := fmt.Sscanf(name, "%016x.log", &number)
	return number, err == nil && number < math.MaxUint64 && formatFileName(number) == name
}
