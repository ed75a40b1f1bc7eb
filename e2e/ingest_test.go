//go:build e2e

package e2e

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/node/launcher"
)

// ffmpeg arguments. The pictures are small, so that several encoders run in real time on two cores.
const (
	audioInput   = " -re -f lavfi -i sine=frequency=440:sample_rate=44100"
	videoOptions = " -c:v libx264 -preset ultrafast -pix_fmt yuv420p -sc_threshold 0"
	mp4Options   = " -f mp4 -movflags empty_moov+default_base_moof+skip_trailer+delay_moov -frag_duration 200000" +
		" -flush_packets 1 -method PUT -send_expect_100 1 "
	// ladderArguments lists the rungs out of order, and gives only one of them B-frames.
	ladderArguments = "-re -f lavfi -i testsrc2=size=640x360:rate=30" + audioInput +
		" -filter_complex [0:v]split=3[a][b][v1];[a]scale=426:240[v0];[b]scale=256:144[v2]" +
		" -map [v0] -map [v1] -map [v2] -map 1:a" + videoOptions +
		" -g 30 -bf:v:1 2 -b:v:0 300k -b:v:1 700k -b:v:2 100k -c:a aac -b:a 64k" + mp4Options
	// obsArguments resemble the defaults of OBS: High profile, B-frames and a keyframe every 2 s. The video is portrait.
	obsArguments = "-re -f lavfi -i testsrc2=size=240x426:rate=30000/1001" + audioInput + videoOptions +
		" -profile:v high -coder cabac -8x8dct 1 -bf 2 -g 60 -b:v 400k -c:a aac -f flv "
)

func formatSilentArguments(frameRate, keyframeInterval int) string {
	return fmt.Sprintf("-re -f lavfi -i testsrc2=size=256x144:rate=%d%s -g %d", frameRate, videoOptions, keyframeInterval)
}

// formatLadderArguments sends rungCount rungs as fragmented MP4: 36p, 54p and so on.
func formatLadderArguments(rungCount int) string {
	arguments := formatSilentArguments(30, 30)
	for index := range rungCount {
		arguments += fmt.Sprintf(" -map 0:v -s:v:%d %dx%d -b:v:%[1]d %[4]dk", index, 32*(index+2), 18*(index+2), 40*(index+1))
	}
	return arguments + mp4Options
}

// ffmpegHost is a running ffmpeg that publishes a channel.
type ffmpegHost struct {
	command *exec.Cmd
	exited  chan struct{}
	// output may be read once exited is closed.
	output strings.Builder
}

func startFFmpeg(t testing.TB, arguments string) *ffmpegHost {
	t.Helper()
	host := &ffmpegHost{exited: make(chan struct{})}
	host.command = exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-nostdin -v warning "+arguments)...)
	host.command.Stderr = &host.output
	require.NoError(t, host.command.Start())
	go func() {
		_ = host.command.Wait()
		close(host.exited)
	}()
	t.Cleanup(func() {
		if <-host.exited; t.Failed() {
			t.Logf("ffmpeg %s\n%s", arguments, &host.output)
		}
	})
	return host
}

func (h *ffmpegHost) hasExited() bool {
	select {
	case <-h.exited:
		return true
	default:
		return false
	}
}

// ingestChannel is a channel and the URLs of one origin and one edge for it.
type ingestChannel struct {
	admin.IssuedKey
	ingestPath  string
	playbackURL string
}

func createIngestChannel(t testing.TB, cluster *launcher.Cluster, name string) ingestChannel {
	t.Helper()
	key, err := cluster.Admin.ProvisionChannel(t.Context(), name, "")
	require.NoError(t, err)
	return ingestChannel{
		IssuedKey:   key,
		ingestPath:  fmt.Sprintf("://%s/%s/%s", cluster.ListIngestAddresses()[0], name, key.StreamKey),
		playbackURL: fmt.Sprintf("%s/live/%s/", cluster.ListNodes(topology.RoleEdge)[0].URL, name),
	}
}

// waitForPlaylist returns the first playlist of a rung that satisfies condition.
func (c ingestChannel) waitForPlaylist(t *testing.T, rung, description string, condition func(string) bool) (body string) {
	t.Helper()
	waitUntil(t, description, func() bool {
		var statusCode int
		statusCode, body = fetchURL(t, c.playbackURL+rung+".m3u8")
		return statusCode == http.StatusOK && condition(body)
	})
	return body
}

