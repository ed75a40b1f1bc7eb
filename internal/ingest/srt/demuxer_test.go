package srt

import (
	"bytes"
	"encoding/hex"
	"io"
	"slices"
	"testing"

	"github.com/asticode/go-astits"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

const (
	videoPID, audioPID = 0x100, 0x101
	frameTicks         = 3000
	// These are in the second byte of a transport packet.
	transportErrorFlag, unitStartFlag = 0x80, 0x40
	// adtsFrame is one byte of AAC at 48 kHz.
	adtsFrame = "\xff\xf1\x4c\x80\x01\x1f\xfc\x2a"
)

// payloadList is a PayloadReader in which nil stands for a lost payload.
type payloadList [][]byte

func (l *payloadList) ReadPayload() (payload []byte, followsLoss bool, _ error) {
	for ; len(*l) > 0; followsLoss = true {
		if payload, *l = (*l)[0], (*l)[1:]; payload != nil {
			return payload, followsLoss, nil
		}
	}
	return nil, false, io.EOF
}

func splitPayloads(stream []byte, size int) payloadList {
	return slices.Collect(slices.Chunk(stream, size))
}

func readAllFrames(payloads payloadList) (all []media.Frame, _ media.Format, _ error) {
	for demuxer := NewDemuxer(&payloads); ; {
		frames, err := demuxer.ReadFrames()
		if all = append(all, frames...); err != nil {
			return all, demuxer.Format(), err
		}
	}
}

type streamBuilder struct {
	bytes.Buffer
	t     testing.TB
	muxer *astits.Muxer
}

// declare starts a program with the given streams at consecutive PIDs.
func (b *streamBuilder) declare(firstPID uint16, types ...astits.StreamType) {
	b.muxer = astits.NewMuxer(b.t.Context(), b)
	b.muxer.SetPCRPID(firstPID)
	for index, streamType := range types {
		require.NoError(b.t, b.muxer.AddElementaryStream(astits.PMTElementaryStream{ElementaryPID: firstPID + uint16(index), StreamType: streamType}))
	}
}

// writePacket omits a time that is negative.
func (b *streamBuilder) writePacket(pid uint16, presentationTime, decodeTime int64, data []byte) {
	header := &astits.PESOptionalHeader{MarkerBits: 2, PTS: &astits.ClockReference{Base: presentationTime}, DTS: &astits.ClockReference{Base: decodeTime}}
	if presentationTime >= 0 {
		header.PTSDTSIndicator = astits.PTSDTSIndicatorBothPresent
	}
	// With an audio stream ID, the muxer declares the packet's length.
	streamID := map[bool]uint8{true: 0xc0, false: 0xe0}[pid == audioPID || len(data) >= minSplitSize]
	_, err := b.muxer.WriteData(&astits.MuxerData{PID: pid, PES: &astits.PESData{Header: &astits.PESHeader{OptionalHeader: header, StreamID: streamID}, Data: data}})
	require.NoError(b.t, err)
}

// writePictures returns the frames that the pictures must become.
func (b *streamBuilder) writePictures(pid uint16, firstIndex, count int) (frames []media.Frame) {
	for index := firstIndex; index < firstIndex+count; index++ {
		unit := append([]byte{0x65}, bytes.Repeat([]byte{byte(index%200 + 2)}, 200+index*397%6000)...)
		frames = append(frames, media.Frame{DecodeTime: int64(index) * frameTicks, IsKeyframe: true, Data: avc.AppendUnits(nil, unit)})
		b.writePacket(pid, int64(index)*frameTicks, int64(index)*frameTicks, append([]byte{0, 0, 0, 1}, unit...))
	}
	return frames
}

func (b *streamBuilder) demultiplex() ([]media.Frame, media.Format) {
	frames, format, err := readAllFrames(splitPayloads(b.Bytes(), 1316))
	require.ErrorIs(b.t, err, io.EOF)
	return frames, format
}

func startStream(t testing.TB, types ...astits.StreamType) *streamBuilder {
	builder := &streamBuilder{t: t}
	builder.declare(videoPID, types...)
	return builder
}

func TestDemuxerTimesFramesAcrossAClockWrap(t *testing.T) {
	stream := startStream(t, astits.StreamTypeH264Video, astits.StreamTypeAACAudio)
	stream.writePacket(videoPID, 2000, 1<<33-1000, []byte{0, 0, 1, 0x65, 0x88})
	stream.writePacket(audioPID, 500, 500, []byte(adtsFrame+adtsFrame))
	frames, format := stream.demultiplex()
	require.Equal(t, []byte{0x11, 0x90}, format.AudioConfig)
	require.ElementsMatch(t, []media.Frame{
		{DecodeTime: 1<<33 - 1000, CompositionOffset: 3000, IsKeyframe: true, Data: []byte{0, 0, 0, 2, 0x65, 0x88}},
		{Track: media.AudioTrack, DecodeTime: 500, IsKeyframe: true, Data: []byte{0x2a}},
		{Track: media.AudioTrack, DecodeTime: 2420, IsKeyframe: true, Data: []byte{0x2a}},
	}, frames)
}

func TestVideoStartsWithoutItsDeclaredAudio(t *testing.T) {
	stream := startStream(t, astits.StreamTypeH264Video, astits.StreamTypeAACAudio)
	expected := stream.writePictures(videoPID, 0, 90)
	demuxer := NewDemuxer(new(splitPayloads(stream.Bytes(), 1316)))
	frames, err := demuxer.ReadFrames()
	require.NoError(t, err)
	require.Equal(t, expected[:31], frames)
	require.Empty(t, demuxer.Format().AudioConfig)
}

func TestAddedAudioCostsNoVideo(t *testing.T) {
	stream := startStream(t, astits.StreamTypeH264Video)
	expected := stream.writePictures(videoPID, 0, 5)
	require.NoError(t, stream.muxer.AddElementaryStream(astits.PMTElementaryStream{ElementaryPID: audioPID, StreamType: astits.StreamTypeAACAudio}))
	_, err := stream.muxer.WriteTables()
	require.NoError(t, err)
	stream.writePacket(audioPID, 9000, 9000, []byte(adtsFrame))
	expected = append(expected, stream.writePictures(videoPID, 5, 5)...)
	frames, _ := stream.demultiplex()
	require.ElementsMatch(t, append(expected, media.Frame{Track: media.AudioTrack, DecodeTime: 9000, IsKeyframe: true, Data: []byte{0x2a}}), frames)
}

func TestFirstProgramWithVideoIsSelected(t *testing.T) {
	demuxer, list := NewDemuxer(nil), &astits.PATData{Programs: []*astits.PATProgram{{}, {ProgramNumber: 1}, {ProgramNumber: 2}, {ProgramNumber: 3}}}
	for range 2 {
		require.NoError(t, demuxer.handleData(&astits.DemuxerData{PAT: list}))
		for index, streamType := range []astits.StreamType{astits.StreamTypeAACAudio, astits.StreamTypeH265Video, astits.StreamTypeH264Video} {
			streams := []*astits.PMTElementaryStream{{ElementaryPID: videoPID + uint16(index), StreamType: streamType}}
			require.NoError(t, demuxer.handleData(&astits.DemuxerData{PMT: &astits.PMTData{ProgramNumber: uint16(index + 1), ElementaryStreams: streams}}))
		}
		require.Equal(t, []media.VideoTrack{{Codec: media.VideoH265}}, demuxer.Format().Video)
		require.Len(t, demuxer.streams, 1)
	}
}

func TestVideoContinuesOnANewPID(t *testing.T) {
	stream := startStream(t, astits.StreamTypeH264Video)
	before := stream.writePictures(videoPID, 0, 5)
	stream.declare(0x200, astits.StreamTypeH264Video)
	after := stream.writePictures(0x200, 5, 5)
	frames, _ := stream.demultiplex()
	require.Equal(t, slices.Concat(before, []media.Frame{{FollowsLoss: true}}, after), frames)
}

func TestPictureMaySpanPESPackets(t *testing.T) {
	stream, unit := startStream(t, astits.StreamTypeH264Video), bytes.Repeat([]byte{0x65}, 70_000)
	stream.writePacket(videoPID, 0, 0, append([]byte{0, 0, 1}, unit[:60_000]...))
	stream.writePacket(videoPID, -1, -1, unit[60_000:])
	frames, _ := stream.demultiplex()
	require.Equal(t, []media.Frame{{IsKeyframe: true, Data: avc.AppendUnits(nil, unit)}}, frames)
}

// Runs of 16 payloads of 1,316 bytes leave the continuity counters consecutive.
func TestEveryLossIsMarkedAndNoFrameIsDamaged(t *testing.T) {
	stream := startStream(t, astits.StreamTypeH264Video)
	sent := stream.writePictures(videoPID, 0, 100)
	rapid.Check(t, func(t *rapid.T) {
		payloads := splitPayloads(stream.Bytes(), rapid.SampledFrom([]int{188, 1000, 1316}).Draw(t, "size"))
		for _, start := range rapid.SliceOfN(rapid.IntRange(3, len(payloads)-70), 1, 4).Draw(t, "starts") {
			clear(payloads[start:][:rapid.SampledFrom([]int{1, 2, 16, 32}).Draw(t, "count")])
		}
		frames, _, err := readAllFrames(payloads)
		require.ErrorIs(t, err, io.EOF)
		nextIndex, isMarked := 0, false
		for _, frame := range frames {
			if !frame.FollowsLoss {
				index := int(frame.DecodeTime / frameTicks)
				require.Equal(t, sent[index], frame)
				require.True(t, index == nextIndex || index > nextIndex && isMarked, "frame %d follows %d", index, nextIndex-1)
				nextIndex = index + 1
			}
			isMarked = frame.FollowsLoss
		}
		require.Equal(t, len(sent), nextIndex)
	})
}

func TestPacketsThatNeverCompleteAreBounded(t *testing.T) {
	for pid, expectedError := range map[uint16]string{astits.PIDNull: "EOF", 0x300: "EOF", astits.PIDPAT: "EOF", videoPID: "incomplete frames"} {
		stream := startStream(t, astits.StreamTypeH264Video)
		stream.writePacket(videoPID, 0, 0, []byte{0, 0, 1, 0x65})
		for index := range 2 * maxIncompleteSize / astits.MpegTsPacketSize {
			stream.Write(append([]byte{0x47, byte(pid >> 8), byte(pid), 0x10 | byte(index+1)%16}, make([]byte, 184)...))
		}
		demuxer, parsedCount := NewDemuxer(new(splitPayloads(stream.Bytes(), 1316))), 0
		astits.DemuxerOptPacketSkipper(func(*astits.Packet) bool {
			parsedCount++
			require.Less(t, parsedCount, 2*maxTablePacketCount, "packets of PID %#x in the table parser", pid)
			return false
		})(demuxer.tableParser)
		var err error
		for err == nil {
			_, err = demuxer.ReadFrames()
		}
		require.Positive(t, parsedCount)
		require.ErrorContains(t, err, expectedError)
		require.True(t, pid == videoPID || len(demuxer.streams[videoPID].unit) == 0 && len(demuxer.streams) == 1, "PID %#x is held", pid)
	}
}

// writeVideoPackets writes count transport packets with the given header flags, and continuity counters from 1.
func (b *streamBuilder) writeVideoPackets(flags byte, count int) {
	for index := range count {
		b.Write(append([]byte{0x47, flags | videoPID>>8, videoPID & 0xff, 0x10 | byte(index+1)%16}, make([]byte, 184)...))
	}
}

func TestConsecutiveLossesOfATrackAreReportedOnce(t *testing.T) {
	stream := startStream(t, astits.StreamTypeH264Video)
	_, err := stream.muxer.WriteTables()
	require.NoError(t, err)
	stream.writeVideoPackets(transportErrorFlag|unitStartFlag, 1000)
	frames, _ := stream.demultiplex()
	require.Equal(t, []media.Frame{{FollowsLoss: true}}, frames)
}

func TestSkippedPacketsDoNotRaiseTheLimitOnIncompleteFrames(t *testing.T) {
	stream := startStream(t, astits.StreamTypeH264Video)
	stream.writePacket(videoPID, 0, 0, []byte{0, 0, 1, 0x65})
	stream.writeVideoPackets(0, 1000)
	stream.writeVideoPackets(transportErrorFlag|unitStartFlag, 1000)
	stream.writeVideoPackets(unitStartFlag, 16)
	stream.writeVideoPackets(0, 2*maxIncompleteSize/astits.MpegTsPacketSize)
	_, _, err := readAllFrames(splitPayloads(stream.Bytes(), 1316))
	require.ErrorContains(t, err, "incomplete frames")
}

func TestUnsupportedStreamsAreNamed(t *testing.T) {
	stream := startStream(t, astits.StreamTypeMPEG2Video)
	stream.writePictures(videoPID, 0, 2)
	_, _, err := readAllFrames(payloadList{stream.Bytes()})
	require.ErrorContains(t, err, "MPEG2 Video")
	_, _, err = readAllFrames(splitPayloads(make([]byte, 2*maxIncompleteSize), 1316))
	require.ErrorContains(t, err, "no MPEG-TS program")
}

func FuzzDemuxer(f *testing.F) {
	stream := startStream(f, astits.StreamTypeH264Video, astits.StreamTypeAACAudio)
	stream.writePictures(videoPID, 0, 2)
	stream.writePacket(audioPID, 0, 0, []byte(adtsFrame))
	f.Add(stream.Bytes())
	f.Fuzz(func(t *testing.T, stream []byte) {
		frames, format, _ := readAllFrames(payloadList{stream})
		for _, frame := range frames {
			require.Less(t, frame.Track, len(format.Video))
			require.Equal(t, frame.FollowsLoss, len(frame.Data) == 0)
		}
	})
}

func TestServiceProviderNamesTheEncoder(t *testing.T) {
	// ffmpeg's multiplexer, which OBS uses, writes this table for `-metadata service_provider=obs-studio`.
	packet, err := hex.DecodeString("474011100042f0290001c10000ff01ff0001fc80184816010a6f62732d73747564696f095365727669636530313814d84c")
	require.NoError(t, err)
	demuxer := NewDemuxer(&payloadList{append(packet, bytes.Repeat([]byte{0xff}, astits.MpegTsPacketSize-len(packet))...)})
	_, err = demuxer.ReadFrames()
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, "obs-studio", demuxer.EncoderName())
}
