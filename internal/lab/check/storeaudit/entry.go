package storeaudit

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"vaselka/internal/lab/check/history"
)

// This file reads the format that docs/storage.md describes, with no code from the store.

const (
	fileHeader      = "VSLKLOG\x01"
	saltSize        = 4
	entryHeaderSize = 16
	maxEntrySize    = 64 << 20
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// readChecksumSeed returns the initial value of the entry checksums in the file with the given base name.
func readChecksumSeed(file io.ReaderAt, name string) (seed uint32, hasHeader bool) {
	var header [len(fileHeader) + saltSize]byte
	_, err := file.ReadAt(header[:], 0)
	seed = crc32.Checksum(append([]byte(name), header[len(fileHeader):]...), castagnoliTable)
	return seed, err == nil && string(header[:len(fileHeader)]) == fileHeader
}

// readEntry reads the entry at offset. size is 0 unless the entry is complete and intact, and stored is nil if it is
// outside the sample.
func (a *Auditor) readEntry(file io.ReaderAt, offset int64, checksumSeed uint32) (stored *history.Copy, size int64) {
	var header [entryHeaderSize]byte
	if _, err := file.ReadAt(header[:], offset); err != nil {
		return nil, 0
	}
	descriptorSize := int(binary.LittleEndian.Uint32(header[8:]))
	bodySize := descriptorSize + int(binary.LittleEndian.Uint32(header[12:]))
	if descriptorSize == 0 || bodySize > maxEntrySize {
		return nil, 0
	}
	a.buffer = slices.Grow(a.buffer[:0], bodySize)[:bodySize]
	descriptor, payload := a.buffer[:descriptorSize], a.buffer[descriptorSize:]
	_, err := file.ReadAt(descriptor, offset+entryHeaderSize)
	checksum := crc32.Update(crc32.Update(checksumSeed, castagnoliTable, header[4:]), castagnoliTable, descriptor)
	if err != nil || checksum != binary.LittleEndian.Uint32(header[:]) {
		return nil, 0
	}
	fields := &fieldReader{remaining: descriptor}
	stored, size = parsePosition(fields), int64(entryHeaderSize+bodySize)
	if stored.Sequence%max(1, a.SequenceInterval) != 0 {
		return nil, size
	}
	if _, err := file.ReadAt(payload, offset+size-int64(len(payload))); err != nil || !parseChecksums(fields, payload, stored) {
		return nil, 0
	}
	return stored, size
}

// parsePosition reads the fields of a descriptor that identify its record.
func parsePosition(fields *fieldReader) *history.Copy {
	stored := &history.Copy{Channel: fields.readText(), Checksums: map[string]uint32{}}
	fields.skipNumbers(3) // generation, committed count, header version
	stored.Timeline = fmt.Sprintf("%016x", fields.readNumber())
	fields.skipNumbers(1) // log index
	stored.Sequence, stored.Part = fields.readNumber(), int(fields.readNumber())
	return stored
}

// parseChecksums reads the remaining fields into stored, and reports whether payload matches them.
func parseChecksums(fields *fieldReader, payload []byte, stored *history.Copy) bool {
	fields.skipNumbers(7) // kind, end of segment, target duration, media time, duration, date, discontinuity count

	var rungNames []string
	fields.readList(func() {
		rungNames = append(rungNames, fields.readText())
		fields.skipNumbers(3) // width, height, bitrate
		fields.readText()     // codecs
	})
	fields.skipNumbers(1)                         // init ID
	fields.readList(func() { fields.readText() }) // init sections
	fields.readList(fields.skipCue)
	fields.readText() // packager state

	fields.readList(func() {
		size, checksum := fields.readNumber(), uint32(fields.readNumber())
		fields.skipNumbers(1) // keyframe flag
		if len(rungNames) == 0 || size > uint64(len(payload)) || crc32.Checksum(payload[:size], castagnoliTable) != checksum {
			fields.hasFailed = true
			return
		}
		if size > 0 {
			stored.Checksums[rungNames[0]] = checksum
		}
		rungNames, payload = rungNames[1:], payload[size:]
	})
	return !fields.hasFailed
}

// fieldReader reads varints and length-prefixed strings, and returns zero values after a failure.
type fieldReader struct {
	remaining []byte
	hasFailed bool
}

func (r *fieldReader) readNumber() uint64 {
	value, size := binary.Uvarint(r.remaining)
	if size <= 0 {
		r.hasFailed = true
		return 0
	}
	r.remaining = r.remaining[size:]
	return value
}

func (r *fieldReader) skipNumbers(count int) {
	for range count {
		r.readNumber()
	}
}

func (r *fieldReader) readText() string {
	size := r.readNumber()
	if size > uint64(len(r.remaining)) {
		r.hasFailed = true
		return ""
	}
	text := string(r.remaining[:size])
	r.remaining = r.remaining[size:]
	return text
}

func (r *fieldReader) readList(readItem func()) {
	for count := r.readNumber(); count > 0 && !r.hasFailed; count-- {
		readItem()
	}
}

func (r *fieldReader) skipCue() {
	r.readText()
	r.skipNumbers(1)
	r.readList(func() { r.readText(); r.readText() })
}
