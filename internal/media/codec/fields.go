package codec

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// Fields encodes or decodes one message in the wire format of Protocol Buffers. A message is defined once, by a function that
// passes each field's number and address to Fields in ascending order of number. The same function then writes and reads it.
//
// A zero value is not written, and a decoder skips the numbers that it does not know. Adding a field with a new number therefore
// needs no new version, provided that its zero value means what the message meant without it. A number is never reused.
// Unlike a general decoder of Protocol Buffers, this one requires the input's numbers to ascend too.
type Fields struct {
	isDecoding bool
	// lastNumber is that of the current message's previous field.
	lastNumber int
	output     []byte
	input      Decoder
}

// Marshal appends to buffer the size of the message that visit defines, and then the message. A payload may follow it.
func Marshal(buffer []byte, visit func(*Fields)) []byte {
	f := &Fields{output: buffer}
	f.writeMessage(visit)
	return f.output
}

// Unmarshal decodes the result of Marshal into zero values, and returns the data that follows it.
func Unmarshal(data []byte, visit func(*Fields)) (payload []byte, err error) {
	f := &Fields{isDecoding: true, input: Decoder{data: data, end: len(data)}}
	f.readMessage(visit)
	return f.input.Rest(), f.input.err
}

// Message is Unmarshal at the decoder's position.
func (d *Decoder) Message(visit func(*Fields)) {
	if d.err == nil {
		var remaining []byte
		remaining, d.err = Unmarshal(d.peek(), visit)
		d.offset = d.end - len(remaining)
	}
}

// IsDecoding reports whether the fields are being read. While they are written, nothing may be stored to them: other goroutines may share them.
func (f *Fields) IsDecoding() bool { return f.isDecoding }

// Fail records a failure of decoding.
func (f *Fields) Fail(format string, arguments ...any) { f.input.Fail(format, arguments...) }

// Message visits a nested message, which is omitted if all of its fields are.
func (f *Fields) Message(number int, visit func(*Fields)) {
	if f.isDecoding {
		if f.seek(number, protowire.BytesType) {
			f.readMessage(visit)
		}
		return
	}
	f.checkOrder(number)
	start := len(f.output)
	f.writeTag(number, protowire.BytesType)
	if f.writeMessage(visit) == 0 {
		f.output = f.output[:start]
	}
}

// Optional visits a nested message whose absence is nil.
func Optional[T any](f *Fields, number int, pointer **T, visit func(*T, *Fields)) {
	visitValue := func(f *Fields) { visit(*pointer, f) }
	if f.isDecoding {
		if f.seek(number, protowire.BytesType) {
			*pointer = new(T)
			f.readMessage(visitValue)
		}
	} else if f.checkOrder(number); *pointer != nil {
		f.writeTag(number, protowire.BytesType)
		f.writeMessage(visitValue)
	}
}

// List visits a repeated message.
func List[S ~[]T, T any](f *Fields, number int, items *S, visit func(*T, *Fields)) {
	for index := range startList(f, number, items) {
		visitItem := func(f *Fields) { visit(&(*items)[index], f) }
		if !f.isDecoding {
			f.writeTag(number, protowire.BytesType)
			f.writeMessage(visitItem)
		} else if f.seek(number, protowire.BytesType) {
			f.readMessage(visitItem)
		}
	}
}

// PointerList is List for elements that are pointers, and never nil.
func PointerList[T any](f *Fields, number int, items *[]*T, visit func(*T, *Fields)) {
	List(f, number, items, func(item **T, f *Fields) {
		if f.isDecoding {
			*item = new(T)
		}
		visit(*item, f)
	})
}

// Unknown visits the fields after the last known one, so that a message that is decoded and encoded again keeps them.
func (f *Fields) Unknown(encoded *[]byte) {
	if !f.isDecoding {
		f.output = append(f.output, *encoded...)
	} else if f.input.HasMore() {
		*encoded = slices.Clone(f.input.peek())
	}
}

// maxListLength is far above the longest list of any message. An empty element has two bytes, and a much larger decoded value.
const maxListLength = 1 << 18

