//go:build e2e

package replay

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/media/bitstream"
	"vaselka/internal/node/launcher"
)

// Each run of captionPeriod frames erases the screen, loads one pop-on caption, and displays it from captionStartIndex on.
// The counter's pictures repeat after captionPeriod such runs.
const captionPeriod, captionStartIndex = 27, 15

// encodeCaptionPair returns the CEA-608 byte pair of a frame, without parity.
func encodeCaptionPair(frameIndex int) string {
	const erase, resumeLoading, eraseHidden, lastRow, flip, accentedE = "\x14\x2c", "\x14\x20", "\x14\x2e", "\x14\x70", "\x14\x2f", "\x5c"
	pairs := fmt.Sprintf("%-*s%s", 2*captionStartIndex, fmt.Sprintf("%sCaf%s <b> %02d", erase+resumeLoading+eraseHidden+lastRow, accentedE, frameIndex/captionPeriod%captionPeriod), flip)
	return (pairs + string(make([]byte, 2*captionPeriod)))[2*(frameIndex%captionPeriod):][:2]
}

// addCaptionData puts one byte pair into each picture of an FLV movie.
func addCaptionData(movie []byte) []byte {
	const fileHeaderSize, tagHeaderSize, videoHeaderSize, tagTrailerSize, typeVideo, packetPicture = 13, 11, 5, 4, 9, 1
	captioned, firstTime := slices.Clone(movie[:fileHeaderSize]), -1
	for tags := movie[fileHeaderSize:]; len(tags) > 0; {
		size := tagHeaderSize + int(binary.BigEndian.Uint32(tags[1:])>>8)
		tag := slices.Clone(tags[:size])
		if tags = tags[size+tagTrailerSize:]; tag[0] == typeVideo && tag[tagHeaderSize+1] == packetPicture {
			presentationTime := int(binary.BigEndian.Uint32(tag[4:])>>8 + binary.BigEndian.Uint32(tag[tagHeaderSize+2:])>>8)
			if firstTime < 0 {
				firstTime = presentationTime
			}
			pair := encodeCaptionPair(((presentationTime-firstTime)*frameRate + 500) / 1000)
			tag = slices.Concat(tag[:tagHeaderSize+videoHeaderSize], bitstream.InsertCaptions(tag[tagHeaderSize+videoHeaderSize:], []byte("\xfc"+pair)))
			binary.BigEndian.PutUint32(tag, typeVideo<<24|uint32(len(tag)-tagHeaderSize))
		}
		captioned = binary.BigEndian.AppendUint32(append(captioned, tag...), uint32(len(tag)))
	}
	return captioned
}

// startCounterShow publishes the counter, with B-frames, in real time to a cluster that records it.
func startCounterShow(t *testing.T, editMovie func([]byte) []byte) *launcher.Cluster {
	config := harness.ConfigureIngestNodes([]string{"--transcode-cores=0"})
	config.NodeCounts[topology.RoleControl], config.NodeCounts[topology.RoleArchiver] = 1, 1
	cluster := harness.StartCluster(t, config)
	movie := editMovie(harness.PipeThroughFFmpeg(t, fmt.Sprintf("%s,trim=end_frame=%d,loop=-1:%[2]d,setpts=N/%d/TB -t 240 -r %[3]d%s -g %[3]d -profile:v high -bf 2 -b_strategy 0 -flvflags no_duration_filesize -f flv -",
		harness.FormatCounterInput(frameRate, captionPeriod), captionPeriod*captionPeriod, frameRate, harness.VideoOptions), nil))
	channel := harness.CreateIngestChannel(t, cluster, "shop")
	target := &url.URL{Scheme: "rtmp", Host: cluster.ListNodes(topology.RoleIngest)[0].IngestAddress, Path: "/app/" + channel.StreamKey}
	go func() {
		_ = harness.PublishMovie(t, target, movie, func(timestamp time.Duration) time.Duration { return timestamp })
	}() // The show's end is an error.
	harness.WaitUntilPlaying(t, cluster, "shop")
	return cluster
}

const describeCaptionsScript = `globalThis.describeFrame = () => [...document.querySelectorAll("#captions p")].map((line) => line.innerText).join("|")`

type captionedFrame struct {
	Index int
	Text  string
}

// checkEmbeddedCaptions waits for a caption's first and last frame. Any frame may lack its caption, because a busy browser skips media.
func checkEmbeddedCaptions(t *testing.T, page browser.Page) {
	t.Helper()
	runScript(t, page, "void (shown = [])")
	harness.WaitForScript(t, page, fmt.Sprintf("[%d, %d].every((offset) => shown.some(({ index, text }) => text && index %% %d === offset)) && shown.length > 2 * %[3]d",
		captionStartIndex, captionPeriod-1, captionPeriod))
	for _, frame := range harness.EvaluateScript[[]captionedFrame](t, page, "shown.filter(({ text }) => text)") {
		assert.GreaterOrEqual(t, frame.Index%captionPeriod, captionStartIndex, "frame %d has the caption %q", frame.Index, frame.Text)
		assert.Equal(t, fmt.Sprintf("Café <b> %02d", frame.Index/captionPeriod), frame.Text, "frame %d", frame.Index)
	}
}

func TestWatchPageShowsEmbeddedCaptionsOnTheirFrames(t *testing.T) {
	t.Parallel()
	cluster := startCounterShow(t, addCaptionData)
	page := harness.OpenWatchPage(t, cluster, "shop")
	runScript(t, page, observeFramesScript+describeCaptionsScript)
	checkEmbeddedCaptions(t, page)
	harness.RunChannelCommand(t, cluster, "cue", "shop", "shirt", "title=Linen shirt", "price=€29")
	harness.WaitForText(t, page, "deals", "€29")
	harness.WaitForScript(t, page, "describeFrame() && (playback.setPaused(true), true)")
	harness.CheckLayouts(t, page, "captions")

	clickAt(t, page, "captions-button", 0.5)
	runScript(t, page, "playback.setPaused(false), void (shown = [])")
	harness.WaitForScript(t, page, fmt.Sprint("shown.length > ", captionPeriod))
	assert.Empty(t, harness.EvaluateScript[[]captionedFrame](t, page, "shown.filter(({ text }) => text)"), "captions after a click on their button")

	replayURL := cluster.PlaybackURL + "/replay/shop/latest/index.m3u8"
	harness.WaitForAnswer(t, replayURL, http.StatusOK, "")
	for _, playlistURL := range []string{cluster.PlaybackURL + "/live/shop/index.m3u8", replayURL} {
		_, text := harness.FetchURL(t, playlistURL)
		assert.Contains(t, text, `INSTREAM-ID="CC1"`, playlistURL)
	}
	require.NoError(t, page.Navigate(t.Context(), cluster.PlaybackURL+"/watch/shop?broadcast=latest"))
	harness.WaitForScript(t, page, `playback.state === "replay" && document.querySelector("#captions-button[aria-pressed=false]")?.checkVisibility()`)
	clickAt(t, page, "captions-button", 0.5)
	runScript(t, page, observeFramesScript+describeCaptionsScript)
	checkEmbeddedCaptions(t, page)
	runScript(t, page, "playback.seek(0)")
	checkEmbeddedCaptions(t, page)
}
