//go:build e2e

package isolation

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/datarhei/gosrt/packet"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"vaselka/e2e/harness"
	"vaselka/internal/media"
)

//ci:extended the bystanders may not stall
//ci:cores 4
func TestIsolationFromSRTAndTranscodedHosts(t *testing.T) {
	cluster := startIsolation(t, harness.ConfigureIngestNodes([]string{"--max-channel-mbps=4", "--transcode-cores=0.1"}, []string{"--location=unlimited"}))
	ingestNode := cluster.FindNode("ingest-1")
	padded, newcomer := harness.RecordChannel(t, cluster.Cluster, "padded", "144p"), harness.RecordChannel(t, cluster.Cluster, "newcomer", "144p")
	harness.StartFFmpeg(t, harness.PhoneArguments+" -muxrate 3M"+padded.FormatOutput("srt", ingestNode.Name))
	padded.WaitForParts(t, 1)

	t.Run("handshakes with a wrong and a valid key", func(t *testing.T) {
		offender := harness.CreateIngestChannel(t, cluster.Cluster, "handshakes")
		cluster.requireNoHarm(t, func(ctx context.Context) {
			harness.StartFFmpeg(t, harness.PhoneArguments+newcomer.FormatOutput("srt", ingestNode.Name))
			repeatHandshakes(ctx, t, ingestNode.IngestAddress, "wrong-key", offender.StreamKey)
		})
		newcomer.WaitForParts(t, 1)
		assert.Less(t, strings.Count(harness.ReadTextFile(t, ingestNode.LogPath), "\n"), 400)
	})

	t.Run("padding beyond the bitrate limit, and a picture that outgrows the node", func(t *testing.T) {
		growing, recording := harness.RecordChannel(t, cluster.Cluster, "growing", "16p"), encodeGrowingRecording(t, "16x16", "1280x720")
		cluster.requireNoHarm(t, func(context.Context) {
			harness.StartFFmpeg(t, recording+growing.FormatOutput("srt", ingestNode.Name))
			for protocol, padding := range map[string]string{"srt": " -muxrate 25M", "rtmp": " -b:v 25M -maxrate 25M -bufsize 1M -nal-hrd cbr"} {
				offender := harness.RecordChannel(t, cluster.Cluster, protocol, "144p")
				harness.StartFFmpeg(t, harness.PhoneArguments+padding+offender.FormatOutput(protocol, ingestNode.Name))
			}
			harness.WaitUntil(t, "two refusals", func() bool {
				return strings.Count(harness.ReadTextFile(t, ingestNode.LogPath), "limit of 4 Mbit/s") == 2
			})
			growing.WaitForHealthReason(t, "passed through: no spare CPU")
		})
	})

	t.Run("null packets within the bitrate limit", func(t *testing.T) {
		const paddingBytesPerSecond, partCount = 50_000_000 / 8, 35
		current, node := harness.RecordChannel(t, cluster.Cluster, "null-packets", "72p"), cluster.FindNode("ingest-2")
		readLiveHeapSize := func() float64 { return harness.FetchNodeMetrics(t, node)["go_memstats_next_gc_bytes"] / 2 }
		stream, initialSize := encodeTransportStream(t, 0, 30, ""), readLiveHeapSize()
		cluster.requireNoHarm(t, func(context.Context) {
			current.SendTransportStream(t, node.Name, stream, buildNullPackets(paddingBytesPerSecond/30))
			require.NoError(t, harness.FindLoss(current.WaitForParts(t, partCount)))
			t.Logf("the live heap grew by %.1f MB", (readLiveHeapSize()-initialSize)/1e6)
			assert.Less(t, readLiveHeapSize()-initialSize, paddingBytesPerSecond*partCount*media.PartTarget.Seconds()/2, "half of the padding")
		})
	})
	require.NoError(t, harness.FindLoss(padded.ListParts()))
}

// encodeGrowingRecording returns ffmpeg's arguments for a host whose picture changes its size after one second.
func encodeGrowingRecording(t *testing.T, firstSize, secondSize string) string {
	const arguments = "-f lavfi -i color=rate=30:size=%s:duration=%d -c:v libx264 -preset ultrafast -g 30 -output_ts_offset %d" +
		" -f mpegts -mpegts_flags initial_discontinuity -"
	first, second := harness.PipeThroughFFmpeg(t, fmt.Sprintf(arguments, firstSize, 1, 0), nil), harness.PipeThroughFFmpeg(t, fmt.Sprintf(arguments, secondSize, 30, 1), nil)
	path := filepath.Join(t.TempDir(), "growing.ts")
	require.NoError(t, os.WriteFile(path, append(first, second...), 0o600))
	return "-re -i " + path + " -c copy"
}

// handshakeSocket is an SRT caller that has its cookie.
type handshakeSocket struct {
	net.Conn
	cookie, socketID uint32
}

// These are the offsets of a handshake's fields in its datagram.
const handshakeTypeOffset, cookieOffset = 36, 44

// openHandshakeSocket returns a socket that is closed when ctx ends.
func openHandshakeSocket(ctx context.Context, t *testing.T, address string) *handshakeSocket {
	conn, err := net.Dial("udp", address)
	require.NoError(t, err)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	socket := &handshakeSocket{Conn: conn}
	socket.sendHandshake(t, packet.CIFHandshake{Version: 4, HandshakeType: packet.HSTYPE_INDUCTION})
	socket.cookie = socket.readField(t, cookieOffset)
	return socket
}

func (s *handshakeSocket) sendHandshake(t *testing.T, handshake packet.CIFHandshake) {
	datagram := bytes.NewBuffer(append([]byte{0x80}, make([]byte, 15)...))
	handshake.PeerIP.Parse("127.0.0.1")
	require.NoError(t, handshake.Marshal(datagram))
	_, _ = s.Write(datagram.Bytes()) // The end of the context closes the socket.
}

func (s *handshakeSocket) sendConclusion(t *testing.T, streamID string) {
	s.socketID++
	s.sendHandshake(t, packet.CIFHandshake{
		IsRequest: true, Version: 5, HandshakeType: packet.HSTYPE_CONCLUSION, SRTSocketId: s.socketID, MaxTransmissionUnitSize: 1500,
		SynCookie: s.cookie, HasSID: true, StreamId: streamID, HasHS: true, SRTHS: &packet.CIFHandshakeExtension{},
	})
}

// readField returns a field of the next response.
func (s *handshakeSocket) readField(t *testing.T, offset int) uint32 {
	response := make([]byte, 1500)
	require.NoError(t, s.SetReadDeadline(time.Now().Add(harness.WaitTimeout)))
	_, err := s.Read(response)
	require.NoError(t, err)
	return binary.BigEndian.Uint32(response[offset:])
}

// readRejectionReason returns the number that srt_getrejectreason would, which ffmpeg does not print.
func readRejectionReason(t *testing.T, address, streamID string) int {
	socket := openHandshakeSocket(t.Context(), t, address)
	socket.sendConclusion(t, streamID)
	return int(socket.readField(t, handshakeTypeOffset)) - 1000
}

// repeatHandshakes sends 10,000 SRT conclusions a second for each stream ID, until ctx ends.
func repeatHandshakes(ctx context.Context, t *testing.T, address string, streamIDs ...string) {
	const batchSize = 50
	socket := openHandshakeSocket(ctx, t, address)
	for batches := rate.NewLimiter(10_000/batchSize, 10); batches.Wait(ctx) == nil; {
		for index := range batchSize * len(streamIDs) {
			socket.sendConclusion(t, streamIDs[index%len(streamIDs)])
		}
	}
}
