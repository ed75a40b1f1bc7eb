package rtmp

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"
	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

const (
	keyframeData = "\x00\x00\x00\x02\x06\x01\x00\x00\x00\x02\x65\x88"
	deltaData    = "\x00\x00\x00\x02\x41\x9a"
	// avcRecord holds a 4-byte SPS and a 1-byte PPS.
	avcRecord = "\x01\x64\x00\x1f\xff\xe1\x00\x04\x67\x64\x00\x1f\x01\x00\x01\x68"
)

// clientHandshake is C0, C1 and C2 of a client that does not sign them.
var clientHandshake = append([]byte{3}, make([]byte, 2*1536)...)

func buildMessage(messageType message.Type, milliseconds int, body string) *rawmessage.Message {
	return &rawmessage.Message{
		ChunkStreamID: 4, Type: uint8(messageType), Timestamp: time.Duration(milliseconds) * time.Millisecond, Body: []byte(body),
	}
}

func buildAMFMessage(t testing.TB, messageType message.Type, values ...any) *rawmessage.Message {
	body, err := amf0.Data(values).Marshal()
	require.NoError(t, err)
	return buildMessage(messageType, 0, string(body))
}

// encodeSession returns the chunks of the commands that OBS sends, followed by messages.
func encodeSession(t testing.TB, messages ...*rawmessage.Message) []byte {
	var stream bytes.Buffer
	counter := bytecounter.NewWriter(&stream)
	writer := rawmessage.NewWriter(counter, counter, false)
	for _, outgoing := range append([]*rawmessage.Message{
		buildAMFMessage(t, message.TypeCommandAMF0, "connect", 1.0, amf0.Object{{Key: "app", Value: "shop/"}}),
		buildAMFMessage(t, message.TypeCommandAMF0, "releaseStream", 2.0, nil, "key"),
		buildAMFMessage(t, message.TypeCommandAMF0, "FCPublish", 3.0, nil, "key"),
		buildAMFMessage(t, message.TypeCommandAMF0, "createStream", 4.0, nil),
		buildAMFMessage(t, message.TypeCommandAMF0, "publish", 5.0, nil, "key?clientConfigId=a/b", "live"),
	}, messages...) {
		require.NoError(t, writer.Write(outgoing))
	}
	return stream.Bytes()
}

func acceptChunks(chunks []byte) (*Conn, error) {
	conn, err := Accept(struct {
		io.Reader
		io.Writer
	}{bytes.NewReader(slices.Concat(clientHandshake, chunks)), io.Discard})
	if err != nil {
		return nil, err
	}
	return conn, conn.StartPublish()
}

func readUntilError(conn *Conn) (all []media.Frame, _ error) {
	for {
		frames, err := conn.ReadFrames()
		if err != nil {
			return all, err
		}
		all = append(all, frames...)
	}
}

func startSession(t *testing.T, messages ...*rawmessage.Message) *Conn {
	conn, err := acceptChunks(encodeSession(t, messages...))
	require.NoError(t, err)
	return conn
}

func listLegacyMessages(t testing.TB) []*rawmessage.Message {
	return []*rawmessage.Message{
		buildAMFMessage(t, message.TypeDataAMF0, "@setDataFrame", "onMetaData", amf0.ECMAArray{{Key: "videodatarate", Value: 2500.0}}),
		buildMessage(message.TypeVideo, 0, "\x17\x00\x00\x00\x00"+avcRecord),
		buildMessage(message.TypeAudio, 0, "\xaf\x00\x12\x10"),
		buildMessage(message.TypeVideo, 0, "\x17\x01\x00\x00\x42"+keyframeData),
		buildMessage(message.TypeAudio, 0, "\xaf\x01a"),
		buildMessage(message.TypeAudio, 23, "\xaf\x01b"),
		buildMessage(message.TypeVideo, 33, "\x17\x01\xff\xff\xff"+deltaData),
		buildMessage(message.TypeVideo, 67, "\x27\x01\x00\x00\x00"+deltaData),
	}
}

func TestLegacyTags(t *testing.T) {
	conn := startSession(t, listLegacyMessages(t)...)
	require.Equal(t, "shop/key", conn.Path)
	frames, err := readUntilError(conn)
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, media.Format{
		Video:       []media.VideoTrack{{Rung: media.Rung{Bitrate: 2_500_000}, SPS: []byte("\x67\x64\x00\x1f"), PPS: []byte("\x68")}},
		AudioConfig: []byte{0x12, 0x10},
	}, conn.Format())
	require.Equal(t, []media.Frame{
		{CompositionOffset: 66 * 90, IsKeyframe: true, Data: []byte(keyframeData)},
		{Track: media.AudioTrack, IsKeyframe: true, Data: []byte("a")},
		{Track: media.AudioTrack, DecodeTime: 23 * 90, IsKeyframe: true, Data: []byte("b")},
		{DecodeTime: 33 * 90, CompositionOffset: -90, IsKeyframe: true, Data: []byte(deltaData)},
		{DecodeTime: 67 * 90, Data: []byte(deltaData)},
	}, frames)
}

