//go:build e2e

package ingest

import (
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/node/launcher"
)

const (
	toneInput   = " -f lavfi -i sine=duration=40 -c:a aac"
	counterX264 = " -c:v libx264 -qp 10 -b_strategy 0 -sc_threshold 0"
	counterX265 = " -c:v libx265 -preset ultrafast -x265-params log-level=0:pools=1:qp=10:scenecut=0:b-adapt=0:keyint=600"
)

func recordCounterChannel(t *testing.T, cluster *launcher.Cluster, name string) *harness.RecordedChannel {
	current := harness.RecordChannel(t, cluster, name, "72p")
	current.UpdateSettings(t, admin.SettingsPatch{Ladder: &[]media.RungTarget{{ShortSide: 72, Bitrate: 300_000}}})
	return current
}

// decodeCounterParts requires parts without a loss, in segments that start with their only keyframe. It returns the index that each frame shows.
func decodeCounterParts(t *testing.T, parts []harness.RecordedPart) []int {
	var pictures []media.Frame
	for _, part := range parts {
		require.False(t, part.IsGap, "part %v", part.Position)
		require.Equal(t, parts[0].Segment.DiscontinuityCount, part.Segment.DiscontinuityCount, "part %v", part.Position)
		require.Equal(t, part.Position.Part == 0, part.IsIndependent, "part %v", part.Position)
		pictures = append(pictures, slices.DeleteFunc(slices.Clone(part.Frames), func(frame media.Frame) bool { return frame.Track == media.AudioTrack })...)
	}
	return harness.DecodeCounter(t, parts[0].Format.Video[0], pictures)
}

//ci:cores 4
func TestTranscodedVideoHasEveryPictureInSegmentsOfOneSecond(t *testing.T) {
	t.Parallel()
	const partCount = 75
	isInBurst, isAlwaysPresent := func(index int) bool { return index%29 < 19 }, func(int) bool { return true }
	tests := []struct {
		name, protocol     string
		frameRate, seconds float64
		options            string
		isPresent          func(index int) bool
	}{
		// The video stops over 300 pictures after its keyframe.
		{"stopped-h265", "srt", 30, 11, counterX265, isAlwaysPresent},
		{"stopped-h264", "rtmp", 30, 3, counterX264, isAlwaysPresent},
		{"upload-h264", "mp4", 30, 20, `,select=lt(mod(n\,29)\,19)` + counterX264, isInBurst},
		{"upload-h265", "mp4", 30, 20, `,select=lt(mod(n\,29)\,19)` + counterX265, isInBurst},
		{"variable", "rtmp", 30, 20, `,select=lt(mod(n*n\,7)\,3)` + counterX264, func(index int) bool { return index*index%7 < 3 }},
		{"slow", "rtmp", 12.5, 20, counterX264, isAlwaysPresent},
		{"fast", "rtmp", 30.3, 20, counterX264, nil},
	}
	directory := t.TempDir()
	for _, test := range tests {
		// In a single run, ffmpeg would write the pictures of the encoder's lookahead only after all audio.
		video := harness.PipeThroughFFmpeg(t, harness.FormatCounterInput(test.frameRate, test.seconds)+test.options+" -fps_mode passthrough -threads 1 -f matroska -", nil)
		harness.PipeThroughFFmpeg(t, "-v error -i -"+toneInput+" -c:v copy "+filepath.Join(directory, test.name+".mkv"), video)
	}
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(nil))
	var channels []*harness.RecordedChannel
	for _, test := range tests {
		current := recordCounterChannel(t, cluster, test.name)
		harness.StartFFmpeg(t, "-re -i "+filepath.Join(directory, test.name+".mkv")+" -map 0 -c copy -max_interleave_delta 100000"+current.FormatOutput(test.protocol, "ingest-1"))
		channels = append(channels, current)
	}
	for index, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			current := channels[index]
			harness.WaitUntil(t, "parts", func() bool { return len(current.ListParts()) >= partCount })
			_, body := harness.FetchURL(t, current.PlaybackURL+"72p.m3u8")
			playlist, err := hls.ParseMediaPlaylist([]byte(body))
			require.NoError(t, err)
			for _, segment := range playlist.Segments[:len(playlist.Segments)-1] {
				require.Equal(t, time.Second, segment.Duration, "segment %d", segment.Sequence)
			}
			indexes := decodeCounterParts(t, current.ListParts()[:partCount])
			require.True(t, slices.IsSorted(indexes), "%v", indexes)
			lastIndex := indexes[len(indexes)-1]
			require.InDelta(t, min(test.seconds, partCount*media.PartTarget.Seconds())*test.frameRate, lastIndex, 15)
			if test.seconds < partCount*media.PartTarget.Seconds() {
				// The host's last picture is shown at its own time, and from then on.
				require.Equal(t, int(test.seconds*test.frameRate)-1, lastIndex)
				require.Equal(t, lastIndex, indexes[lastIndex], "%v", indexes[lastIndex-15:][:45])
			}
			for index := 0; index < lastIndex && test.isPresent != nil; index++ {
				require.Equal(t, test.isPresent(index), slices.Contains(indexes, index), "picture %d in %v", index, indexes)
			}
		})
	}
}

// The host waits for 11 s, and its video pauses for 12.5 s within one keyframe interval.
//
//ci:extended The backlog must be encoded within 1.4 s, which needs idle cores.
func TestTranscodedVideoContinuesAfterALongPauseInABacklog(t *testing.T) {
	t.Parallel()
	const nodePause, resumeIndex = 11 * time.Second, 391
	movie := harness.PipeThroughFFmpeg(t, harness.FormatCounterInput(30, 24)+fmt.Sprintf(`,select=not(between(n\,15\,%d))`, resumeIndex-1)+toneInput+
		" -fps_mode passthrough -c:v libx264 -qp 10 -tune zerolatency -sc_threshold 0 -g 250 -max_interleave_delta 0 -flvflags no_duration_filesize -f flv -", nil)
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(nil))
	node, current := cluster.FindNode("ingest-1"), recordCounterChannel(t, cluster, "shop")
	harness.SuspendNode(t, node)
	var sender sync.WaitGroup
	t.Cleanup(sender.Wait)
	sender.Go(func() {
		target := &url.URL{Scheme: "rtmp", Host: node.IngestAddress, Path: "/shop/" + current.StreamKey}
		t.Log("the host has ended:", harness.PublishMovie(t, target, movie, func(timestamp time.Duration) time.Duration { return timestamp - nodePause }))
	})
	time.Sleep(nodePause)
	require.NoError(t, node.Signal(syscall.SIGCONT))
	time.Sleep(7 * time.Second)
	_, playlist := harness.FetchURL(t, current.PlaybackURL+"72p.m3u8")
	require.False(t, strings.Contains(playlist, "GAP"), playlist)
	parts := current.ListParts()
	require.NotEmpty(t, parts)
	indexes := slices.Compact(decodeCounterParts(t, parts[slices.IndexFunc(parts, func(part harness.RecordedPart) bool { return part.IsIndependent }):]))
	position := slices.Index(indexes, resumeIndex)
	require.Positive(t, position, "%v", indexes)
	require.Equal(t, 14, indexes[position-1])
	require.Equal(t, resumeIndex+60, indexes[position+60])
}
