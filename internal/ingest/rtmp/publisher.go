package rtmp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
	"regexp"
	"slices"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"

	"vaselka/internal/media"
)

const (
	// publisherChunkSize is that of OBS, which every platform accepts.
	publisherChunkSize = 4096
	// The chunk streams of a Publisher's media, which has a writer of its own.
	audioChunkStreamID, videoChunkStreamID, dataChunkStreamID = 6, 7, 8
	// These start an FLV tag of H.264 or AAC.
	flvKeyframe, flvInterframe, flvAAC = 0x17, 0x27, 0xaf
	flvConfiguration, flvFrame         = 0, 1
)

// statusCodePattern selects what an error may quote of a server's status. Its description can have the stream key.
var statusCodePattern = regexp.MustCompile(`^Net(Connection|Stream)(\.[A-Z][A-Za-z]{1,20}){1,2}$`)

// Publisher is the client side of an RTMP publish. It distrusts the server as a Conn distrusts its client. No error has the stream's name.
type Publisher struct {
	conn        *Conn
	mediaWriter *rawmessage.Writer
	streamID    uint32
	streamName  string
}

// Publish runs the handshake, and returns once the server has accepted the stream. The caller must then call ReadUntilFailure.
func Publish(stream io.ReadWriter, applicationURL, application, streamName string) (*Publisher, error) {
	limiter := &io.LimitedReader{R: stream, N: maxSetUpSize}
	counter := bytecounter.NewReadWriter(struct {
		io.Reader
		io.Writer
	}{limiter, stream})
	if _, _, err := handshake.DoClient(counter, false, false); err != nil {
		return nil, fmt.Errorf("RTMP handshake: %w", err)
	}
	p := &Publisher{streamName: streamName, mediaWriter: rawmessage.NewWriter(counter, counter.Writer, false), conn: &Conn{
		limiter: limiter, counter: counter.Reader, reader: newChunkReader(counter, maxSetUpSize), writer: message.NewWriter(counter, counter.Writer, false),
	}}
	p.mediaWriter.SetChunkSize(publisherChunkSize)
	const connectID, createID = 1, 4
	properties := amf0.Object{
		{Key: "app", Value: application}, {Key: "type", Value: "nonprivate"}, {Key: "flashVer", Value: "FMLE/3.0 (compatible; Vaselka)"}, {Key: "tcUrl", Value: applicationURL},
	}
	if _, err := p.call(connectID, &message.SetChunkSize{Value: publisherChunkSize}, buildCommand("connect", connectID, properties)); err != nil {
		return nil, err
	}
	result, err := p.call(createID, buildCommand("releaseStream", 2, nil, streamName), buildCommand("FCPublish", 3, nil, streamName), buildCommand("createStream", createID, nil))
	if err != nil {
		return nil, err
	}
	p.streamID = bits.ReverseBytes32(uint32(getValue[float64](result, 3))) // The library writes this field in the wrong byte order.
	request := buildCommand("publish", 5, nil, streamName, "live")
	request.ChunkStreamID, request.MessageStreamID = statusChunkStreamID, p.streamID
	for err = p.conn.writeMessages(request); err == nil; {
		var values amf0.Data
		if values, err = p.readCommand(); getValue[string](values, 0) == "onStatus" && err == nil && getStatus(values, "code") == "NetStream.Publish.Start" {
			limiter.N = math.MaxInt64
			return p, nil
		}
	}
	return nil, err
}

func buildCommand(name string, id int, arguments ...any) *message.CommandAMF0 {
	return &message.CommandAMF0{ChunkStreamID: commandChunkStreamID, Name: name, CommandID: id, Arguments: arguments}
}

func getStatus(values amf0.Data, key string) string {
	value, _ := getProperties(values, 3).GetString(key)
	return value
}

func describeRefusal(values amf0.Data) error {
	if code := getStatus(values, "code"); statusCodePattern.MatchString(code) {
		return fmt.Errorf("the RTMP server answered %s", code)
	}
	return errors.New("the RTMP server answered with an error")
}

// call returns the result of the command that has the given ID.
func (p *Publisher) call(id float64, messages ...message.Message) (values amf0.Data, err error) {
	for err = p.conn.writeMessages(messages...); err == nil; {
		values, err = p.readCommand()
		// Servers refuse releaseStream and FCPublish without any consequence.
		if name := getValue[string](values, 0); name == "_error" && getValue[float64](values, 1) == id {
			return nil, describeRefusal(values)
		} else if name == "_result" && getValue[float64](values, 1) == id {
			break
		}
	}
	return values, err
}

