package rtmp

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/bluenviron/gortmplib/pkg/rawmessage"
)

const (
	defaultChunkSize    = 128
	maxChunkStreamCount = 256
	// extendedTimestampMarker in a timestamp field means that 4 more bytes hold the value.
	extendedTimestampMarker = 0xffffff
	continuationChunkType   = 3
)

// chunkStream holds the fields that a chunk inherits from the previous one with its stream ID.
type chunkStream struct {
	messageType byte
	messageSize int
	// timestampField is the newest timestamp or delta that a header gave.
	timestampField uint32
	isExtended     bool
	timestamp      uint32
	// body is nil between messages.
	body []byte
	// startTime is when the first chunk of the newest message arrived.
	startTime time.Time
}

// chunkReader assembles the messages of a chunk stream (RTMP specification section 5.3).
type chunkReader struct {
	source    *bufio.Reader
	chunkSize int
	streams   map[int]*chunkStream
	// incompleteSize is the declared size of the messages that are partly received.
	incompleteSize    int
	maxIncompleteSize int
	// messageStartTime is the startTime of the message that was returned last.
	messageStartTime time.Time
	// err is the source's first error. Later reads return zeros.
	err error
}

func newChunkReader(source io.Reader, maxIncompleteSize int) *chunkReader {
	return &chunkReader{
		source: bufio.NewReader(source), chunkSize: defaultChunkSize, streams: map[int]*chunkStream{}, maxIncompleteSize: maxIncompleteSize,
	}
}

func (r *chunkReader) readMessage() (*rawmessage.Message, error) {
	for {
		stream, err := r.readHeader()
		if err != nil {
			return nil, err
		}
		if stream.body == nil {
			if r.incompleteSize += stream.messageSize; r.incompleteSize > r.maxIncompleteSize {
				return nil, fmt.Errorf("RTMP message of %d bytes exceeds the limit of %d bytes for incomplete messages",
					stream.messageSize, r.maxIncompleteSize)
			}
			stream.body, stream.startTime = make([]byte, 0, stream.messageSize), time.Now()
		}
		start := len(stream.body)
		stream.body = stream.body[:start+min(r.chunkSize, stream.messageSize-start)]
		if _, err := io.ReadFull(r.source, stream.body[start:]); errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, io.EOF // A host that quits does not finish its last message.
		} else if err != nil {
			return nil, err
		}
		if body := stream.body; len(body) == stream.messageSize {
			r.resetMessage(stream)
			r.messageStartTime = stream.startTime
			return &rawmessage.Message{Type: stream.messageType, Timestamp: time.Duration(stream.timestamp) * time.Millisecond, Body: body}, nil
		}
	}
}

func (r *chunkReader) readHeader() (*chunkStream, error) {
	first := r.readUint(1)
	chunkType, id := first>>6, first&0x3f
	switch id {
	case 0:
		id = 64 + r.readUint(1)
	case 1:
		id = 64 + r.readUint(1) + r.readUint(1)<<8
	}
	stream := r.streams[id]
	if stream == nil {
		if len(r.streams) == maxChunkStreamCount {
			return nil, fmt.Errorf("RTMP client uses more than %d chunk streams", maxChunkStreamCount)
		}
		stream = &chunkStream{}
		r.streams[id] = stream
	}
	if chunkType != continuationChunkType {
		r.resetMessage(stream)
		r.readMessageHeader(stream, chunkType)
	}
	if stream.body == nil {
		stream.timestamp += stream.timestampField
	}
	// The specification repeats an extended timestamp here, and librtmp and its descendants do not.
	if chunkType == continuationChunkType && stream.isExtended {
		if next, err := r.source.Peek(4); err == nil {
			if value := binary.BigEndian.Uint32(next); value == stream.timestampField || value == stream.timestamp {
				r.readUint(4)
			}
		}
	}
	return stream, r.err
}

func (r *chunkReader) readMessageHeader(stream *chunkStream, chunkType int) {
	stream.timestampField = uint32(r.readUint(3))
	if chunkType <= 1 {
		stream.messageSize, stream.messageType = r.readUint(3), byte(r.readUint(1))
	}
	if chunkType == 0 {
		r.readUint(4) // message stream ID
		stream.timestamp = 0
	}
	if stream.isExtended = stream.timestampField == extendedTimestampMarker; stream.isExtended {
		stream.timestampField = uint32(r.readUint(4))
	}
}

// readUint reads a big-endian integer of size bytes.
func (r *chunkReader) readUint(size int) (value int) {
	for ; size > 0 && r.err == nil; size-- {
		var digit byte
		digit, r.err = r.source.ReadByte()
		value = value<<8 | int(digit)
	}
	return value
}

// resetMessage ends the stream's current message, complete or not. stream may be nil.
func (r *chunkReader) resetMessage(stream *chunkStream) {
	if stream != nil {
		r.incompleteSize, stream.body = r.incompleteSize-cap(stream.body), nil
	}
}
