//go:build e2e

package isolation

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/node/launcher"
	"vaselka/internal/origin/native"
)

//ci:extended the bystanders may not stall
//ci:cores 4
func TestIsolationAtIngestPorts(t *testing.T) {
	config := harness.ConfigureIngestNodes(nil)
	config.ConfigureNode = func(node *launcher.NodeConfig) { node.ExtraArguments = []string{"--log-level=debug"} }
	cluster := startIsolation(t, config)
	ingestNode := cluster.FindNode("ingest-1")

	t.Run("idle unauthenticated sockets", func(t *testing.T) {
		newcomer := harness.RecordChannel(t, cluster.Cluster, "newcomer", "144p")
		cluster.requireNoHarm(t, func(context.Context) {
			for range 8400 {
				socket, err := net.Dial("tcp", ingestNode.IngestAddress)
				require.NoError(t, err)
				t.Cleanup(func() { _ = socket.Close() })
			}
			harness.StartFFmpeg(t, harness.PhoneArguments+newcomer.FormatOutput("rtmp", ingestNode.Name))
			newcomer.WaitForParts(t, 1)
		})
		assert.Contains(t, harness.ReadTextFile(t, ingestNode.LogPath), "closing unauthenticated ingest connections")
	})

	t.Run("empty RTMP video messages", func(t *testing.T) {
		channel := harness.RecordChannel(t, cluster.Cluster, "empty-messages", "144p")
		movie := harness.PipeThroughFFmpeg(t, "-f lavfi -i testsrc2=size=256x144:rate=30:duration=6"+harness.VideoOptions+" -g 30 -f flv -flvflags no_duration_filesize -", nil)
		cluster.requireNoHarm(t, func(context.Context) {
			publishWithEmptyMessages(t, ingestNode.IngestAddress, channel.StreamKey, movie)
		})
		require.NoError(t, harness.FindLoss(channel.WaitForFirstParts(t)))
	})

	t.Run("misplaced stream keys", func(t *testing.T) {
		// This key is a valid channel name too.
		const key = "secret-key-0123456789"
		_, err := cluster.Admin.ProvisionChannel(t.Context(), "shop", key)
		require.NoError(t, err)
		cluster.requireNoHarm(t, func(context.Context) {
			for _, address := range []string{ingestNode.IngestAddress, cluster.ListIngestAddresses()[0]} {
				sendMisplacedKey(t, address, key)
			}
			assert.Error(t, cluster.Admin.RevokeKey(t.Context(), "shop", key))
			assert.Error(t, cluster.Admin.DeleteChannel(t.Context(), key))
			assert.Error(t, cluster.Admin.DeleteChannel(t.Context(), cluster.AdminToken))
			for _, node := range cluster.Nodes {
				statusCode, _ := harness.FetchURL(t, fmt.Sprintf("%s/t/%s/live/%[2]s/index.m3u8?token=%[2]s", node.URL, key))
				assert.NotEqual(t, http.StatusOK, statusCode)
			}
		})
		assert.Contains(t, harness.ReadTextFile(t, ingestNode.LogPath), "encoder refused")
		for _, node := range cluster.Nodes {
			for line := range strings.Lines(harness.ReadTextFile(t, node.LogPath)) {
				assert.NotContains(t, line, key)
				assert.NotContains(t, line, cluster.AdminToken)
			}
		}
	})
}

// publishWithEmptyMessages sends an FLV movie over RTMP in real time. Video messages without a picture follow each tag.
func publishWithEmptyMessages(t *testing.T, address, streamKey string, movie []byte) {
	// These have no body, a truncated header, no configuration record, no frame, and a NAL unit of length 0.
	emptyBodies := []string{"", "\x17", "\x17\x00\x00\x00\x00", "\x27\x01\x00\x00\x00", "\x27\x01\x00\x00\x00\x00\x00\x00\x00"}
	getSendTime := func(timestamp time.Duration) time.Duration { return timestamp }
	require.NoError(t, harness.PublishMovie(t, &url.URL{Scheme: "rtmp", Host: address, Path: "/app/" + streamKey}, movie, getSendTime, emptyBodies...))
}

// sendMisplacedKey sends key in the channel's position with every protocol, and waits for the refusals.
func sendMisplacedKey(t *testing.T, address, key string) {
	source := harness.FormatSilentArguments(30, 30)
	for _, arguments := range []string{
		source + " -f flv rtmp://%s/%s/shop", source + harness.MP4Options + "http://%s/%s/shop",
		source + " -f mpegts srt://%s?connect_timeout=300&streamid=%s/shop", "-i rtmp://%s/%s/shop -f null -",
	} {
		harness.WaitUntil(t, "the refusal of "+arguments, harness.StartFFmpeg(t, fmt.Sprintf(arguments, address, key)).HasExited)
	}
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer socket.Close()
	fmt.Fprintf(socket, "PUT /shop/%s\r\n\r\n", key)

	publisher, err := native.NewPublisher(native.PublisherConfig{
		Channel: key, StreamKey: "shop", Addresses: []string{address}, Format: new(encoder.NewSession("shop", 1, time.Now())).Format(),
	})
	require.NoError(t, err)
	assert.Error(t, publisher.WaitUntilAccepted(t.Context()))
}
