package codec

import (
	"bytes"
	"encoding/binary"
	"math"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

type unsigned interface {
	~uint8 | ~uint32 | ~uint64
}

// visitVarint writes value if isSet, or else reads the field. isRead reports that the result must be stored.
func (f *Fields) visitVarint(number int, value uint64, isSet bool) (_ uint64, isRead bool) {
	if f.isDecoding {
		if f.seek(number, protowire.VarintType) {
			return f.input.Uint(), true
		}
	} else if f.checkOrder(number); isSet {
		f.writeTag(number, protowire.VarintType)
		f.writeVarint(value)
	}
	return 0, false
}

// Uint visits an unsigned integer.
func Uint[T unsigned](f *Fields, number int, value *T) { Bounded(f, number, value, ^T(0)) }

// Bounded visits an integer from 0 to limit, such as a count or an enumeration.
func Bounded[T unsigned | ~int](f *Fields, number int, value *T, limit T) {
	if decoded, isRead := f.visitVarint(number, uint64(*value), *value != 0); isRead {
		if decoded > uint64(limit) {
			f.Fail("field %d is %d, limit %d", number, decoded, uint64(limit))
			return
		}
		*value = T(decoded)
	}
}

// Int visits a signed integer, such as a time.Duration, as sint64.
func Int[T ~int | ~int64](f *Fields, number int, value *T) {
	if decoded, isRead := f.visitVarint(number, protowire.EncodeZigZag(int64(*value)), *value != 0); isRead {
		*value = T(protowire.DecodeZigZag(decoded))
	}
}

// Duration visits a duration as a sint64 number of units.
func (f *Fields) Duration(number int, value *time.Duration, unit time.Duration) {
	count := int64(*value / unit)
	if Int(f, number, &count); f.isDecoding {
		*value = time.Duration(min(max(count, -math.MaxInt64/int64(unit)), math.MaxInt64/int64(unit))) * unit
	}
}

// Date visits a time as a sint64 number of microseconds since 1970. A decoded time is in UTC.
func (f *Fields) Date(number int, value *time.Time) {
	if decoded, isRead := f.visitVarint(number, protowire.EncodeZigZag(value.UnixMicro()), !value.IsZero()); isRead {
		*value = time.UnixMicro(protowire.DecodeZigZag(decoded)).UTC()
	}
}

// Bool visits a boolean.
func (f *Fields) Bool(number int, value *bool) {
	if decoded, isRead := f.visitVarint(number, 1, *value); isRead {
		*value = decoded != 0
	}
}

// Float visits a double.
func (f *Fields) Float(number int, value *float64) {
	if f.isDecoding {
		if f.seek(number, protowire.Fixed64Type) {
			if encoded := f.input.Raw(8); encoded != nil {
				*value = math.Float64frombits(binary.LittleEndian.Uint64(encoded))
			}
		}
	} else if f.checkOrder(number); *value != 0 {
		f.writeTag(number, protowire.Fixed64Type)
		f.output = binary.LittleEndian.AppendUint64(f.output, math.Float64bits(*value))
	}
}

// Text visits a string.
func Text[T ~string](f *Fields, number int, value *T) {
	if f.isDecoding {
		if f.seek(number, protowire.BytesType) {
			*value = T(f.input.Text())
		}
	} else if f.checkOrder(number); *value != "" {
		writeSized(f, number, *value)
	}
}

// Bytes visits a byte slice. A decoded one does not alias the input.
func (f *Fields) Bytes(number int, value *[]byte) {
	if f.isDecoding {
		if f.seek(number, protowire.BytesType) {
			*value = bytes.Clone(f.input.Bytes())
		}
	} else if f.checkOrder(number); len(*value) > 0 {
		writeSized(f, number, *value)
	}
}

// TextList visits repeated strings.
func (f *Fields) TextList(number int, items *[]string) {
	visitSizedList(f, number, items, (*Decoder).Text)
}

// BytesList visits repeated byte slices.
func (f *Fields) BytesList(number int, items *[][]byte) {
	visitSizedList(f, number, items, func(input *Decoder) []byte { return bytes.Clone(input.Bytes()) })
}

// UintList visits packed unsigned integers.
func (f *Fields) UintList(number int, items *[]uint64) {
	f.Message(number, func(f *Fields) {
		for f.input.HasMore() {
			*items = append(*items, f.input.Uint())
		}
		for index := 0; !f.isDecoding && index < len(*items); index++ {
			f.writeVarint((*items)[index])
		}
	})
}

func visitSizedList[T ~string | ~[]byte](f *Fields, number int, items *[]T, read func(*Decoder) T) {
	for index := range startList(f, number, items) {
		if !f.isDecoding {
			writeSized(f, number, (*items)[index])
		} else if f.seek(number, protowire.BytesType) {
			(*items)[index] = read(&f.input)
		}
	}
}

func writeSized[T ~string | ~[]byte](f *Fields, number int, value T) {
	f.writeTag(number, protowire.BytesType)
	f.writeVarint(uint64(len(value)))
	f.output = append(f.output, value...)
}
