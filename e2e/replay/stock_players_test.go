//go:build e2e

package replay

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/lab/load/browser"
)

// grayIndex is what the picture of a gap shows.
const grayIndex = 14*27 + 14

// decodeIndexes returns the index that each picture of an input shows. ffmpeg must report no error.
func decodeIndexes(t *testing.T, inputArguments string, input []byte) (indexes []int) {
	samples := harness.PipeThroughFFmpeg(t, "-v error "+inputArguments+" -an -fps_mode passthrough -vf scale=8:2:flags=neighbor -pix_fmt yuv420p -f rawvideo -", input)
	for picture := range slices.Chunk(samples, 8*2*3/2) {
		readDigit := func(luma byte) int { return (int(luma) - 16 + 4) / 8 }
		indexes = append(indexes, 27*readDigit(picture[6])+readDigit(picture[1]))
	}
	return indexes
}

func removeGray(indexes []int) []int {
	return slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return index == grayIndex })
}

// observeFramesScript records the index of each frame that the page's video presents, with the result of the global function describeFrame.
const observeFramesScript = `{
	globalThis.shown = [];
	const context = new OffscreenCanvas(8, 2).getContext("2d", { willReadFrequently: true });
	const readDigit = (x) => Math.round(context.getImageData(x, 0, 1, 1).data[1] * 219 / 255 / 8);
	globalThis.readIndex = (picture = video) => (context.drawImage(picture, 0, 0, 8, 2), 27 * readDigit(6) + readDigit(1));
	const observe = () => video.requestVideoFrameCallback((_, { mediaTime }) => {
		// The picture that a canvas gets can be newer than the one that the callback names.
		const frame = new VideoFrame(video);
		const index = readIndex(frame);
		if (Math.abs(frame.timestamp - 1e6 * mediaTime) < 1000) requestAnimationFrame(() => shown.push({ index, mediaTime, text: globalThis.describeFrame?.() }));
		frame.close();
		observe();
	});
	observe();
}`

// checkShownIndexes allows dropped frames, but no missing second other than skippableSeconds.
func checkShownIndexes(t *testing.T, page browser.Page, expected []int, skippableSeconds ...int) {
	shown := slices.Compact(removeGray(harness.EvaluateScript[[]int](t, page, "shown.map(({ index }) => index)")))
	assert.True(t, slices.IsSorted(shown), "the order of %v", shown)
	assert.Subset(t, expected, shown)
	listSeconds := func(indexes []int) (seconds []int) {
		for _, index := range indexes {
			seconds = append(seconds, index/frameRate)
		}
		return slices.DeleteFunc(slices.Compact(seconds), func(second int) bool { return slices.Contains(skippableSeconds, second) })
	}
	assert.Equal(t, listSeconds(expected), listSeconds(shown))
}

func TestFFmpegPlaysReplayClipsAndThumbnails(t *testing.T) {
	t.Parallel()
	s := startShow(t)
	expected := s.writeVariedShow()
	harness.WaitForAnswer(t, s.formatURL("index.m3u8"), http.StatusOK, "")
	for variant := range 3 {
		assert.Equal(t, removeGray(expected), removeGray(decodeIndexes(t, fmt.Sprintf("-i %s -map 0:p:%d:v", s.formatURL("index.m3u8"), variant), nil)), "variant %d", variant)
	}
	for _, name := range []string{"index.m3u8", "clip.mp4"} {
		byDates := fmt.Sprintf("-i %s?start_date=%s&end_date=%s", s.formatURL(name), s.formatDate(3.5), s.formatDate(11.2))
		assert.Equal(t, expected[3*frameRate:9*frameRate], removeGray(decodeIndexes(t, byDates, nil)), name)
		assert.Equal(t, removeGray(expected[9*frameRate:11*frameRate]), removeGray(decodeIndexes(t, "-i "+s.formatURL(name+"?cue=scarf"), nil)), name)
	}
	duration, err := strconv.ParseFloat(strings.TrimSpace(harness.RunProgram(t, "ffprobe", "-v", "warning", "-show_entries", "format=duration", "-of", "csv=p=0", s.formatURL("clip.mp4"))), 64)
	require.NoError(t, err)
	assert.InDelta(t, 15, duration, 0.1)
	harness.PipeThroughFFmpeg(t, "-v error -i "+s.formatURL("clip.mp4")+" -f null -", nil)
	assert.InDelta(t, 12*frameRate, decodeIndexes(t, "-ss 12 -i "+s.formatURL("clip.mp4")+" -frames:v 1", nil)[0], 2, "a seek in the file")

	for _, index := range []int{0, 29, 30, 7*frameRate + 11, 11*frameRate + 4, 15*frameRate - 1} {
		statusCode, image := harness.FetchURL(t, s.formatURL("thumbnail.jpg?date="+s.formatDate(float64(index)/frameRate)))
		require.Equal(t, http.StatusOK, statusCode, image)
		assert.Equal(t, []int{index}, decodeIndexes(t, "-f jpeg_pipe -i -", []byte(image)))
	}
}

