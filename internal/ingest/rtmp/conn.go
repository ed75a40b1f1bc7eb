// Package rtmp is the server side of an RTMP publish, as OBS and ffmpeg send it, with the multitrack video of
// Enhanced RTMP.
//
// gortmplib provides the handshake, the writer and AMF0. Its message layer is not used for reading, because it
// decodes AMF0 values of any depth, so that one host could overflow the stack of the whole process. Its chunk
// reader cannot follow librtmp once timestamps are extended, after 4.66 hours.
package rtmp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"sync"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"

	"vaselka/internal/media"
)

const (
	// serverChunkSize also sets that of ffmpeg, which adopts the server's.
	serverChunkSize = 64 << 10
	windowSize      = 2_500_000
	maxAMFSize      = 16 << 10
	// maxSetUpSize bounds what an unauthenticated client may send.
	maxSetUpSize = 64 << 10
	// maxIncompleteSize bounds the bytes of the messages that are partly received.
	maxIncompleteSize = media.MaxFrameSize + 1<<20

	commandChunkStreamID = 3
	statusChunkStreamID  = 5
	// publishStreamID is stream 1, in the byte order in which the library holds it.
	publishStreamID = 1 << 24
)

// Conn is a connection whose client has asked to publish.
type Conn struct {
	// Path is the application name and the stream name, without their queries, joined by "/".
	Path string
	// Query is their queries, joined by "&".
	Query string

	limiter *io.LimitedReader
	counter *bytecounter.Reader
	reader  *chunkReader
	demuxer demuxer
	// The client expects an acknowledgement whenever it has sent acknowledgementWindow bytes, unless that is 0.
	acknowledgementWindow uint64
	acknowledgedCount     uint64

	writeMutex sync.Mutex
	writer     *message.Writer
}

// Accept runs the handshake and answers commands, up to the request to publish. The caller then calls StartPublish
// or Refuse.
func Accept(stream io.ReadWriter) (*Conn, error) {
	limiter := &io.LimitedReader{R: stream, N: maxSetUpSize}
	counter := bytecounter.NewReadWriter(struct {
		io.Reader
		io.Writer
	}{limiter, stream})
	if _, _, err := handshake.DoServer(counter, false); err != nil {
		return nil, fmt.Errorf("RTMP handshake: %w", err)
	}
	c := &Conn{limiter: limiter, counter: counter.Reader, writer: message.NewWriter(counter, counter.Writer, false)}
	c.reader = newChunkReader(counter, maxSetUpSize)
	for {
		received, err := c.readMessage()
		if err != nil {
			return nil, err
		}
		if message.Type(received.Type) != message.TypeCommandAMF0 {
			continue
		}
		if isPublish, err := c.handleCommand(received.Body); err != nil {
			return nil, err
		} else if isPublish {
			return c, nil
		}
	}
}

// readMessage returns the next message, after it has applied a protocol control message.
func (c *Conn) readMessage() (*rawmessage.Message, error) {
	received, err := c.reader.readMessage()
	if err != nil {
		if c.limiter.N <= 0 {
			return nil, fmt.Errorf("RTMP input exceeds the limit of %d bytes before publishing", maxSetUpSize)
		}
		return nil, err
	}
	if count := c.counter.Count(); c.acknowledgementWindow > 0 && count-c.acknowledgedCount >= c.acknowledgementWindow {
		c.acknowledgedCount, err = count, c.writeMessages(&message.Acknowledge{Value: uint32(count)})
	}
	if len(received.Body) < 4 {
		return received, err
	}
	switch value := binary.BigEndian.Uint32(received.Body); message.Type(received.Type) {
	case message.TypeSetChunkSize:
		if value < 1 || value > math.MaxInt32 {
			return nil, fmt.Errorf("RTMP chunk size is %d, expected 1 to %d", value, math.MaxInt32)
		}
		c.reader.chunkSize = int(value)
	case message.TypeSetWindowAckSize:
		c.acknowledgementWindow = uint64(value)
	case message.TypeAbortMessage:
		c.reader.resetMessage(c.reader.streams[int(value)])
	}
	return received, err
}

