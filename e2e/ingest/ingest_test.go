//go:build e2e

package ingest

import (
	"fmt"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/node/launcher"
)

// formatLadderArguments sends rungCount rungs as fragmented MP4: 36p, 54p and so on.
func formatLadderArguments(rungCount int) string {
	arguments := harness.FormatSilentArguments(30, 30)
	for index := range rungCount {
		arguments += fmt.Sprintf(" -map 0:v -s:v:%d %dx%d -b:v:%[1]d %[4]dk", index, 32*(index+2), 18*(index+2), 40*(index+1))
	}
	return arguments + harness.MP4Options
}

func TestRealEncoders(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{})
	for _, test := range []struct {
		name, arguments, frameDuration string
		expectedRungs                  []string
		expectedTargetDuration         int
	}{
		{"mp4-ladder", harness.LadderArguments + "http", "1/30", []string{"144p", "240p", "360p"}, 1},
		{"mp4-24-fps", harness.FormatSilentArguments(24, 48) + harness.MP4Options + "http", "1/24", []string{"144p"}, 2},
		{"rtmp-obs", harness.OBSArguments + "rtmp", "1001/30000", []string{"240p"}, 2},
		{"mp4-8-rungs", formatLadderArguments(8) + "http", "1/30", []string{"36p", "54p", "72p", "90p", "108p", "126p", "144p", "162p"}, 1},
		{"rtmps-60-fps", harness.FormatSilentArguments(60, 60) + " -f flv rtmps", "1/60", []string{"144p"}, 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			channel := harness.CreateIngestChannel(t, cluster, test.name)
			harness.StartFFmpeg(t, test.arguments+channel.IngestPath)
			body := channel.WaitForSegments(t, test.expectedRungs[0], 3)
			assert.Contains(t, body, fmt.Sprintf("#EXT-X-TARGETDURATION:%d\n", test.expectedTargetDuration))
			hasAudio := strings.Contains(test.arguments, harness.AudioInput)
			_, multivariant := harness.FetchURL(t, channel.PlaybackURL+"index.m3u8")
			assert.Equal(t, len(test.expectedRungs), strings.Count(multivariant, "#EXT-X-STREAM-INF"))
			assert.Equal(t, hasAudio, strings.Contains(multivariant, "mp4a.40.2"))
			for _, rung := range test.expectedRungs {
				assert.NotContains(t, channel.WaitForSegments(t, rung, 3), "GAP")
				channel.CheckDecoding(t, rung, test.frameDuration, hasAudio)
			}
			page := harness.OpenWatchPage(t, cluster, test.name)
			harness.WaitForScript(t, page, "video.getVideoPlaybackQuality().totalVideoFrames > 100")
			assert.Equal(t, hasAudio, harness.EvaluateScript[bool](t, page, "video.webkitAudioDecodedByteCount > 0"))
			t.Log(harness.EvaluateScript[string](t, page, "JSON.stringify(playback.getStatus())"))
		})
	}
	t.Run("refusals", func(t *testing.T) {
		t.Parallel()
		testEncoderRefusals(t, cluster)
	})
	t.Run("reconnect", func(t *testing.T) {
		t.Parallel()
		testEncoderReconnect(t, cluster)
	})
}

func testEncoderRefusals(t *testing.T, cluster *launcher.Cluster) {
	channel := harness.CreateIngestChannel(t, cluster, "refusals")
	source := harness.FormatSilentArguments(30, 30)
	unknownPath := strings.Replace(channel.IngestPath, "refusals", "missing", 1)
	for arguments, expected := range map[string]string{
		source + " -f flv rtmp" + channel.IngestPath + "x":              "wrong stream key",
		source + harness.MP4Options + "http" + channel.IngestPath + "x": "wrong stream key",
		source + " -f flv rtmp" + unknownPath:                           `unknown channel "missing"`,
		source + " -c:v flv -f flv rtmp" + channel.IngestPath:           `codec "Sorenson H.263" is not supported`,
	} {
		host := harness.StartFFmpeg(t, arguments)
		harness.WaitUntil(t, "the exit of ffmpeg "+arguments, host.HasExited)
		assert.Contains(t, host.Output.String(), expected)
	}
}