func listMultitrackMessages() []*rawmessage.Message {
	return []*rawmessage.Message{
		buildMessage(message.TypeVideo, 0, "\x90avc1"+avcRecord),
		buildMessage(message.TypeVideo, 0, "\x96\x00avc1\x05"+avcRecord),
		buildMessage(message.TypeVideo, 0, "\x93avc1"+keyframeData),
		buildMessage(message.TypeVideo, 0, "\x96\x01avc1\x05\x00\x00\x28"+keyframeData),
		buildMessage(message.TypeVideo, 40, "\xa3avc1"+deltaData),
		buildMessage(message.TypeVideo, 40, "\xa6\x03avc1\x05"+deltaData),
	}
}

func TestOtherFramingsGiveTheSameFrames(t *testing.T) {
	expected, _ := readUntilError(startSession(t, listMultitrackMessages()...))
	prefixSize := func(data string) string { return "\x00\x00" + string(byte(len(data))) + data }
	var aggregate string
	for _, inner := range listMultitrackMessages() {
		aggregate += string([]byte{inner.Type, 0, 0, byte(len(inner.Body)), 0, 7, byte(inner.Timestamp.Milliseconds()), 0, 0, 0, 0}) + string(inner.Body) + "size"
	}
	for name, messages := range map[string][]*rawmessage.Message{
		"aggregate": {buildMessage(typeAggregate, 0, aggregate)},
		"many tracks, many codecs and a modifier": {
			buildMessage(message.TypeVideo, 0, "\x96\x10avc1\x00"+prefixSize(avcRecord)+"\x05"+prefixSize(avcRecord)),
			buildMessage(message.TypeVideo, 0, "\x96\x21avc1\x00"+prefixSize("\x00\x00\x00"+keyframeData)+"avc1\x05"+prefixSize("\x00\x00\x28"+keyframeData)),
			buildMessage(message.TypeVideo, 40, "\xa7\x02\x00\x01\xf4\x06\x13avc1\x00"+prefixSize(deltaData)+"\x05"+prefixSize(deltaData)),
		},
	} {
		frames, err := readUntilError(startSession(t, messages...))
		require.ErrorIs(t, err, io.EOF, name)
		require.Equal(t, expected, frames, name)
	}
}

func TestMultitrackVideo(t *testing.T) {
	conn := startSession(t, listMultitrackMessages()...)
	frames, err := readUntilError(conn)
	require.ErrorIs(t, err, io.EOF)
	require.Len(t, conn.Format().Video, 2)
	require.Equal(t, []media.Frame{
		{Track: 0, IsKeyframe: true, Data: []byte(keyframeData)},
		{Track: 1, CompositionOffset: 3600, IsKeyframe: true, Data: []byte(keyframeData)},
		{Track: 0, DecodeTime: 3600, Data: []byte(deltaData)},
		{Track: 1, DecodeTime: 3600, Data: []byte(deltaData)},
	}, frames)
}

func TestHarmlessIrregularitiesDoNotEndTheStream(t *testing.T) {
	for name, irregular := range map[string]*rawmessage.Message{
		"video before its sequence header": buildMessage(message.TypeVideo, 0, "\x17\x01\x00\x00\x00"+keyframeData),
		"audio before its sequence header": buildMessage(message.TypeAudio, 0, "\xaf\x01a"),
		"empty sequence header":            buildMessage(message.TypeVideo, 0, "\x17\x00\x00\x00\x00"),
		"truncated tag":                    buildMessage(message.TypeVideo, 0, "\x17\x01\x00"),
		"end of sequence":                  buildMessage(message.TypeVideo, 0, "\x17\x02\x00\x00\x00"),
	} {
		frames, err := readUntilError(startSession(t, append([]*rawmessage.Message{irregular}, listLegacyMessages(t)...)...))
		require.ErrorIs(t, err, io.EOF, name)
		require.GreaterOrEqual(t, len(frames), 5, name)
	}
}

func TestShortLengthPrefixesAndFurtherParameterSetsAreConverted(t *testing.T) {
	const record = "\x01\x64\x00\x1f\xfd\xe1\x00\x04\x67\x64\x00\x1f\x02\x00\x01\x68\x00\x02\x68\x40"
	frames, _ := readUntilError(startSession(t,
		buildMessage(message.TypeVideo, 0, "\x17\x00\x00\x00\x00"+record),
		buildMessage(message.TypeVideo, 0, "\x17\x01\x00\x00\x00\x00\x02\x65\x88")))
	require.Equal(t, "\x00\x00\x00\x02\x68\x40\x00\x00\x00\x02\x65\x88", string(frames[0].Data))
}

