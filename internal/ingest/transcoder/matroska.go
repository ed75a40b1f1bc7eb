package transcoder

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"vaselka/internal/media"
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
	idAudio           = "\xe1"
	idSampleRate      = "\xb5"
	idChannelCount    = "\x9f"
	idCluster         = "\x1f\x43\xb6\x75"
	idTimestamp       = "\xe7"
	idSimpleBlock     = "\xa3"

	unknownSize = "\xff"
	// Each track's number is its TrackType value.
	videoTrackNumber, audioTrackNumber = 1, 2
	// nominalFrameDuration is what encoders divide their bitrate by.
	nominalFrameDuration = time.Second / 30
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
	const eightByteSizeMarker = 1 << 56
	body := slices.Concat(children...)
	return append(binary.BigEndian.AppendUint64([]byte(id), eightByteSizeMarker|uint64(len(body))), body...)
}

func buildNumber(id string, value uint64) []byte {
	return buildElement(id, binary.BigEndian.AppendUint64(nil, value))
}

func buildTrack(number uint64, codec string, children ...[]byte) []byte {
	return buildElement(idTrackEntry,
		buildNumber(idTrackNumber, number), buildNumber(idTrackType, number), buildElement(idCodec, []byte(codec)), slices.Concat(children...))
}

func buildAudioTrack(audio audioFormat) []byte {
	codecID, config := audioCodecIDs[audio.codec], []byte(audio.config)
	if wave, isWave := waveFormats[audio.codec]; isWave {
		// ffmpeg needs neither the byte rate nor the block size. Encoding an array cannot fail.
		fields := [...]uint16{wave[0], uint16(audio.channelCount), uint16(audio.sampleRate), uint16(audio.sampleRate >> 16), 0, 0, 0, wave[1], 0}
		codecID = "A_MS/ACM"
		config, _ = binary.Append(nil, binary.LittleEndian, fields)
	}
	return buildTrack(audioTrackNumber, codecID, buildElement(idCodecPrivate, config), buildElement(idAudio,
		buildNumber(idSampleRate, math.Float64bits(float64(audio.sampleRate))), buildNumber(idChannelCount, uint64(max(audio.channelCount, 1)))))
}

// buildStreamHeader declares a picture size of 16x16, which the first SPS replaces.
func buildStreamHeader(format inputFormat) []byte {
	frameDuration := nominalFrameDuration
	if format.isSparse {
		frameDuration = sparseInterval * time.Millisecond
	}
	tracks := buildTrack(videoTrackNumber, videoCodecIDs[format.videoCodec], buildNumber(idDefaultDuration, uint64(frameDuration)),
		buildElement(idVideo, buildNumber(idPixelWidth, 16), buildNumber(idPixelHeight, 16)))
	if audio := format.audio; audio != (audioFormat{}) {
		tracks = append(tracks, buildAudioTrack(audio)...)
	}
	return slices.Concat(buildElement(idHeader, buildElement(idDocumentType, []byte("matroska"))), []byte(idSegment+unknownSize),
		buildElement(idInformation, buildNumber(idTimestampScale, uint64(time.Millisecond))), buildElement(idTracks, tracks))
}

func buildCluster(frame *inputFrame) []byte {
	const oneByteMarker, keyframeFlag = 0x80, 0x80
	header := []byte{oneByteMarker | videoTrackNumber, 0, 0, 0}
	if frame.isAudio {
		header[0] = oneByteMarker | audioTrackNumber
	}
	if frame.isAudio || frame.isKeyframe {
		header[3] = keyframeFlag
	}
	return buildElement(idCluster, buildNumber(idTimestamp, uint64(frame.time)), buildElement(idSimpleBlock, header, frame.data))
}
