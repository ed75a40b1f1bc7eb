//go:build e2e

package delivery

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media/avc"
	"vaselka/internal/node/launcher"
)

func TestStockClientsPlayThroughFaults(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{})
	host := harness.StartChannel(t, cluster, "shop")
	playlistURL := cluster.ListNodes(topology.RoleEdge)[0].URL + "/live/shop/240p.m3u8"
	page := harness.OpenRecipePage(t, cluster, "shop")
	require.NoError(t, page.Evaluate(t.Context(), `void (globalThis.firstSession = playback.hls)`, nil))
	reader := startFFmpegReader(t, playlistURL)
	waitUntilBothPlayPast(t, time.Now(), page, reader)

	channel, err := cluster.Admin.Channel(t.Context(), "shop")
	require.NoError(t, err)
	cluster.FindNode(channel.Writer).Kill()
	waitUntilBothPlayPast(t, time.Now().Add(2*time.Second), page, reader)
	assert.Zero(t, reader.countJumps(), "a takeover loses no frame")

	for rungIndex := range encoder.RungCount {
		host.SetRungStopped(rungIndex, true)
	}
	harness.WaitUntil(t, "two gap segments", func() bool {
		_, body := harness.FetchURL(t, playlistURL)
		return strings.Count(body, "#EXT-X-GAP") >= 2
	})
	for rungIndex := range encoder.RungCount {
		host.SetRungStopped(rungIndex, false)
	}
	waitUntilBothPlayPast(t, time.Now().Add(2*time.Second), page, reader)
	assert.Equal(t, 1, reader.countJumps(), "frames jump once, at the marked loss")

	require.NoError(t, cluster.FindNode(channel.Writer).Start())
	require.NoError(t, cluster.FindNode(channel.Writer).WaitUntilHealthy(t.Context()))
	harness.WaitUntil(t, "three stores", func() bool {
		channel, err = cluster.Admin.Channel(t.Context(), "shop")
		return err == nil && len(channel.Stores) == 3
	})
	for _, name := range channel.Stores[:2] {
		require.NoError(t, cluster.FindNode(name).Signal(syscall.SIGKILL))
	}
	waitUntilBothPlayPast(t, time.Now().Add(5*time.Second), page, reader)
	assert.LessOrEqual(t, reader.countJumps(), 2, "frames jump at most once more, at the new timeline")
	assert.True(t, harness.EvaluateScript[bool](t, page, "playback.hls === firstSession"), "one hls.js session plays throughout")
}

func waitUntilBothPlayPast(t *testing.T, captureTime time.Time, page *browser.Browser, reader *ffmpegReader) {
	t.Helper()
	harness.WaitUntil(t, "hls.js to play on", func() bool {
		return harness.EvaluateScript[float64](t, page, "playback.getCaptureTime() ?? 0") > float64(captureTime.UnixMilli())
	})
	harness.WaitUntil(t, "ffmpeg to read on", func() bool {
		reader.mutex.Lock()
		defer reader.mutex.Unlock()
		require.NoError(t, reader.err)
		return len(reader.frames) > 0 && reader.frames[len(reader.frames)-1].CaptureTime.After(captureTime)
	})
}

// ffmpegReader collects the frames that ffmpeg reads from a playlist.
type ffmpegReader struct {
	mutex  sync.Mutex
	frames []encoder.FrameInfo
	err    error
}

// startFFmpegReader has ffmpeg decode the frames and also copy them, unchanged, to its standard output.
func startFFmpegReader(t *testing.T, playlistURL string) *ffmpegReader {
	command := exec.CommandContext(t.Context(), "ffmpeg", "-v", "error", "-err_detect", "explode", "-i", playlistURL,
		"-map", "0:v", "-c", "copy", "-flush_packets", "1", "-f", "data", "-", "-map", "0:v", "-f", "null", "/dev/null")
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())

	var grayPictures [2][]byte
	for index := range grayPictures {
		grayPictures[index], err = avc.BuildGrayPicture(new(encoder.NewSession("shop", 1, time.Now())).Format().Video[0].SPS, index)
		require.NoError(t, err)
	}
	reader := new(ffmpegReader)
	var task sync.WaitGroup
	task.Go(func() {
		scanner := bufio.NewScanner(output)
		scanner.Split(splitFrames)
		followsGray := false
		for scanner.Scan() {
			if slices.ContainsFunc(grayPictures[:], func(picture []byte) bool { return bytes.Equal(picture, scanner.Bytes()) }) {
				followsGray = true // ffmpeg loads gaps.
				continue
			}
			frame, err := encoder.VerifyFrame(scanner.Bytes())
			reader.mutex.Lock()
			if count := len(reader.frames); followsGray && (count == 0 || frame.Index == reader.frames[count-1].Index+1) {
				err = errors.Join(err, fmt.Errorf("a gray picture precedes frame %d, but no frame was lost", frame.Index))
			}
			followsGray = false
			reader.frames, reader.err = append(reader.frames, frame), errors.Join(reader.err, err)
			reader.mutex.Unlock()
		}
		err := command.Wait()
		reader.mutex.Lock()
		defer reader.mutex.Unlock()
		reader.err = fmt.Errorf("ffmpeg has exited (%w): %s", err, &errorOutput)
	})
	t.Cleanup(task.Wait)
	return reader
}

// splitFrames is a bufio.SplitFunc. A synthetic frame is two length-prefixed NAL units.
func splitFrames(data []byte, _ bool) (size int, frame []byte, err error) {
	const prefixSize = 4
	for range 2 {
		if size+prefixSize > len(data) {
			return 0, nil, nil
		}
		size += prefixSize + int(binary.BigEndian.Uint32(data[size:]))
	}
	if size > len(data) {
		return 0, nil, nil
	}
	return size, data[:size], nil
}

// countJumps returns the number of frames that do not follow their predecessor.
func (r *ffmpegReader) countJumps() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	jumpCount := 0
	for index := 1; index < len(r.frames); index++ {
		if r.frames[index].Index != r.frames[index-1].Index+1 {
			jumpCount++
		}
	}
	return jumpCount
}