func TestSeeksAndThumbnailsWithinLongGroupsOfReorderedPictures(t *testing.T) {
	t.Parallel()
	s := startShow(t)
	s.addCounter(6, "-g 90 -profile:v high -bf 3 -b_strategy 0", 72)
	s.addCounter(6, "-g 60 -profile:v high -bf 3 -b_strategy 0", 108)
	s.writeEnd()
	harness.WaitForAnswer(t, s.formatURL("index.m3u8"), http.StatusOK, "")
	all := decodeIndexes(t, "-i "+s.formatURL("clip.mp4"), nil)
	require.Len(t, all, 12*frameRate)
	for _, second := range []int{2, 5, 9} {
		indexes := decodeIndexes(t, fmt.Sprintf("-ss %d -i %s", second, s.formatURL("clip.mp4")), nil)
		assert.InDelta(t, second*frameRate, indexes[0], 2)
		assert.Equal(t, all[indexes[0]:], indexes, "the pictures after a seek to %d s", second)
	}
	for _, index := range []int{28, 29, 30, 31, 45, 58, 59, 60, 61} {
		statusCode, image := harness.FetchURL(t, s.formatURL("thumbnail.jpg?date="+s.formatDate(float64(index)/frameRate)))
		require.Equal(t, http.StatusOK, statusCode, image)
		assert.Equal(t, []int{index}, decodeIndexes(t, "-f jpeg_pipe -i -", []byte(image)))
	}
}

func TestBrowsersPlayReplayAndClips(t *testing.T) {
	t.Parallel()
	s := startShow(t)
	expected := s.writeVariedShow()
	harness.WaitForAnswer(t, s.formatURL("index.m3u8"), http.StatusOK, "")
	for _, player := range stockPlayers {
		t.Run(player.name, func(t *testing.T) {
			page := player.openPage(t, s.formatURL(""))
			harness.WaitForScript(t, page, "video.ended")
			checkShownIndexes(t, page, expected)
		})
	}
}

// stockPlayer has its default settings. Its start uses the variable url, which is the recording's directory.
type stockPlayer struct{ name, scriptPath, start string }

var stockPlayers = []stockPlayer{
	{"hls.js", "hls.js/dist/hls.js", `const player = new Hls(); player.loadSource(url + "index.m3u8"); player.attachMedia(video)`},
	{"Shaka", "shaka-player/dist/shaka-player.compiled.js", `const player = new shaka.Player(); await player.attach(video); await player.load(url + "index.m3u8")`},
	{"MP4", "hls.js/dist/hls.js", `video.src = url + "clip.mp4"`},
}

func (p stockPlayer) openPage(t *testing.T, directoryURL string) browser.Page {
	page := harness.OpenPage(t, harness.ServeExamples(t))
	runScript(t, page, fmt.Sprintf(`(async (url) => {
		document.body.innerHTML = '<video id="video" muted autoplay crossorigin></video>';
		await new Promise((onload) => document.head.append(Object.assign(document.createElement("script"), { src: "/node_modules/%s", onload })));
		%s
		%s;
	})(%q)`, p.scriptPath, observeFramesScript, p.start, directoryURL))
	return page
}
