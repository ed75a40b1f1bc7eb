package fmp4

import (
	"encoding/binary"
	"fmt"
	"iter"
)

// boxHeader is the start of every box.
type boxHeader [boxHeaderSize]byte

func (h boxHeader) size() int       { return int(binary.BigEndian.Uint32(h[:])) }
func (h boxHeader) boxType() string { return string(h[4:]) }

// parser reads the fields and child boxes of one box's body. The parsers of a tree of boxes share their first
// failure and return zero values after it, so a caller reads every field and checks the error once.
type parser struct {
	boxType   string
	remaining []byte
	err       *error
}

func newParser(boxType string, body []byte) *parser {
	return &parser{boxType: boxType, remaining: body, err: new(error)}
}

func (p *parser) fail(format string, arguments ...any) {
	if *p.err == nil {
		*p.err = fmt.Errorf("%q box: %s", p.boxType, fmt.Sprintf(format, arguments...))
	}
	p.remaining = nil
}

func (p *parser) readBytes(size int) []byte {
	if size < 0 || size > len(p.remaining) {
		p.fail("field of %d bytes exceeds the remaining %d bytes", size, len(p.remaining))
		return nil
	}
	field := p.remaining[:size:size]
	p.remaining = p.remaining[size:]
	return field
}

// readUint reads a big-endian integer of size bytes.
func (p *parser) readUint(size int) uint64 {
	var padded [8]byte
	copy(padded[8-size:], p.readBytes(size))
	return binary.BigEndian.Uint64(padded[:])
}

// readVersion reads the first field of a full box. timeSize is the size of the fields whose size the version sets.
func (p *parser) readVersion() (timeSize int, flags uint64) {
	timeSize = 4
	if p.readUint(1) == 1 {
		timeSize = 8
	}
	return timeSize, p.readUint(3)
}

// readOptional reads a 4-byte field if flags has flag, and returns defaultValue otherwise.
func (p *parser) readOptional(flags, flag, defaultValue uint64) uint64 {
	if flags&flag == 0 {
		return defaultValue
	}
	return p.readUint(4)
}

// listChildren iterates over the remaining bytes as boxes, without consuming them.
func (p *parser) listChildren() iter.Seq[*parser] {
	return func(yield func(*parser) bool) {
		// Some sample entries end with four zero bytes, which are not a box.
		for cursor := *p; len(cursor.remaining) >= boxHeaderSize; {
			header := boxHeader(cursor.readBytes(boxHeaderSize))
			body := cursor.readBytes(header.size() - boxHeaderSize)
			if *p.err != nil || !yield(&parser{boxType: header.boxType(), remaining: body, err: p.err}) {
				return
			}
		}
	}
}

// findChild returns the first descendant on a path of box types, or nil.
func (p *parser) findChild(path ...string) *parser {
	if len(path) == 0 {
		return p
	}
	for child := range p.listChildren() {
		if child.boxType == path[0] {
			return child.findChild(path[1:]...)
		}
	}
	return nil
}

// requireChild is findChild for a mandatory box. If that is missing, it fails and returns an empty parser.
func (p *parser) requireChild(path ...string) *parser {
	if child := p.findChild(path...); child != nil {
		return child
	}
	p.fail("required box %q is missing", path)
	return p
}
