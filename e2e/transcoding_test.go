//go:build e2e

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/control/admin"
	"vaselka/internal/ingest/transcoder"
	"vaselka/internal/media"
)

func (s *recordedChannel) waitForHealthReason(t *testing.T, expected string) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("the health reason %q", expected), func() bool {
		health, _ := s.fetchHealth(t)
		return strings.Contains(health.Reason, expected) && health.State != admin.HealthOK
	})
}

func TestTranscodingOnACluster(t *testing.T) {
	t.Parallel()
	const passphrase = "correct-passphrase"
	passphrasePath := filepath.Join(t.TempDir(), "passphrase")
	require.NoError(t, os.WriteFile(passphrasePath, []byte(passphrase), 0o600))
	cluster := startCluster(t, configureIngestNodes([]string{"--transcode-cores=0.001"}, nil, []string{"--srt-passphrase-file=" + passphrasePath},
		[]string{"--location=elsewhere", "--video-encoder=" + transcoder.DefaultEncoder + ` -g 1 -bsf:v noise=drop=mod(n\,3)`}))

	t.Run("ordinary hosts", func(t *testing.T) {
		var channels []*recordedChannel
		for _, codec := range []string{"libmp3lame", "pcm_alaw -ar 8000", "pcm_s16le"} {
			channels = append(channels, recordChannel(t, cluster, fmt.Sprint("audio-", len(channels)), "144p"))
			startFFmpeg(t, phoneArguments+" -c:a "+codec+channels[len(channels)-1].formatOutput("rtmp", "ingest-2"))
		}
		encrypted, growing, dropping := recordChannel(t, cluster, "encrypted", "144p"), recordChannel(t, cluster, "growing", "360p"), recordChannel(t, cluster, "dropping", "144p")
		startFFmpeg(t, phoneArguments+" -pes_payload_size 0"+encrypted.formatOutput("srt", "ingest-3")+
			"&latency=3000000&kmrefreshrate=100&kmpreannounce=40&passphrase="+passphrase)
		intruder := startFFmpeg(t, phoneArguments+encrypted.formatOutput("srt", "ingest-3")+"&passphrase=wrong-passphrase")
		startFFmpeg(t, encodeGrowingRecording(t, "128x72", "640x360")+growing.formatOutput("srt", "ingest-2"))
		startFFmpeg(t, phoneArguments+dropping.formatOutput("rtmp", "ingest-4"))

		for _, current := range append(channels, encrypted) {
			waitUntil(t, "parts of "+current.ChannelName, func() bool { return len(current.listParts()) >= 20 })
			require.NoError(t, findLoss(current.listParts()), current.ChannelName)
			require.True(t, slices.ContainsFunc(current.listParts()[19].frames, func(frame media.Frame) bool {
				const maxSilentFrameSize = 20
				return frame.Track == media.AudioTrack && len(frame.Data) > maxSilentFrameSize
			}), current.ChannelName)
		}
		growing.waitForParts(t, 1)
		encrypted.waitForHealthReason(t, "the SRT latency is 3.0 s")
		dropping.waitForHealthReason(t, "the transcoder on ingest-4 drops")
		waitUntil(t, "the exit of the host with a wrong passphrase", intruder.hasExited)
		assert.Contains(t, readTextFile(t, cluster.FindNode("ingest-3").LogPath), "the SRT passphrase is wrong")
	})

	t.Run("a full node uses another, and outlives it", func(t *testing.T) {
		current := recordChannel(t, cluster, "placed", "72p")
		current.updateSettings(t, admin.SettingsPatch{Ladder: &smallLadder})
		host := startFFmpeg(t, phoneArguments+current.formatOutput("rtmp", "ingest-1"))
		waitForAnotherNode := func(previous string) (name string) {
			waitUntil(t, "a transcoder on another node", func() bool {
				_, input := current.fetchHealth(t)
				name = input.TranscoderNode
				return name != "" && name != previous
			})
			current.waitForParts(t, 5)
			return name
		}
		first := waitForAnotherNode("")
		cluster.FindNode(first).Kill()
		require.ElementsMatch(t, []string{"ingest-2", "ingest-3"}, []string{first, waitForAnotherNode(first)})
		require.NoError(t, findLoss(current.listParts()))
		require.False(t, host.hasExited())
	})
}