func (c ingestChannel) waitForSegments(t *testing.T, rung string, count int) string {
	t.Helper()
	return c.waitForPlaylist(t, rung, "segments", func(body string) bool { return strings.Count(body, "#EXTINF") >= count })
}

var videoTimestampPattern = regexp.MustCompile(`(?m)^0, +-?\d+, +(-?\d+),`)

// checkDecoding decodes three seconds of a rung, whose presentation times must advance by exactly one frame.
func (c ingestChannel) checkDecoding(t *testing.T, rung string, frameRate string, hasAudio bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "ffmpeg", "-v", "warning", "-xerror", "-err_detect", "explode",
		"-i", c.playbackURL+rung+".m3u8", "-t", "3", "-fps_mode", "passthrough", "-enc_time_base:v", frameRate, "-f", "framecrc", "-")
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	output, err := command.Output()
	require.NoError(t, err, "%s: %s", rung, &errorOutput)
	assert.Equal(t, hasAudio, strings.Contains(string(output), "\n1,"), "audio of %s", rung)
	matches := videoTimestampPattern.FindAllStringSubmatch(string(output), -1)
	require.Greater(t, len(matches), 60, rung)
	firstTime, _ := strconv.Atoi(matches[0][1])
	for index, match := range matches {
		require.Equal(t, strconv.Itoa(firstTime+index), match[1], "presentation time of frame %d of %s", index, rung)
	}
}

func TestRealEncoders(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, launcher.Config{})
	for _, test := range []struct {
		name, arguments, frameDuration string
		expectedRungs                  []string
		expectedTargetDuration         int
	}{
		{"mp4-ladder", ladderArguments + "http", "1/30", []string{"144p", "240p", "360p"}, 1},
		{"mp4-24-fps", formatSilentArguments(24, 48) + mp4Options + "http", "1/24", []string{"144p"}, 2},
		{"rtmp-obs", obsArguments + "rtmp", "1001/30000", []string{"240p"}, 2},
		{"mp4-8-rungs", formatLadderArguments(8) + "http", "1/30", []string{"36p", "54p", "72p", "90p", "108p", "126p", "144p", "162p"}, 1},
		{"rtmps-60-fps", formatSilentArguments(60, 60) + " -f flv rtmps", "1/60", []string{"144p"}, 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			channel := createIngestChannel(t, cluster, test.name)
			startFFmpeg(t, test.arguments+channel.ingestPath)
			body := channel.waitForSegments(t, test.expectedRungs[0], 3)
			assert.Contains(t, body, fmt.Sprintf("#EXT-X-TARGETDURATION:%d\n", test.expectedTargetDuration))
			hasAudio := strings.Contains(test.arguments, audioInput)
			_, multivariant := fetchURL(t, channel.playbackURL+"index.m3u8")
			assert.Equal(t, len(test.expectedRungs), strings.Count(multivariant, "#EXT-X-STREAM-INF"))
			assert.Equal(t, hasAudio, strings.Contains(multivariant, "mp4a.40.2"))
			for _, rung := range test.expectedRungs {
				assert.NotContains(t, channel.waitForSegments(t, rung, 3), "GAP")
				channel.checkDecoding(t, rung, test.frameDuration, hasAudio)
			}
			page := openWatchPage(t, cluster, test.name)
			waitForScript(t, page, "video.getVideoPlaybackQuality().totalVideoFrames > 100")
			assert.Equal(t, hasAudio, evaluateScript[bool](t, page, "video.webkitAudioDecodedByteCount > 0"))
			t.Log(evaluateScript[string](t, page, "JSON.stringify(playback.getStatus())"))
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
	channel := createIngestChannel(t, cluster, "refusals")
	source := formatSilentArguments(30, 30)
	unknownPath := strings.Replace(channel.ingestPath, "refusals", "missing", 1)
	for arguments, expected := range map[string]string{
		source + " -f flv rtmp" + channel.ingestPath + "x":      "wrong stream key",
		source + mp4Options + "http" + channel.ingestPath + "x": "wrong stream key",
		source + " -f flv rtmp" + unknownPath:                   `unknown channel "missing"`,
		source + " -c:v flv -f flv rtmp" + channel.ingestPath:   `codec "Sorenson H.263" is not supported`,
	} {
		host := startFFmpeg(t, arguments)
		waitUntil(t, "the exit of ffmpeg "+arguments, host.hasExited)
		assert.Contains(t, host.output.String(), expected)
	}
}

func testEncoderReconnect(t *testing.T, cluster *launcher.Cluster) {
	channel := createIngestChannel(t, cluster, "reconnect")
	first := startFFmpeg(t, formatSilentArguments(30, 30)+" -f flv rtmp"+channel.ingestPath)
	timeline := regexp.MustCompile(`[0-9a-f]{16}/144p/`).FindString(channel.waitForSegments(t, "144p", 2))
	require.NoError(t, first.command.Process.Kill())

	second := startFFmpeg(t, formatSilentArguments(25, 25)+mp4Options+"http"+channel.ingestPath)
	body := channel.waitForPlaylist(t, "144p", "a discontinuity", func(body string) bool {
		return strings.Contains(body, "#EXT-X-DISCONTINUITY\n")
	})
	assert.Contains(t, body, timeline)

	require.NoError(t, cluster.Admin.RevokeKey(t.Context(), channel.ChannelName, channel.KeyID))
	channel.waitForPlaylist(t, "144p", "the end", func(body string) bool { return strings.Contains(body, "#EXT-X-ENDLIST") })
	waitUntil(t, "the exit of ffmpeg", second.hasExited)
}

// TestRealEncodersSurviveAWriterCrash connects ffmpeg to one origin while another one writes its channel.
func TestRealEncodersSurviveAWriterCrash(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, launcher.Config{})
	origins := cluster.ListNodes(topology.RoleOrigin)
	source := formatSilentArguments(30, 30)
	var channels []ingestChannel
	for _, output := range []string{" -f flv rtmp", mp4Options + "http"} {
		channel := createIngestChannel(t, cluster, fmt.Sprint("survivor-", len(channels)))
		first := startFFmpeg(t, source+output+channel.ingestPath)
		channel.waitForSegments(t, "144p", 1)
		require.NoError(t, first.command.Process.Kill())
		startFFmpeg(t, source+output+strings.Replace(channel.ingestPath, origins[0].IngestAddress, origins[1].IngestAddress, 1))
		channels = append(channels, channel)
	}
	discontinuityPattern := regexp.MustCompile(`#EXT-X-DISCONTINUITY-SEQUENCE:1\n`)
	isUnbroken := func(body string) bool {
		return discontinuityPattern.MatchString(body) && !strings.Contains(body, "GAP") && !strings.Contains(body, "DISCONTINUITY\n")
	}
	var sequences []int
	for _, channel := range channels {
		channel.waitForPlaylist(t, "144p", "a window of the second session", isUnbroken)
		description, err := cluster.Admin.Channel(t.Context(), channel.ChannelName)
		require.NoError(t, err)
		require.Equal(t, origins[0].Name, description.Writer)
		sequences = append(sequences, fetchMediaPlaylist(t, channel.playbackURL+"144p.m3u8").MediaSequence)
	}

	require.NoError(t, origins[0].Signal(syscall.SIGKILL))
	for index, channel := range channels {
		waitUntil(t, "three more segments", func() bool {
			return fetchMediaPlaylist(t, channel.playbackURL+"144p.m3u8").MediaSequence >= sequences[index]+3
		})
		body := channel.waitForSegments(t, "144p", 1)
		assert.True(t, isUnbroken(body), body)
		channel.checkDecoding(t, "144p", "1/30", false)
	}
}

