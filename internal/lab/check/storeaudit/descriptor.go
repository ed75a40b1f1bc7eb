package storeaudit

import (
	"encoding/binary"
	"fmt"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"

	"vaselka/internal/lab/check/history"
)

// descriptor holds the fields of an entry that identify its record and its bytes.
type descriptor struct {
	history.Copy
	rungNames []string
	parts     []rungPart
}

type rungPart struct {
	size     uint64
	checksum uint32
}

func parseDescriptor(data []byte) (parsed descriptor, isValid bool) {
	fields := &fieldReader{remaining: data}
	parsed.Channel = string(fields.readText())
	fields.skipNumbers(2) // generation, committed count
	if version := fields.readNumber(); version < 3 {
		parsed.readPositionalHeader(fields)
	} else {
		parsed.readNumberedHeader(fields)
	}
	return parsed, !fields.hasFailed
}

func (d *descriptor) readNumberedHeader(fields *fieldReader) {
	const timelineField, positionField, ladderField, partsField = 1, 3, 11, 12
	header := fields.readText()
	position := fields.findField(header, positionField).text
	d.Timeline = fmt.Sprintf("%016x", fields.findField(header, timelineField).value)
	d.Sequence, d.Part = fields.findField(position, 1).value, int(fields.findField(position, 2).value)
	for entry := range fields.listFields(header) {
		switch entry.number {
		case ladderField:
			d.rungNames = append(d.rungNames, string(fields.findField(entry.text, 1).text))
		case partsField:
			d.parts = append(d.parts, rungPart{size: fields.findField(entry.text, 1).value, checksum: uint32(fields.findField(entry.text, 2).value)})
		}
	}
}

// readPositionalHeader reads the files of earlier releases, which benchmarks and upgrade tests run.
func (d *descriptor) readPositionalHeader(fields *fieldReader) {
	d.Timeline = fmt.Sprintf("%016x", fields.readNumber())
	fields.skipNumbers(1) // log index
	d.Sequence, d.Part = fields.readNumber(), int(fields.readNumber())
	fields.skipNumbers(7) // kind, end of segment, target duration, media time, duration, date, discontinuity count
	fields.readList(func() {
		d.rungNames = append(d.rungNames, string(fields.readText()))
		fields.skipNumbers(3) // width, height, bitrate
		fields.readText()     // codecs
	})
	fields.skipNumbers(1)                         // init ID
	fields.readList(func() { fields.readText() }) // init sections
	fields.readList(fields.skipCue)
	fields.readText() // packager state
	fields.readList(func() {
		d.parts = append(d.parts, rungPart{size: fields.readNumber(), checksum: uint32(fields.readNumber())})
		fields.skipNumbers(1) // keyframe flag
	})
}

// field is one field of a message of Protocol Buffers. A varint sets value, and a length-prefixed string sets text.
type field struct {
	number protowire.Number
	value  uint64
	text   []byte
}

func (r *fieldReader) listFields(message []byte) iter.Seq[field] {
	return func(yield func(field) bool) {
		for len(message) > 0 {
			number, wireType, size := protowire.ConsumeField(message)
			if size < 0 {
				r.hasFailed = true
				return
			}
			entry, encoded := field{number: number}, fieldReader{remaining: message[:size]}
			if encoded.skipNumbers(1); wireType == protowire.VarintType {
				entry.value = encoded.readNumber()
			} else if wireType == protowire.BytesType {
				entry.text = encoded.readText()
			}
			if message = message[size:]; !yield(entry) {
				return
			}
		}
	}
}

// findField returns the last field with that number, as Protocol Buffers do, or the zero value. It reads all of message, so that a
// truncated one fails.
func (r *fieldReader) findField(message []byte, number protowire.Number) (found field) {
	for entry := range r.listFields(message) {
		if entry.number == number {
			found = entry
		}
	}
	return found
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

func (r *fieldReader) readText() []byte {
	size := r.readNumber()
	if size > uint64(len(r.remaining)) {
		r.hasFailed = true
		return nil
	}
	text := r.remaining[:size]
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
