package storeaudit

import (
	"encoding/binary"
	"fmt"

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
	parsed.Channel = fields.readText()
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
	header := fields.parseMessage(fields.readText())
	position := fields.parseMessage(header.getText(positionField))
	d.Timeline, d.Sequence, d.Part = fmt.Sprintf("%016x", header.numbers[timelineField]), position.numbers[1], int(position.numbers[2])
	for _, encoded := range header.texts[ladderField] {
		d.rungNames = append(d.rungNames, fields.parseMessage(encoded).getText(1))
	}
	for _, encoded := range header.texts[partsField] {
		part := fields.parseMessage(encoded)
		d.parts = append(d.parts, rungPart{size: part.numbers[1], checksum: uint32(part.numbers[2])})
	}
}

// readPositionalHeader reads the files of earlier releases, which benchmarks and upgrade tests run.
func (d *descriptor) readPositionalHeader(fields *fieldReader) {
	d.Timeline = fmt.Sprintf("%016x", fields.readNumber())
	fields.skipNumbers(1) // log index
	d.Sequence, d.Part = fields.readNumber(), int(fields.readNumber())
	fields.skipNumbers(7) // kind, end of segment, target duration, media time, duration, date, discontinuity count
	fields.readList(func() {
		d.rungNames = append(d.rungNames, fields.readText())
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

// message holds the fields of a message of Protocol Buffers, by number.
type message struct {
	numbers map[protowire.Number]uint64
	texts   map[protowire.Number][]string
}

func (m message) getText(number protowire.Number) string {
	if values := m.texts[number]; len(values) > 0 {
		return values[0]
	}
	return ""
}

func (r *fieldReader) parseMessage(encoded string) message {
	parsed := message{numbers: map[protowire.Number]uint64{}, texts: map[protowire.Number][]string{}}
	for data := []byte(encoded); len(data) > 0; {
		number, wireType, size := protowire.ConsumeField(data)
		if size < 0 {
			r.hasFailed = true
			break
		}
		value := &fieldReader{remaining: data[:size]}
		if value.skipNumbers(1); wireType == protowire.VarintType {
			parsed.numbers[number] = value.readNumber()
		} else if wireType == protowire.BytesType {
			parsed.texts[number] = append(parsed.texts[number], value.readText())
		}
		data = data[size:]
	}
	return parsed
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
