package storeaudit

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"

	"vaselka/internal/lab/check/history"
)

// This file reads the format that docs/internals/storage.md describes, with no code from the store.

const (
	fileHeader           = "VSLKLOG\x02"
	fileHeaderOfVersion1 = "VSLKLOG\x01"
	saltSize             = 4
	entryHeaderSize      = 16
	maxEntrySize         = 64 << 20
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// readChecksumSeed returns the initial value of the entry checksums in the file with the given base name.
func readChecksumSeed(file io.ReaderAt, name string) (seed uint32, hasHeader bool) {
	var header [len(fileHeader) + saltSize]byte
	_, err := file.ReadAt(header[:], 0)
	seed = crc32.Checksum(append([]byte(name), header[len(fileHeader):]...), castagnoliTable)
	return seed, err == nil && slices.Contains([]string{fileHeader, fileHeaderOfVersion1}, string(header[:len(fileHeader)]))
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
	parsed, isValid := parseDescriptor(descriptor)
	if !isValid {
		return nil, 0
	}
	if size = int64(entryHeaderSize + bodySize); parsed.Sequence%max(1, a.SequenceInterval) != 0 {
		return nil, size
	}
	if _, err := file.ReadAt(payload, offset+size-int64(len(payload))); err != nil || !parsed.matchPayload(payload) {
		return nil, 0
	}
	return &parsed.Copy, size
}

// matchPayload sets the checksums of the descriptor's copy, and reports whether payload has them.
func (d *descriptor) matchPayload(payload []byte) bool {
	if len(d.parts) > len(d.rungNames) {
		return false
	}
	d.Checksums = map[string]uint32{}
	for index, part := range d.parts {
		if part.size > uint64(len(payload)) || crc32.Checksum(payload[:part.size], castagnoliTable) != part.checksum {
			return false
		}
		if part.size > 0 {
			d.Checksums[d.rungNames[index]] = part.checksum
		}
		payload = payload[part.size:]
	}
	return true
}