func TestContinuationChunksMayOmitTheExtendedTimestamp(t *testing.T) {
	const timestamp = "\x01\x00\x00\x05"
	body := "\xaf\x01" + strings.Repeat("a", 198)
	// The chunk stream IDs have one, two and three bytes.
	for _, id := range []string{"\x04", "\x00\x07", "\x01\x07\x02"} {
		for _, repetition := range []string{"", timestamp} {
			continuation := string([]byte{id[0] | 0xc0}) + id[1:] + repetition
			chunks := id + "\xff\xff\xff\x00\x00\xc8\x08\x01\x00\x00\x00" + timestamp + body[:128] + continuation + body[128:]
			conn, err := acceptChunks(append(encodeSession(t), chunks+chunks...))
			require.NoError(t, err)
			frames, err := readUntilError(conn)
			require.ErrorIs(t, err, io.EOF)
			expected := media.Frame{Track: media.AudioTrack, DecodeTime: 0x01000005 * 90, IsKeyframe: true, Data: []byte(body[2:])}
			require.Equal(t, []media.Frame{expected, expected}, frames)
		}
	}
}

func TestErrorsNameTheirCause(t *testing.T) {
	for expected, bad := range map[string]*rawmessage.Message{
		`codec "AV1" is not supported`:   buildMessage(message.TypeVideo, 0, "\x96\x00av01\x01record"),
		`codec "Speex" is not supported`: buildMessage(message.TypeAudio, 0, "\xb6frame"),
		`codec "FLAC" is not supported`:  buildMessage(message.TypeAudio, 0, "\x90fLaChead"),
		"chunk size is 0":                buildMessage(message.TypeSetChunkSize, 0, "\x00\x00\x00\x00"),
		"exceeds the limit":              buildMessage(message.TypeVideo, 0, string(make([]byte, maxIncompleteSize+8192))),
	} {
		_, err := readUntilError(startSession(t, bad))
		require.ErrorContains(t, err, expected)
	}
}

func TestDeeplyNestedMetadataIsNotDecoded(t *testing.T) {
	nested := bytes.Repeat([]byte("\x03\x00\x01k"), 2<<20)
	conn := startSession(t, append([]*rawmessage.Message{buildMessage(message.TypeDataAMF0, 0, string(nested))}, listLegacyMessages(t)...)...)
	frames, err := readUntilError(conn)
	require.ErrorIs(t, err, io.EOF)
	require.Len(t, frames, 5)
	_, err = decodeValues(nested)
	require.ErrorContains(t, err, "limit")
}

func TestAudioDeclaresItsCodecAndDuration(t *testing.T) {
	for body, expected := range map[string]media.Format{
		"\x91Opus\xfc\x00":                    {AudioCodec: media.AudioOpus, AudioSampleRate: 48000, AudioChannelCount: 2},
		"\x82" + strings.Repeat("\x00", 160):  {AudioCodec: media.AudioMuLaw, AudioSampleRate: 8000, AudioChannelCount: 1},
		"\x3b" + strings.Repeat("\x00", 1764): {AudioCodec: media.AudioPCM, AudioSampleRate: 22050, AudioChannelCount: 2},
	} {
		conn := startSession(t, buildMessage(message.TypeAudio, 0, body))
		frames, _ := readUntilError(conn)
		require.Equal(t, expected, conn.Format())
		require.Len(t, frames, 1)
		require.EqualValues(t, 20*ticksPerMillisecond, frames[0].Duration)
	}
}

func FuzzConn(f *testing.F) {
	f.Add(encodeSession(f, listLegacyMessages(f)...))
	f.Add(encodeSession(f, listMultitrackMessages()...))
	// The record declares lengths of one byte, and the frame has one empty NAL unit.
	f.Add(encodeSession(f, buildMessage(message.TypeVideo, 0, "\x90hvc1\x01"+strings.Repeat("\x00", 22)), buildMessage(message.TypeVideo, 0, "\xa3hvc1\x00")))
	f.Fuzz(func(t *testing.T, chunks []byte) {
		conn, err := acceptChunks(chunks)
		if err != nil {
			return
		}
		frames, _ := readUntilError(conn)
		for _, frame := range frames {
			require.Less(t, frame.Track, len(conn.Format().Video))
			require.NotEmpty(t, frame.Data)
		}
	})
}

func TestHEVCKeyframeWithACaptureTime(t *testing.T) {
	// The record has one array, with a 2-byte VPS.
	record := "\x01" + strings.Repeat("\x00", 20) + "\x03\x01\x20\x00\x01\x00\x02\x40\x01"
	for _, headers := range [][2]string{{"\x90hvc1", "\x93hvc1"}, {"\x1c\x00\x00\x00\x00", "\x1c\x01\x00\x00\x00"}} {
		conn := startSession(t,
			buildAMFMessage(t, message.TypeDataAMF0, "onFI", amf0.ECMAArray{{Key: "sd", Value: "31-01-2027"}, {Key: "st", Value: "13:04:05.250"}}),
			buildMessage(message.TypeVideo, 0, headers[0]+record), buildMessage(message.TypeVideo, 750, headers[1]+"slices"))
		frames, _ := readUntilError(conn)
		require.Equal(t, media.VideoH265, conn.Format().Video[0].Codec)
		require.Equal(t, []media.Frame{{
			DecodeTime: 750 * 90, IsKeyframe: true, CaptureTime: time.Date(2027, 1, 31, 13, 4, 6, 0, time.UTC), Data: []byte("\x00\x00\x00\x02\x40\x01slices"),
		}}, frames)
	}
}
