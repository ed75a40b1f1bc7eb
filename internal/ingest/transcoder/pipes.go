package transcoder

import (
	"bufio"
	"encoding/binary"
	"io"
	"mime/multipart"

	"vaselka/internal/media"
)

// packet is the content of an FLV tag with H.264 or AAC.
type packet struct {
	time            int64
	isConfiguration bool
	data            []byte
}

// readTags calls handle for each packet of an output of ffmpeg, until reading fails.
func readTags(output io.Reader, handle func(packet)) {
	const fileHeaderSize, tagHeaderSize, tagTrailerSize = 13, 11, 4
	const configurationType, frameType = 0, 1
	// payloadOffsets is keyed by the tag types of audio and video.
	payloadOffsets := map[byte]int{8: 2, 9: 5}
	reader, header := bufio.NewReader(output), make([]byte, tagHeaderSize)
	_, _ = reader.Discard(fileHeaderSize) // The next read fails too.
	for {
		if _, err := io.ReadFull(reader, header); err != nil {
			return
		}
		size := int(binary.BigEndian.Uint32(header) & 0xffffff)
		body := make([]byte, size+tagTrailerSize)
		if _, err := io.ReadFull(reader, body); err != nil {
			return
		}
		if offset, isMedia := payloadOffsets[header[0]]; isMedia && size > offset && body[1] <= frameType {
			timestamp := int64(header[7])<<24 | int64(binary.BigEndian.Uint32(header[4:])>>8)
			handle(packet{time: timestamp, isConfiguration: body[1] == configurationType, data: body[offset:size]})
		}
	}
}

// unwrapTime returns the time nearest to expectedTime that has a packet's time as its low 31 bits, which are all that FLV has.
func unwrapTime(packetTime, expectedTime int64) int64 {
	return expectedTime + (packetTime-expectedTime)<<33>>33
}

// readThumbnails reads the format of ffmpeg's mpjpeg muxer.
func readThumbnails(output io.Reader, handle func(image []byte)) {
	for parts := multipart.NewReader(output, "ffmpeg"); ; {
		part, err := parts.NextPart()
		if err != nil {
			return
		}
		if image, err := io.ReadAll(io.LimitReader(part, media.MaxFrameSize)); err == nil {
			handle(image)
		}
	}
}