// startList returns the number of elements of a repeated field that has sizes. If it is decoding, it allocates them.
func startList[S ~[]T, T any](f *Fields, number int, items *S) (length int) {
	if !f.isDecoding {
		f.checkOrder(number)
		return len(*items)
	}
	if !f.skipTo(number) {
		return 0
	}
	for scanner, tag := f.input, protowire.EncodeTag(protowire.Number(number), protowire.BytesType); scanner.HasMore() && scanner.Uint() == tag; length++ {
		scanner.Bytes()
	}
	if length == 0 || length > maxListLength {
		f.Fail("field %d has %d elements with a size, expected 1 to %d", number, length, maxListLength)
		return 0
	}
	*items = make(S, length)
	return length
}

// checkOrder catches two fields with one number, the first time that their message is written.
func (f *Fields) checkOrder(number int) {
	if number <= f.lastNumber {
		panic("codec: field numbers must ascend")
	}
	f.lastNumber = number
}

func (f *Fields) writeTag(number int, wireType protowire.Type) {
	f.writeVarint(protowire.EncodeTag(protowire.Number(number), wireType))
}

// writeVarint appends in place. Assigning the result of binary.AppendUvarint would cost a write barrier.
func (f *Fields) writeVarint(value uint64) {
	for ; value >= 0x80; value >>= 7 {
		f.output = append(f.output, byte(value)|0x80)
	}
	f.output = append(f.output, byte(value))
}

// writeMessage reserves one byte for the size, and moves a message that needs more.
func (f *Fields) writeMessage(visit func(*Fields)) (size int) {
	outerNumber, start := f.lastNumber, len(f.output)+1
	f.output = append(f.output, 0)
	f.lastNumber = 0
	visit(f)
	f.lastNumber, size = outerNumber, len(f.output)-start
	if extraSize := (bits.Len(uint(size)) - 1) / 7; extraSize > 0 {
		f.output = append(f.output, make([]byte, extraSize)...)
		copy(f.output[start+extraSize:], f.output[start:])
	}
	binary.PutUvarint(f.output[start-1:], uint64(size))
	return size
}

func (f *Fields) readMessage(visit func(*Fields)) {
	size := f.input.Length()
	outerEnd, outerNumber := f.input.end, f.lastNumber
	f.input.end, f.lastNumber = min(f.input.offset+size, outerEnd), 0
	if f.input.end-f.input.offset < size {
		f.Fail("message of %d bytes exceeds the remaining %d bytes", size, outerEnd-f.input.offset)
	}
	visit(f)
	if f.input.HasMore() {
		f.skipTo(int(protowire.MaxValidNumber) + 1)
	}
	if f.input.HasMore() {
		f.Fail("a field number exceeds %d", protowire.MaxValidNumber)
	}
	if f.input.err == nil {
		f.input.end, f.lastNumber = outerEnd, outerNumber
	}
}

// seek consumes the tag of the field with the given number, and reports whether the input has that field.
func (f *Fields) seek(number int, wireType protowire.Type) bool {
	tag := protowire.EncodeTag(protowire.Number(number), wireType)
	if !f.input.HasMore() {
		return false
	}
	if tag < 0x80 && uint64(f.input.data[f.input.offset]) == tag {
		f.input.offset, f.lastNumber = f.input.offset+1, number
		return true
	}
	if !f.skipTo(number) {
		return false
	}
	if actual := f.input.Uint(); actual != tag {
		f.Fail("field %d has wire type %d, expected %d", number, actual&7, wireType)
		return false
	}
	return true
}

// skipTo skips the unknown fields below number, and reports whether that field is next.
func (f *Fields) skipTo(number int) (isNext bool) {
	for f.input.HasMore() {
		tag, _ := binary.Uvarint(f.input.peek())
		if next := tag >> 3; next >= uint64(number) {
			f.lastNumber = number
			return next == uint64(number)
		} else if next <= uint64(f.lastNumber) {
			f.Fail("field %d follows field %d, expected ascending numbers", next, f.lastNumber)
		} else if _, _, size := protowire.ConsumeField(f.input.peek()); size < 0 {
			f.Fail("field %d: %v", next, protowire.ParseError(size))
		} else {
			f.input.offset += size
		}
	}
	return false
}
