//go:build e2e

package harness

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/require"

	"vaselka/internal/transport/wait"
)

const (
	TransportPacketSize = 188
	// ffmpeg gives the first stream FirstPID, and the second the next one.
	FirstPID = 0x100
)

// SendTransportStream publishes the bytes of stream over SRT at 30 pictures/s, with padding before each picture.
func (s *RecordedChannel) SendTransportStream(t *testing.T, nodeName string, stream, padding []byte) {
	config := gosrt.DefaultConfig()
	config.StreamId, config.PayloadSize = s.StreamKey, 7*TransportPacketSize
	conn, err := gosrt.Dial("srt", s.Cluster.FindNode(nodeName).IngestAddress, config)
	require.NoError(t, err)
	var task sync.WaitGroup
	t.Cleanup(task.Wait)
	task.Go(func() {
		defer conn.Close()
		sendTime := time.Now()
		for packet := range slices.Chunk(stream, TransportPacketSize) {
			if startsPicture := packet[1]&0x40 != 0 && bytes.Contains(packet, []byte{0, 0, 1, 0xe0}); startsPicture {
				if sendTime = sendTime.Add(time.Second / 30); !wait.SleepUntil(t.Context(), sendTime) {
					return
				}
				packet = slices.Concat(padding, packet)
			}
			if _, err := conn.Write(packet); err != nil {
				t.Logf("sending %s: %v", s.ChannelName, err)
				return
			}
		}
	})
}
