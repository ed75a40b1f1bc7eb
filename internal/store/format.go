package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"vaselka/internal/codec"
	"vaselka/internal/media"
)

// docs/storage.md describes the format.
const (
	fileMagic     = "VSLKLOG"
	formatVersion = 1
	fileHeader    = fileMagic + string(rune(formatVersion))
	// prefixSize covers an entry's checksum, batch number, descriptor size and payload size.
	prefixSize        = 16
	maxDescriptorSize = 4 << 20
)

// ErrUnknownVersion is returned by Open for a file that a later release wrote.
var ErrUnknownVersion = errors.New("unknown file format version")

// encodeEntryHead returns the bytes that precede the entry's payload.
func encodeEntryHead(entry Entry, batchNumber uint32) []byte {
	encoder := codec.Encoder{Buffer: make([]byte, prefixSize, 512)}
	encoder.Text(entry.Key.Channel)
	encoder.Uint(entry.Key.Generation)
	encoder.Uint(entry.CommittedCount)
	entry.Record.Encode(&encoder)
	head := encoder.Buffer
	binary.LittleEndian.PutUint32(head[4:], batchNumber)
	binary.LittleEndian.PutUint32(head[8:], uint32(len(head)-prefixSize))
	binary.LittleEndian.PutUint32(head[12:], uint32(len(entry.Record.Payload)))
	binary.LittleEndian.PutUint32(head, media.Checksum(head[4:]))
	return head
}

// scanFile returns the file's intact entries, and whether it has damaged bytes too. It reads payloads only in the
// last batch: a batch is written after the previous one has been synced, so no earlier batch can be torn.
func scanFile(file *logFile, isSynced bool) (locations []location, isDamaged bool, err error) {
	header := make([]byte, len(fileHeader))
	if _, err := file.ReadAt(header, 0); err != nil || string(header[:len(fileMagic)]) != fileMagic {
		return nil, file.size > 0, nil //nolint:nilerr // A file without a header has no entries.
	}
	var lastBatchStart int
	var lastBatchNumber uint32
	offset := int64(len(fileHeader))
	for offset < file.size {
		found, batchNumber, isIntact := readEntryHead(file, offset)
		if !isIntact {
			break
		}
		if batchNumber != lastBatchNumber {
			lastBatchStart, lastBatchNumber = len(locations), batchNumber
		}
		locations = append(locations, found)
		offset = found.payloadOffset + int64(found.Record.PayloadSize())
	}
	// Intact entries show that the version byte itself is damaged: another version changes what the checksum covers.
	if version := header[len(fileMagic)]; version > formatVersion && len(locations) == 0 {
		return nil, false, fmt.Errorf("%w: %s has version %d, expected %d", ErrUnknownVersion, file.name, version, formatVersion)
	}
	if !isSynced && offset == file.size { // The page cache returns a batch that the disk has refused.
		return locations[:lastBatchStart], true, nil
	}
	for index := lastBatchStart; index < len(locations); index++ {
		if _, err := locations[index].readRecord(); err != nil {
			return locations[:index], true, nil //nolint:nilerr // The entries before a torn one are intact.
		}
	}
	return locations, offset != file.size, nil
}

func readEntryHead(file *logFile, offset int64) (found location, batchNumber uint32, isIntact bool) {
	var prefix [prefixSize]byte
	if _, err := file.ReadAt(prefix[:], offset); err != nil {
		return location{}, 0, false
	}
	descriptorSize := int64(binary.LittleEndian.Uint32(prefix[8:]))
	payloadSize := int64(binary.LittleEndian.Uint32(prefix[12:]))
	if descriptorSize > maxDescriptorSize || offset+prefixSize+descriptorSize+payloadSize > file.size {
		return location{}, 0, false
	}
	head := make([]byte, prefixSize+descriptorSize)
	if _, err := file.ReadAt(head, offset); err != nil || media.Checksum(head[4:]) != binary.LittleEndian.Uint32(head) {
		return location{}, 0, false
	}
	decoder := codec.NewDecoder(head[prefixSize:])
	found = location{file: file, payloadOffset: offset + int64(len(head))}
	found.Key = Key{Channel: decoder.Text(), Generation: decoder.Uint()}
	found.CommittedCount = decoder.Uint()
	found.Record = &media.Record{Header: media.DecodeHeader(decoder)}
	found.Key.Timeline = found.Record.Timeline
	isIntact = decoder.Err() == nil && int64(found.Record.PayloadSize()) == payloadSize
	return found, binary.LittleEndian.Uint32(prefix[4:]), isIntact
}

func formatFileName(number uint64) string { return fmt.Sprintf("%016x.log", number) }

func parseFileName(name string) (number uint64, isLogFile bool) {
	_, err := fmt.Sscanf(name, "%016x.log", &number)
	return number, err == nil && number < math.MaxUint64 && formatFileName(number) == name
}