func decodeValues(body []byte) (amf0.Data, error) {
	if len(body) > maxAMFSize {
		return nil, fmt.Errorf("AMF0 message has %d bytes, limit %d", len(body), maxAMFSize)
	}
	return amf0.Unmarshal(body)
}

// getValue returns the value at index, or the zero value if it is missing or of another type.
func getValue[T any](values amf0.Data, index int) (value T) {
	if index < len(values) {
		value, _ = values[index].(T)
	}
	return value
}

// getProperties returns the object or associative array at index.
func getProperties(values amf0.Data, index int) amf0.Object {
	return append(getValue[amf0.Object](values, index), getValue[amf0.ECMAArray](values, index)...)
}

// handleCommand ignores the commands that need no answer, such as releaseStream and FCPublish.
func (c *Conn) handleCommand(body []byte) (isPublish bool, _ error) {
	values, err := decodeValues(body)
	if err != nil {
		return false, fmt.Errorf("RTMP command: %w", err)
	}
	result := &message.CommandAMF0{
		ChunkStreamID: commandChunkStreamID,
		Name:          "_result",
		CommandID:     int(getValue[float64](values, 1)),
	}
	switch getValue[string](values, 0) {
	case "connect":
		c.Path, _ = getProperties(values, 2).GetString("app")
		result.Arguments = amf0.Data{
			amf0.Object{{Key: "fmsVer", Value: "FMS/3,0,1,123"}, {Key: "capabilities", Value: 31.0}},
			buildStatus("status", "NetConnection.Connect.Success", "connected"),
		}
		return false, c.writeMessages(&message.SetWindowAckSize{Value: windowSize},
			&message.SetPeerBandwidth{Value: windowSize, Type: 2}, &message.SetChunkSize{Value: serverChunkSize}, result)
	case "createStream":
		result.Arguments = amf0.Data{nil, 1.0}
		return false, c.writeMessages(result)
	case "play":
		err := errors.New("RTMP playback is not supported; this port only accepts encoders")
		c.Refuse(StatusFailed, err.Error())
		return false, err
	case "publish":
		application, applicationQuery, _ := strings.Cut(c.Path, "?")
		streamName, streamQuery, _ := strings.Cut(getValue[string](values, 3), "?")
		c.Path, c.Query = strings.TrimSuffix(application, "/")+"/"+streamName, strings.TrimSuffix(applicationQuery, "/")+"&"+streamQuery
		return true, nil
	}
	return false, nil
}

func (c *Conn) writeMessages(messages ...message.Message) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for _, outgoing := range messages {
		if err := c.writer.Write(outgoing); err != nil {
			return err
		}
	}
	return nil
}

// StartPublish tells the client to send its media.
func (c *Conn) StartPublish() error {
	c.limiter.N, c.reader.maxIncompleteSize = math.MaxInt64, maxIncompleteSize
	return c.writeStatus(publishStreamID, buildStatus("status", "NetStream.Publish.Start", "publishing"))
}

// Format returns the tracks that the client has configured so far, in that order. Of each rung it sets only the
// bitrate, if that is declared.
func (c *Conn) Format() media.Format { return c.demuxer.format() }

// ReadFrames returns the next frames, without durations. It returns io.EOF when the client has closed the connection.
func (c *Conn) ReadFrames() ([]media.Frame, error) {
	for {
		received, err := c.readMessage()
		if err != nil {
			return nil, err
		}
		if frames, err := c.demuxer.addMessage(received); len(frames) > 0 || err != nil {
			return frames, err
		}
	}
}

// ReadStartTime returns when the first byte arrived of the frames that ReadFrames returned last.
func (c *Conn) ReadStartTime() time.Time { return c.reader.messageStartTime }

// EncoderName returns the name that the client has declared in onMetaData, if any.
func (c *Conn) EncoderName() string { return c.demuxer.encoderName }