func testEncoderReconnect(t *testing.T, cluster *launcher.Cluster) {
	channel := harness.CreateIngestChannel(t, cluster, "reconnect")
	first := harness.StartFFmpeg(t, harness.FormatSilentArguments(30, 30)+" -f flv rtmp"+channel.IngestPath)
	timeline := regexp.MustCompile(`[0-9a-f]{16}/144p/`).FindString(channel.WaitForSegments(t, "144p", 2))
	require.NoError(t, first.Command.Process.Kill())

	second := harness.StartFFmpeg(t, harness.FormatSilentArguments(25, 25)+harness.MP4Options+"http"+channel.IngestPath)
	body := channel.WaitForPlaylist(t, "144p", "a discontinuity", func(body string) bool {
		return strings.Contains(body, "#EXT-X-DISCONTINUITY\n")
	})
	assert.Contains(t, body, timeline)

	require.NoError(t, cluster.Admin.RevokeKey(t.Context(), channel.ChannelName, channel.KeyID))
	channel.WaitForPlaylist(t, "144p", "the end", func(body string) bool { return strings.Contains(body, "#EXT-X-ENDLIST") })
	harness.WaitUntil(t, "the exit of ffmpeg", second.HasExited)
}

// TestRealEncodersSurviveAWriterCrash connects ffmpeg to one origin while another one writes its channel.
func TestRealEncodersSurviveAWriterCrash(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{})
	origins := cluster.ListNodes(topology.RoleOrigin)
	source := harness.FormatSilentArguments(30, 30)
	var channels []harness.IngestChannel
	for _, output := range []string{" -f flv rtmp", harness.MP4Options + "http"} {
		channel := harness.CreateIngestChannel(t, cluster, fmt.Sprint("survivor-", len(channels)))
		first := harness.StartFFmpeg(t, source+output+channel.IngestPath)
		channel.WaitForSegments(t, "144p", 1)
		require.NoError(t, first.Command.Process.Kill())
		harness.StartFFmpeg(t, source+output+strings.Replace(channel.IngestPath, origins[0].IngestAddress, origins[1].IngestAddress, 1))
		channels = append(channels, channel)
	}
	discontinuityPattern := regexp.MustCompile(`#EXT-X-DISCONTINUITY-SEQUENCE:1\n`)
	isUnbroken := func(body string) bool {
		return discontinuityPattern.MatchString(body) && !strings.Contains(body, "GAP") && !strings.Contains(body, "DISCONTINUITY\n")
	}
	var sequences []int
	for _, channel := range channels {
		channel.WaitForPlaylist(t, "144p", "a window of the second session", isUnbroken)
		description, err := cluster.Admin.Channel(t.Context(), channel.ChannelName)
		require.NoError(t, err)
		require.Equal(t, origins[0].Name, description.Writer)
		sequences = append(sequences, harness.FetchMediaPlaylist(t, channel.PlaybackURL+"144p.m3u8").MediaSequence)
	}

	require.NoError(t, origins[0].Signal(syscall.SIGKILL))
	for index, channel := range channels {
		harness.WaitUntil(t, "three more segments", func() bool {
			return harness.FetchMediaPlaylist(t, channel.PlaybackURL+"144p.m3u8").MediaSequence >= sequences[index]+3
		})
		body := channel.WaitForSegments(t, "144p", 1)
		assert.True(t, isUnbroken(body), body)
		channel.CheckDecoding(t, "144p", "1/30", false)
	}
}

func TestBrowserPlaysOnWhenAudioStops(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{})
	for _, player := range []struct {
		name, sessionExpression string
		openPage                func(*testing.T, *launcher.Cluster, string) *browser.Browser
	}{{"watch", "video.src", harness.OpenWatchPage}, {"hlsjs", "playback.hls", harness.OpenRecipePage}} {
		for _, channelCount := range []string{"1", "2", "6"} {
			name := player.name + "-channels-" + channelCount
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				channel := harness.CreateIngestChannel(t, cluster, name)
				harness.StartFFmpeg(t, "-re -f lavfi -i testsrc2=size=256x144:rate=30"+harness.AudioInput+":duration=6"+harness.VideoOptions+
					" -g 30 -c:a aac -ac "+channelCount+" -max_interleave_delta 100000 -f flv rtmp"+channel.IngestPath)
				channel.WaitForSegments(t, "144p", 2)
				page := player.openPage(t, cluster, name)
				require.NoError(t, page.Evaluate(t.Context(), "void (globalThis.firstSession = "+player.sessionExpression+")", nil))
				harness.WaitForScript(t, page, "video.getVideoPlaybackQuality().totalVideoFrames > 300")
				assert.True(t, harness.EvaluateScript[bool](t, page, player.sessionExpression+" === firstSession"), "one session plays throughout")
				channel.CheckDecoding(t, "144p", "1/30", true)
			})
		}
	}
}
