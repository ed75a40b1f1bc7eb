// Package codec encodes and decodes the binary formats that nodes send and store.
//
// Fields has numbered fields, and is the choice for every new format. Encoder and Decoder have positional ones, for the
// public native protocol and for data that earlier releases have stored.
//
// Integers are varints, and strings and byte slices have a varint length prefix. A Decoder records its first
// failure and returns zero values from then on, so a caller reads every field and checks Err once.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed binary message")

// Encoder appends fields to Buffer.
type Encoder struct {
	Buffer []byte
}

// Uint appends an unsigned varint.
func (e *Encoder) Uint(value uint64) { e.Buffer = binary.AppendUvarint(e.Buffer, value) }

// Int appends a signed varint.
func (e *Encoder) Int(value int64) { e.Buffer = binary.AppendVarint(e.Buffer, value) }

// Count appends a non-negative int, such as the length of a list.
func (e *Encoder) Count(value int) { e.Uint(uint64(value)) }

// Bool appends one byte.
func (e *Encoder) Bool(value bool) {
	if value {
		e.Uint(1)
	} else {
		e.Uint(0)
	}
}

// Bytes appends a length-prefixed byte slice.
func (e *Encoder) Bytes(value []byte) {
	e.Count(len(value))
	e.Buffer = append(e.Buffer, value...)
}

// Text appends a length-prefixed string.
func (e *Encoder) Text(value string) {
	e.Count(len(value))
	e.Buffer = append(e.Buffer, value...)
}

// Decoder reads the fields that an Encoder wrote. Byte slices that it returns alias its input.
type Decoder struct {
	// data[offset:end] is unread. Advancing an integer needs no write barrier, as advancing a slice would.
	data        []byte
	offset, end int
	err         error
}

// NewDecoder returns a Decoder positioned at the start of data.
func NewDecoder(data []byte) *Decoder { return &Decoder{data: data, end: len(data)} }

// Err returns the first failure, or nil.
func (d *Decoder) Err() error { return d.err }

// Fail records a failure unless an earlier one exists, and discards the remaining input.
func (d *Decoder) Fail(format string, arguments ...any) {
	if d.err == nil {
		d.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
	}
	d.offset = d.end
}

// Uint reads an unsigned varint.
func (d *Decoder) Uint() uint64 {
	value, size := binary.Uvarint(d.peek())
	if size <= 0 {
		d.Fail("truncated or oversized integer")
		return 0
	}
	d.offset += size
	return value
}

// Int reads a signed varint.
func (d *Decoder) Int() int64 { return protowire.DecodeZigZag(d.Uint()) }

// peek returns the remaining input.
func (d *Decoder) peek() []byte { return d.data[d.offset:d.end] }

// Count reads a non-negative int and fails if it exceeds limit.
func (d *Decoder) Count(limit int) int {
	value := d.Uint()
	if value > uint64(limit) {
		d.Fail("count %d exceeds limit %d", value, limit)
		return 0
	}
	return int(value)
}

// Length reads the length of a list whose elements occupy at least one byte each. Bounding it by the remaining
// input keeps a malformed message from causing a large allocation.
func (d *Decoder) Length() int { return d.Count(d.end - d.offset) }

// Bool reads one byte.
func (d *Decoder) Bool() bool { return d.Count(1) == 1 }

// Raw reads size bytes that have no length prefix.
func (d *Decoder) Raw(size int) []byte {
	if size > d.end-d.offset {
		d.Fail("field of %d bytes exceeds the remaining %d bytes", size, d.end-d.offset)
		return nil
	}
	value := d.peek()[:size:size]
	d.offset += size
	return value
}

// Bytes reads a length-prefixed byte slice. An empty slice is returned as nil.
func (d *Decoder) Bytes() []byte {
	if size := d.Length(); size > 0 {
		return d.Raw(size)
	}
	return nil
}

// Text reads a length-prefixed string.
func (d *Decoder) Text() string { return string(d.Bytes()) }

// HasMore reports whether input remains, such as a trailing field that older encoders omit.
func (d *Decoder) HasMore() bool { return d.offset < d.end }

// Rest reads all remaining bytes.
func (d *Decoder) Rest() []byte { return d.Raw(d.end - d.offset) }

// EncodeList appends the length of items and then each item.
func EncodeList[T any](encoder *Encoder, items []T, encodeItem func(*Encoder, T)) {
	encoder.Count(len(items))
	for _, item := range items {
		encodeItem(encoder, item)
	}
}

// DecodeList reads a list that EncodeList wrote. An empty list is returned as nil.
func DecodeList[T any](decoder *Decoder, decodeItem func(*Decoder) T) []T {
	const maxPreallocatedCount = 16
	length := decoder.Length()
	if length == 0 {
		return nil
	}
	items := make([]T, 0, min(length, maxPreallocatedCount))
	for len(items) < length && decoder.err == nil {
		items = append(items, decodeItem(decoder))
	}
	return items
}
