package srt

import (
	"bytes"
	"slices"

	"github.com/asticode/go-astits"
)

// PayloadReader is the part of a Conn that a Demuxer uses.
type PayloadReader interface {
	ReadPayload() (payload []byte, followsLoss bool, _ error)
}

// packetReader returns one transport packet for each Read, wherever the payloads start and end.
type packetReader struct {
	source PayloadReader
	// onLoss is called before the first packet after lost or malformed bytes is returned.
	onLoss func()
	buffer []byte
	// previous is the newest packet, which a multiplexer may send twice.
	previous []byte
	// size counts the bytes that were read.
	size int
	// err makes Read fail.
	err error
}

func (r *packetReader) Read(packet []byte) (int, error) {
	const syncByte = 0x47
	for r.err == nil {
		switch {
		case len(r.buffer) < astits.MpegTsPacketSize:
			r.readPayload()
		case r.buffer[0] != syncByte:
			skipped, _, _ := bytes.Cut(r.buffer, []byte{syncByte})
			r.buffer = r.buffer[len(skipped):]
			r.onLoss()
		default:
			isDuplicate := bytes.Equal(r.previous, r.buffer[:astits.MpegTsPacketSize])
			if r.previous, r.buffer = r.buffer[:astits.MpegTsPacketSize], r.buffer[astits.MpegTsPacketSize:]; !isDuplicate {
				return copy(packet, r.previous), nil
			}
		}
	}
	return 0, r.err
}

func (r *packetReader) readPayload() {
	payload, followsLoss, err := r.source.ReadPayload()
	if r.size, r.err = r.size+len(payload), err; followsLoss {
		r.onLoss()
	} else if len(r.buffer) > 0 {
		payload = slices.Concat(r.buffer, payload)
	}
	r.buffer = payload
}