// readCommand answers pings, and returns an error for a status that is one.
func (p *Publisher) readCommand() (amf0.Data, error) {
	for {
		received, err := p.conn.readMessage()
		if errors.Is(err, io.EOF) {
			return nil, errors.New("the RTMP server closed the connection")
		} else if err != nil {
			return nil, err
		}
		switch body := received.Body; message.Type(received.Type) {
		case message.TypeUserControl:
			if len(body) == 6 && message.UserControlType(binary.BigEndian.Uint16(body)) == message.UserControlTypePingRequest {
				err = p.conn.writeMessages(&message.UserControlPingResponse{ServerTime: binary.BigEndian.Uint32(body[2:])})
			}
		case message.TypeCommandAMF0:
			values, _ := decodeValues(body) // A command that the library cannot decode is none that a publisher needs.
			if getValue[string](values, 0) == "onStatus" && getStatus(values, "level") == "error" {
				return nil, describeRefusal(values)
			}
			return values, nil
		}
		if err != nil {
			return nil, err
		}
	}
}

// ReadUntilFailure answers the server until it ends the stream or the connection fails. It may run during the other calls.
func (p *Publisher) ReadUntilFailure() error {
	for {
		if _, err := p.readCommand(); err != nil {
			return err
		}
	}
}

func (p *Publisher) writeTag(chunkStreamID byte, messageType message.Type, decodeTime int64, body ...[]byte) error {
	p.conn.writeMutex.Lock()
	defer p.conn.writeMutex.Unlock()
	return p.mediaWriter.Write(&rawmessage.Message{
		ChunkStreamID: chunkStreamID, Timestamp: media.TicksToDuration(decodeTime), Type: uint8(messageType), MessageStreamID: p.streamID, Body: slices.Concat(body...),
	})
}

// WriteMetadata describes the stream, before its first format. audioSampleRate is 0 for a stream without audio.
func (p *Publisher) WriteMetadata(rung media.Rung, audioSampleRate int) error {
	properties := amf0.ECMAArray{
		{Key: "width", Value: float64(rung.Width)}, {Key: "height", Value: float64(rung.Height)},
		{Key: "videocodecid", Value: float64(flvKeyframe & 0xf)}, {Key: "videodatarate", Value: float64(rung.Bitrate / 1000)}, {Key: "encoder", Value: "Vaselka Live"},
	}
	if rung.FrameRate > 0 {
		properties = append(properties, amf0.ObjectEntry{Key: "framerate", Value: rung.FrameRate})
	}
	if audioSampleRate > 0 {
		properties = append(properties, amf0.ObjectEntry{Key: "audiocodecid", Value: float64(flvAAC >> 4)}, amf0.ObjectEntry{Key: "audiosamplerate", Value: float64(audioSampleRate)})
	}
	body, err := amf0.Data{"@setDataFrame", "onMetaData", properties}.Marshal()
	if err != nil {
		return err
	}
	return p.writeTag(dataChunkStreamID, message.TypeDataAMF0, 0, body)
}

// WriteVideoFormat sends the parameter sets of the pictures from decodeTime on. sps has at least 4 bytes.
func (p *Publisher) WriteVideoFormat(decodeTime int64, sps, pps []byte) error {
	const version, fourByteLengths, oneSPS, onePPS = 1, 0xff, 0xe1, 1
	return p.writeTag(videoChunkStreamID, message.TypeVideo, decodeTime,
		[]byte{flvKeyframe, flvConfiguration, 0, 0, 0, version, sps[1], sps[2], sps[3], fourByteLengths, oneSPS, byte(len(sps) >> 8), byte(len(sps))}, sps,
		[]byte{onePPS, byte(len(pps) >> 8), byte(len(pps))}, pps)
}

// WriteAudioFormat sends the AudioSpecificConfig of the frames from decodeTime on.
func (p *Publisher) WriteAudioFormat(decodeTime int64, config []byte) error {
	return p.writeTag(audioChunkStreamID, message.TypeAudio, decodeTime, []byte{flvAAC, flvConfiguration}, config)
}

// WriteFrame takes frames in the order of their decode times, which start at 0.
func (p *Publisher) WriteFrame(frame media.Frame) error {
	if frame.Track == media.AudioTrack {
		return p.writeTag(audioChunkStreamID, message.TypeAudio, frame.DecodeTime, []byte{flvAAC, flvFrame}, frame.Data)
	}
	frameType := byte(flvInterframe)
	if frame.IsKeyframe {
		frameType = flvKeyframe
	}
	offset := media.TicksToDuration(frame.DecodeTime+int64(frame.CompositionOffset))/time.Millisecond - media.TicksToDuration(frame.DecodeTime)/time.Millisecond
	return p.writeTag(videoChunkStreamID, message.TypeVideo, frame.DecodeTime, []byte{frameType, flvFrame, byte(offset >> 16), byte(offset >> 8), byte(offset)}, frame.Data)
}

// Unpublish tells the server that the stream has ended.
func (p *Publisher) Unpublish() error {
	return p.conn.writeMessages(buildCommand("FCUnpublish", 6, nil, p.streamName), buildCommand("deleteStream", 7, nil, float64(bits.ReverseBytes32(p.streamID))))
}
