package transcoder

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"vaselka/internal/ingest/transcoder/pacer"
	"vaselka/internal/media"
	"vaselka/internal/media/bitstream"
)

// Matroska (RFC 9559) is ffmpeg's input, because it carries every codec, and its demuxer returns a frame without
// waiting for the next. These are its element IDs.
const (
	idHeader          = "\x1a\x45\xdf\xa3"
	idDocumentType    = "\x42\x82"
	idSegment         = "\x18\x53\x80\x67"
	idInformation     = "\x15\x49\xa9\x66"
	idTimestampScale  = "\x2a\xd7\xb1"
	idTracks          = "\x16\x54\xae\x6b"
	idTrackEntry      = "\xae"
	idTrackNumber     = "\xd7"
	idTrackType       = "\x83"
	idCodec           = "\x86"
	idCodecPrivate    = "\x63\xa2"
	idDefaultDuration = "\x23\xe3\x83"
	idVideo           = "\xe0"
	idPixelWidth      = "\xb0"
	idPixelHeight     = "\xba"
	idColourSpace     = "\x2e\xb5\x24"
	idColour          = "\x55\xb0"
	idMatrix          = "\x55\xb1"
	idRange           = "\x55\xb9"
	idTransfer        = "\x55\xba"
	idPrimaries       = "\x55\xbb"
	idAudio           = "\xe1"
	idSampleRate      = "\xb5"
	idChannelCount    = "\x9f"
	idCluster         = "\x1f\x43\xb6\x75"
	idTimestamp       = "\xe7"
	idSimpleBlock     = "\xa3"

	unknownSize = "\xff"
	// Each stream has one track.
	trackNumber                    = 1
	videoTrackType, audioTrackType = 1, 2
	ticksPerMillisecond            = media.Timescale / 1000
	// nominalFrameDuration is what encoders divide their bitrate by.
	nominalFrameDuration = time.Second / pacer.DefaultFrameRate
)

var (
	videoCodecIDs = map[media.VideoCodec]string{media.VideoH264: "V_MPEG4/ISO/AVC", media.VideoH265: "V_MPEGH/ISO/HEVC", media.VideoVP8: "V_VP8"}
	audioCodecIDs = map[media.AudioCodec]string{
		media.AudioAAC: "A_AAC", media.AudioOpus: "A_OPUS", media.AudioMP2: "A_MPEG/L2", media.AudioMP3: "A_MPEG/L3", media.AudioAC3: "A_AC3", media.AudioEAC3: "A_EAC3",
	}
	// waveFormats holds the format tag and the bits per sample of the codecs that a WAVEFORMATEX describes.
	waveFormats = map[media.AudioCodec][2]uint16{media.AudioPCM: {1, 16}, media.AudioALaw: {6, 8}, media.AudioMuLaw: {7, 8}}
)

func buildElement(id string, children ...[]byte) []byte {
	return buildElementStart(id, 0, children...)
}

// buildElementStart returns an element without its last remainingSize bytes.
func buildElementStart(id string, remainingSize int, children ...[]byte) []byte {
	const eightByteSizeMarker = 1 << 56
	body := slices.Concat(children...)
	return append(binary.BigEndian.AppendUint64([]byte(id), eightByteSizeMarker|uint64(len(body)+remainingSize)), body...)
}

func buildNumber(id string, value uint64) []byte {
	return buildElement(id, binary.BigEndian.AppendUint64(nil, value))
}

func buildTrack(trackType uint64, codec string, children ...[]byte) []byte {
	return buildElement(idTrackEntry,
		buildNumber(idTrackNumber, trackNumber), buildNumber(idTrackType, trackType), buildElement(idCodec, []byte(codec)), slices.Concat(children...))
}

func buildAudioTrack(audio *audioFormat) []byte {
	codecID, config := audioCodecIDs[audio.Codec], audio.Config
	if wave, isWave := waveFormats[audio.Codec]; isWave {
		// ffmpeg needs neither the byte rate nor the block size. Encoding an array cannot fail.
		fields := [...]uint16{wave[0], uint16(audio.ChannelCount), uint16(audio.SampleRate), uint16(audio.SampleRate >> 16), 0, 0, 0, wave[1], 0}
		codecID = "A_MS/ACM"
		config, _ = binary.Append(nil, binary.LittleEndian, fields)
	}
	return buildTrack(audioTrackType, codecID, buildElement(idCodecPrivate, config), buildElement(idAudio,
		buildNumber(idSampleRate, math.Float64bits(float64(audio.SampleRate))), buildNumber(idChannelCount, uint64(max(audio.ChannelCount, 1)))))
}

func buildVideoTrack(codecID string, size pictureSize, children ...[]byte) []byte {
	return buildTrack(videoTrackType, codecID, buildNumber(idDefaultDuration, uint64(nominalFrameDuration)),
		buildElement(idVideo, buildNumber(idPixelWidth, uint64(size.Width)), buildNumber(idPixelHeight, uint64(size.Height)), slices.Concat(children...)))
}

// buildCodedVideoTrack declares a picture size that the first keyframe replaces.
func buildCodedVideoTrack(codec media.VideoCodec) []byte {
	return buildVideoTrack(videoCodecIDs[codec], pictureSize{minShortSide, minShortSide})
}

func buildRawVideoTrack(size pictureSize, colors bitstream.ColorDescription) []byte {
	const limitedRange = 1
	return buildVideoTrack("V_UNCOMPRESSED", size, buildElement(idColourSpace, []byte("I420")), buildElement(idColour, buildNumber(idRange, limitedRange),
		buildNumber(idMatrix, uint64(colors.Matrix)), buildNumber(idTransfer, uint64(colors.Transfer)), buildNumber(idPrimaries, uint64(colors.Primaries))))
}

func buildStreamHeader(track []byte) []byte {
	return slices.Concat(buildElement(idHeader, buildElement(idDocumentType, []byte("matroska"))), []byte(idSegment+unknownSize),
		buildElement(idInformation, buildNumber(idTimestampScale, uint64(time.Millisecond))), buildElement(idTracks, track))
}

// buildBlockHeader returns a cluster with one frame, without that frame's dataSize bytes. packetTime is in milliseconds.
func buildBlockHeader(packetTime int64, isKeyframe bool, dataSize int) []byte {
	const oneByteMarker, keyframeFlag = 0x80, 0x80
	header := []byte{oneByteMarker | trackNumber, 0, 0, 0}
	if isKeyframe {
		header[3] = keyframeFlag
	}
	return buildElementStart(idCluster, dataSize, buildNumber(idTimestamp, uint64(packetTime)), buildElementStart(idSimpleBlock, dataSize, header))
}

func appendPacket(stream []byte, packetTime int64, isKeyframe bool, data []byte) []byte {
	return append(append(stream, buildBlockHeader(packetTime, isKeyframe, len(data))...), data...)
}
