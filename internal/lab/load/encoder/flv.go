package encoder

import (
	"encoding/binary"
	"slices"

	"vaselka/internal/media"
)

// The types of FLV tags, and the first bytes of their bodies.
const (
	tagTypeAudio, tagTypeVideo = 8, 9

	audioConfigHeader = "\xaf\x00"
	audioFrameHeader  = "\xaf\x01"
	videoConfigHeader = "\x17\x00\x00\x00\x00"
	keyframeHeader    = "\x17\x01\x00\x00\x00"
	deltaFrameHeader  = "\x27\x01\x00\x00\x00"
)

// buildFLVHeader returns the file header and the decoder configurations of the rung that ffmpeg sends.
func buildFLVHeader(hasAudio bool) []byte {
	const flagsOffset, audioFlag = 4, 0x04
	sps, pps := buildSPS(&rungs[FFmpegRungIndex]), buildPPS()
	header := appendFLVTag([]byte("FLV\x01\x01\x00\x00\x00\x09\x00\x00\x00\x00"), tagTypeVideo, 0, videoConfigHeader,
		slices.Concat([]byte{1}, sps[1:4], []byte{0xff, 0xe1, 0, byte(len(sps))}, sps, []byte{1, 0, byte(len(pps))}, pps))
	if hasAudio {
		header[flagsOffset] |= audioFlag
		header = appendFLVTag(header, tagTypeAudio, 0, audioConfigHeader, audioConfig)
	}
	return header
}

func appendFLVFrame(buffer []byte, frame media.Frame) []byte {
	switch {
	case frame.Track == media.AudioTrack:
		return appendFLVTag(buffer, tagTypeAudio, frame.DecodeTime, audioFrameHeader, frame.Data)
	case frame.IsKeyframe:
		return appendFLVTag(buffer, tagTypeVideo, frame.DecodeTime, keyframeHeader, frame.Data)
	}
	return appendFLVTag(buffer, tagTypeVideo, frame.DecodeTime, deltaFrameHeader, frame.Data)
}

// appendFLVTag appends a tag and its trailing size.
func appendFLVTag(buffer []byte, tagType uint32, decodeTime int64, header string, body []byte) []byte {
	const tagHeaderSize = 11
	size, milliseconds := uint32(len(header)+len(body)), uint32(media.TicksToDuration(decodeTime).Milliseconds())
	buffer = binary.BigEndian.AppendUint32(buffer, tagType<<24|size)
	buffer = binary.BigEndian.AppendUint32(buffer, milliseconds<<8|milliseconds>>24)
	buffer = append(append(append(buffer, 0, 0, 0), header...), body...)
	return binary.BigEndian.AppendUint32(buffer, tagHeaderSize+size)
}
