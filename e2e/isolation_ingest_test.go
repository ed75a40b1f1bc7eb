//go:build e2e

package e2e

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/node/launcher"
	"vaselka/internal/origin/native"
	"vaselka/internal/transport/wait"
)

func TestIsolationAtIngestPorts(t *testing.T) {
	config := configureIngestNodes(nil)
	config.ConfigureNode = func(node *launcher.NodeConfig) { node.ExtraArguments = []string{"--log-level=debug"} }
	cluster := startIsolation(t, config)
	ingestNode := cluster.FindNode("ingest-1")

	t.Run("idle unauthenticated sockets", func(t *testing.T) {
		newcomer := recordChannel(t, cluster.Cluster, "newcomer", "144p")
		cluster.requireNoHarm(t, func(context.Context) {
			for range 8400 {
				socket, err := net.Dial("tcp", ingestNode.IngestAddress)
				require.NoError(t, err)
				t.Cleanup(func() { _ = socket.Close() })
			}
			startFFmpeg(t, phoneArguments+newcomer.formatOutput("rtmp", ingestNode.Name))
			newcomer.waitForParts(t, 1)
		})
		assert.Contains(t, readTextFile(t, ingestNode.LogPath), "closing unauthenticated ingest connections")
	})

	t.Run("empty RTMP video messages", func(t *testing.T) {
		channel := recordChannel(t, cluster.Cluster, "empty-messages", "144p")
		movie := pipeThroughFFmpeg(t, "-f lavfi -i testsrc2=size=256x144:rate=30:duration=6"+videoOptions+" -g 30 -f flv -flvflags no_duration_filesize -", nil)
		cluster.requireNoHarm(t, func(context.Context) {
			publishWithEmptyMessages(t, ingestNode.IngestAddress, channel.StreamKey, movie)
		})
		require.NoError(t, findLoss(channel.waitForFirstParts(t)))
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
				statusCode, _ := fetchURL(t, fmt.Sprintf("%s/t/%s/live/%[2]s/index.m3u8?token=%[2]s", node.URL, key))
				assert.NotEqual(t, http.StatusOK, statusCode)
			}
		})
		assert.Contains(t, readTextFile(t, ingestNode.LogPath), "encoder refused")
		for _, node := range cluster.Nodes {
			for line := range strings.Lines(readTextFile(t, node.LogPath)) {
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
	require.NoError(t, publishMovie(t, &url.URL{Scheme: "rtmp", Host: address, Path: "/app/" + streamKey}, movie, getSendTime, emptyBodies...))
}

// publishMovie sends each tag of an FLV movie over RTMP, at the time since the handshake that getSendTime returns.
// A video message for each of extraBodies follows each tag. The connection stays open until the test ends.
func publishMovie(t *testing.T, target *url.URL, movie []byte, getSendTime func(timestamp time.Duration) time.Duration, extraBodies ...string) error {
	const fileHeaderSize, tagHeaderSize, tagTrailerSize, chunkStreamID, typeVideo = 13, 11, 4, 6, 9
	client := &gortmplib.Client{URL: target, Publish: true}
	err := client.Initialize(t.Context())
	if err != nil {
		return err
	}
	context.AfterFunc(t.Context(), client.Close)
	for tags, startTime := movie[fileHeaderSize:], time.Now(); len(tags) > 0 && err == nil; {
		size, timestamp := binary.BigEndian.Uint32(tags[1:])>>8, binary.BigEndian.Uint32(tags[4:])>>8
		// The client has declared a chunk size of 64 KiB, so each message is one chunk of type 0.
		sendMessage := func(messageType byte, body []byte) {
			header := []byte{chunkStreamID, tags[4], tags[5], tags[6], 0, byte(len(body) >> 8), byte(len(body)), messageType, 1, 0, 0, 0}
			_, writeError := client.NetConn().Write(slices.Concat(header, body))
			err = cmp.Or(err, writeError)
		}
		wait.Sleep(t.Context(), getSendTime(time.Duration(timestamp)*time.Millisecond)-time.Since(startTime))
		sendMessage(tags[0], tags[tagHeaderSize:][:size])
		for _, body := range extraBodies {
			sendMessage(typeVideo, []byte(body))
		}
		tags = tags[tagHeaderSize+size+tagTrailerSize:]
	}
	return err
}

// sendMisplacedKey sends key in the channel's position with every protocol, and waits for the refusals.
func sendMisplacedKey(t *testing.T, address, key string) {
	source := formatSilentArguments(30, 30)
	for _, arguments := range []string{
		source + " -f flv rtmp://%s/%s/shop", source + mp4Options + "http://%s/%s/shop",
		source + " -f mpegts srt://%s?connect_timeout=300&streamid=%s/shop", "-i rtmp://%s/%s/shop -f null -",
	} {
		waitUntil(t, "the refusal of "+arguments, startFFmpeg(t, fmt.Sprintf(arguments, address, key)).hasExited)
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