func TestBrowserPlaysOnWhenAudioStops(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, launcher.Config{})
	for _, player := range []struct {
		name, sessionExpression string
		openPage                func(*testing.T, *launcher.Cluster, string) *browser.Browser
	}{{"watch", "video.src", openWatchPage}, {"hlsjs", "playback.hls", openRecipePage}} {
		for _, channelCount := range []string{"1", "2", "6"} {
			name := player.name + "-channels-" + channelCount
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				channel := createIngestChannel(t, cluster, name)
				startFFmpeg(t, "-re -f lavfi -i testsrc2=size=256x144:rate=30"+audioInput+":duration=6"+videoOptions+
					" -g 30 -c:a aac -ac "+channelCount+" -max_interleave_delta 100000 -f flv rtmp"+channel.ingestPath)
				channel.waitForSegments(t, "144p", 2)
				page := player.openPage(t, cluster, name)
				require.NoError(t, page.Evaluate(t.Context(), "void (globalThis.firstSession = "+player.sessionExpression+")", nil))
				waitForScript(t, page, "video.getVideoPlaybackQuality().totalVideoFrames > 300")
				assert.True(t, evaluateScript[bool](t, page, player.sessionExpression+" === firstSession"), "one session plays throughout")
				channel.checkDecoding(t, "144p", "1/30", true)
			})
		}
	}
}
