//go:build e2e

package isolation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"vaselka/e2e/harness"
)

// encodeTransportStream returns MPEG-TS with a picture and a tone, from startSeconds to endSeconds of a show.
func encodeTransportStream(t *testing.T, startSeconds, endSeconds int, options string) []byte {
	return harness.PipeThroughFFmpeg(t, fmt.Sprintf("-f lavfi -i testsrc2=size=128x72:rate=30 -f lavfi -i sine -t %d -output_ts_offset %d%s -g 30 -c:a aac"+
		" -f mpegts -mpegts_flags initial_discontinuity -pes_payload_size 0 %s -", endSeconds-startSeconds, startSeconds+1, harness.VideoOptions, options), nil)
}

// removePID leaves the stream's declaration in the program map.
func removePID(stream []byte, pid uint16) (remaining []byte) {
	for packet := range slices.Chunk(stream, harness.TransportPacketSize) {
		if binary.BigEndian.Uint16(packet[1:])&0x1fff != pid {
			remaining = append(remaining, packet...)
		}
	}
	return remaining
}

// buildNullPackets returns padding whose continuity counter increments, as that of some hardware encoders does.
func buildNullPackets(size int) (padding []byte) {
	for index := 0; len(padding) < size || index%16 != 0; index++ {
		padding = append(append(padding, 'G', 0x1f, 0xff, 0x10|byte(index%16)), bytes.Repeat([]byte{0xff}, harness.TransportPacketSize-4)...)
	}
	return padding
}
