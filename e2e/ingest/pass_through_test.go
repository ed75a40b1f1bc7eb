//go:build e2e

package ingest

import (
	"bytes"
	"fmt"
	"net/url"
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
	"vaselka/internal/media/aac"
	"vaselka/internal/media/fmp4"
)

func hasGap(parts []harness.RecordedPart) bool {
	return slices.ContainsFunc(parts, func(part harness.RecordedPart) bool { return part.IsGap })
}

// checkAudioIsContinuous requires the parts to have no gap, and the host's audio for all but maxMissingDuration.
func checkAudioIsContinuous(t *testing.T, parts []harness.RecordedPart, maxMissingDuration time.Duration) {
	require.False(t, hasGap(parts), "a part is a gap")
	var missingDuration int64
	for _, part := range parts {
		silence := aac.BuildSilentFrame(part.Format.AudioConfig).Data
		for _, frame := range part.Frames {
			if frame.Track != media.AudioTrack {
				missingDuration += int64(frame.Duration)
			} else if !bytes.Equal(frame.Data, silence) {
				missingDuration -= int64(frame.Duration)
			}
		}
	}
	require.Less(t, media.TicksToDuration(missingDuration), maxMissingDuration)
}

func TestPausedVideoThatPassesThroughCanBeJoined(t *testing.T) {
	t.Parallel()
	for protocol, options := range map[string]string{"rtmp": " -bf 0", "srt": "", "mp4": " -map 0 -map 0 -map 1 -s:v:0 64x36 -bf:v:0 0"} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			current, _ := publishRecording(t, ":duration=2 -f lavfi -i sine=duration=40 -c:a aac -g 30 -c:v libx264"+options, protocol, true)
			parts := current.WaitForParts(t, 60)
			checkAudioIsContinuous(t, parts, 300*time.Millisecond)
			for remaining := range slices.Chunk(parts[40:], 10) {
				require.True(t, slices.ContainsFunc(remaining, func(part harness.RecordedPart) bool { return part.IsIndependent }), "2 s of parts have no keyframe")
			}
			_, input := current.FetchHealth(t)
			require.True(t, input.IsTranscoded)
			require.Empty(t, input.RepairProblem)
		})
	}
}

// startStillWithLookahead runs x264 with its default settings in real time, on a camera that delivers no picture from 5 s for stillDuration.
func startStillWithLookahead(t *testing.T, current *harness.RecordedChannel, stillDuration time.Duration, nodeName string) {
	const lookahead = 1300 * time.Millisecond
	start, end := 5*time.Second, 5*time.Second+stillDuration
	movie := harness.PipeThroughFFmpeg(t, "-f lavfi -i testsrc2=size=128x72:rate=30 -f lavfi -i sine -c:a aac -c:v libx264 -fps_mode vfr -t 70 -max_interleave_delta 0"+
		fmt.Sprintf(` -vf select=not(between(t\,%f\,%f)) -flvflags no_duration_filesize -f flv -`, start.Seconds(), end.Seconds()), nil)
	movie, sendTimes := harness.ScheduleMovie(movie, func(timestamp time.Duration, isVideo bool) time.Duration {
		if !isVideo {
			return timestamp
		} else if timestamp < end && timestamp+lookahead > start {
			return min(timestamp, start) + lookahead + stillDuration
		}
		return timestamp + lookahead
	})
	var sender sync.WaitGroup
	t.Cleanup(sender.Wait)
	sender.Go(func() {
		target := &url.URL{Scheme: "rtmp", Host: current.Cluster.FindNode(nodeName).IngestAddress, Path: "/app/" + current.StreamKey}
		t.Log("the host has ended:", harness.PublishMovie(t, target, movie, func(time.Duration) (sendTime time.Duration) {
			sendTime, sendTimes = sendTimes[0], sendTimes[1:]
			return sendTime
		}))
	})
}

func recordPassThrough(t *testing.T) *harness.RecordedChannel {
	current := harness.RecordChannel(t, harness.StartCluster(t, harness.ConfigureIngestNodes(nil)), "shop", "72p")
	current.UpdateSettings(t, admin.SettingsPatch{IsPassThrough: new(true)})
	return current
}

func TestShortStillOfADefaultEncoderPassesThroughWithoutAMark(t *testing.T) {
	t.Parallel()
	current := recordPassThrough(t)
	startStillWithLookahead(t, current, 700*time.Millisecond, "ingest-1")
	parts := current.WaitForParts(t, 50)
	checkAudioIsContinuous(t, parts, 100*time.Millisecond)
	require.Equal(t, parts[0].Segment.DiscontinuityCount, parts[49].Segment.DiscontinuityCount)
}

//ci:extended the transcoder must keep up with real time
func TestTranscodedLookaheadOfALongStillIsOneMarkedLoss(t *testing.T) {
	t.Parallel()
	current := harness.RecordChannel(t, harness.StartCluster(t, harness.ConfigureIngestNodes(nil)), "shop", "72p")
	startStillWithLookahead(t, current, 2500*time.Millisecond, "ingest-1")
	parts := current.WaitForParts(t, 55)
	checkAudioIsContinuous(t, parts, 100*time.Millisecond)
	require.Equal(t, parts[0].Segment.DiscontinuityCount+1, parts[54].Segment.DiscontinuityCount)
}

//ci:extended it waits for the end of a repair, and a transcoder must start within a second
func TestLongStillOfADefaultEncoderIsTranscodedUntilTheVideoIsRegular(t *testing.T) {
	t.Parallel()
	current := recordPassThrough(t)
	startStillWithLookahead(t, current, 2500*time.Millisecond, "ingest-1")
	checkAudioIsContinuous(t, current.WaitForParts(t, 70), 2*time.Second)
	for _, isExpected := range []bool{true, false} {
		_, input := current.FetchHealth(t)
		require.Equal(t, isExpected, input.IsTranscoded)
		for range 3 {
			checkAudioIsContinuous(t, current.WaitForParts(t, map[bool]int{true: 60, false: 5}[isExpected]), 200*time.Millisecond)
		}
	}
	parts := current.ListParts()
	require.Equal(t, parts[0].Format.Video[0].SPS, parts[len(parts)-1].Format.Video[0].SPS)
}

// The encoder's second keyframe is its picture 250, which is 3.3 s after the still.
//
//ci:extended the browser must keep up with real time
func TestLongStillWithoutATranscoderKeepsItsAudioBesideGrayPictures(t *testing.T) {
	t.Parallel()
	for _, nodeName := range []string{"origin-1", "ingest-1"} {
		current := harness.RecordChannel(t, harness.StartCluster(t, harness.ConfigureIngestNodes([]string{"--transcode-cores=0"})), "shop", "72p")
		page := harness.OpenPage(t, "about:blank")
		startStillWithLookahead(t, current, 2500*time.Millisecond, nodeName)
		current.WaitForParts(t, 1)
		require.NoError(t, page.Navigate(t.Context(), current.Cluster.PlaybackURL+"/watch/shop"))
		harness.WaitUntil(t, "70 parts", func() bool { return len(current.ListParts()) >= 70 })
		parts := current.ListParts()[:70]
		checkAudioIsContinuous(t, parts, 100*time.Millisecond)
		require.Equal(t, parts[0].Segment.DiscontinuityCount+2, parts[69].Segment.DiscontinuityCount)
		require.InDelta(t, 33, countGrayPictures(t, parts), 4)
		health, _ := current.FetchHealth(t)
		require.Contains(t, fmt.Sprint(health), "only an ingest node with free transcoding capacity can repair that")
		harness.WaitForLivePicture(t, page)
		require.Zero(t, harness.EvaluateScript[int](t, page, "playback.getStatus().stallCount"))
	}
}

// countGrayPictures requires a strict decoder to accept all frames of the parts.
func countGrayPictures(t *testing.T, parts []harness.RecordedPart) int {
	const pictureSize = 128 * 72 * 3 / 2
	initSection, err := fmp4.BuildInitSection(&parts[0].Format.Video[0], nil)
	require.NoError(t, err)
	pieces := [][]byte{initSection}
	for _, part := range parts {
		video := slices.DeleteFunc(slices.Clone(part.Frames), func(frame media.Frame) bool { return frame.Track == media.AudioTrack })
		pieces, _ = (&fmp4.Fragment{Video: video}).AppendSlices(pieces)
	}
	samples := harness.PipeThroughFFmpeg(t, "-xerror -err_detect explode -i - -fps_mode passthrough -enc_time_base 1/90000 -f rawvideo -", slices.Concat(pieces...))
	return bytes.Count(samples, bytes.Repeat([]byte{0x80}, pictureSize))
}

// Only the recorded rung has B-frames, and a group of them lasts up to 0.9 s without a pause.
//
//ci:extended a transcoder must start within a second
func TestPausesOfASlowLadderWithBFramesEndInNoGaps(t *testing.T) {
	t.Parallel()
	current, _ := publishRecording(t, `:duration=40,select=lt(mod(n\,71)\,24+floor(n/71))*not(mod(n\,3)) -f lavfi -i sine=duration=40 -map 0 -map 0 -map 1`+
		" -c:a aac -c:v libx264 -g 10 -sc_threshold 0 -b_strategy 0 -s:v:0 64x36 -bf:v:0 0 -bf:v:1 8", "srt", true)
	harness.WaitUntil(t, "the repair", func() bool {
		_, input := current.FetchHealth(t)
		return input.IsTranscoded
	})
	current.WaitForParts(t, 5)
	require.False(t, hasGap(current.WaitForParts(t, 60)))
}

func TestUploadWithPausesAndBFramesIsTranscodedWithoutAMark(t *testing.T) {
	t.Parallel()
	current, _ := publishRecording(t, `:duration=30,select=lt(mod(n\,29)\,19) -f lavfi -i sine=duration=30 -c:a aac -c:v libx264 -b_strategy 0`, "mp4", false)
	require.NoError(t, harness.FindLoss(current.WaitForParts(t, 50)))
}

func TestLongVideoPauseInABacklogLosesNoPicture(t *testing.T) {
	t.Parallel()
	const nodePause = 11 * time.Second
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes([]string{"--transcode-cores=0"}))
	node, channel := cluster.FindNode("ingest-1"), harness.CreateIngestChannel(t, cluster, "shop")
	movie := harness.PipeThroughFFmpeg(t, "-f lavfi -i testsrc2=size=256x144:rate=30 -f lavfi -i sine"+harness.VideoOptions+
		` -c:a aac -fps_mode vfr -vf select=not(between(t\,0.5\,13)) -g 250 -tune zerolatency -t 60 -max_interleave_delta 0 -flvflags no_duration_filesize -f flv -`, nil)
	harness.SuspendNode(t, node)
	var sender sync.WaitGroup
	t.Cleanup(sender.Wait)
	sender.Go(func() {
		target := &url.URL{Scheme: "rtmp", Host: node.IngestAddress, Path: "/shop/" + channel.StreamKey}
		t.Log("the host has ended:", harness.PublishMovie(t, target, movie, func(timestamp time.Duration) time.Duration { return timestamp - nodePause }))
	})
	time.Sleep(nodePause)
	require.NoError(t, node.Signal(syscall.SIGCONT))
	time.Sleep(7 * time.Second)
	playlist := channel.WaitForSegments(t, "144p", 2)
	require.NotContains(t, playlist, "GAP")
	require.NotContains(t, playlist, "#EXT-X-DISCONTINUITY\n")
}

// The host makes each picture just before it sends it, but its timestamps count only 0.7 s a second. A slow uplink delivers the same bytes at the same times.
func TestSlowTimestampsGiveOldDatesThatAreDeclaredAsEstimates(t *testing.T) {
	t.Parallel()
	current := harness.RecordChannel(t, harness.StartCluster(t, harness.ConfigureIngestNodes(nil)), "shop", "144p")
	harness.StartFFmpeg(t, strings.Replace(harness.PhoneArguments, "-re ", "-readrate 0.7 ", 1)+" -g 30"+current.FormatOutput("rtmp", "origin-1"))
	part := current.WaitForParts(t, 30)[29]
	require.Greater(t, part.ListedTime.Sub(part.Segment.Date)-time.Duration(part.Position.Part+1)*media.PartTarget, 2*time.Second)
	playlist := current.WaitForSegments(t, "144p", 2)
	require.Contains(t, playlist, "#EXT-X-VASELKA-SOURCE-DELAY")
	require.NotContains(t, playlist, "MEASURED=YES")
}

// The silence starts just after a keyframe of the transcoder, and the stream then stays late.
//
//ci:extended the transcoder must keep up with real time
func TestTranscodedVideoResumesAtItsFirstPictureAfterASilence(t *testing.T) {
	t.Parallel()
	current := harness.RecordChannel(t, harness.StartCluster(t, harness.ConfigureIngestNodes(nil)), "shop", "72p")
	movie := harness.PipeThroughFFmpeg(t, "-f lavfi -i testsrc2=size=128x72:rate=30 -f lavfi -i sine -c:a aac -c:v libx264 -tune zerolatency -t 30 -flvflags no_duration_filesize -f flv -", nil)
	var sender sync.WaitGroup
	t.Cleanup(sender.Wait)
	sender.Go(func() {
		target := &url.URL{Scheme: "rtmp", Host: current.Cluster.FindNode("ingest-1").IngestAddress, Path: "/app/" + current.StreamKey}
		t.Log("the host has ended:", harness.PublishMovie(t, target, movie, func(timestamp time.Duration) time.Duration {
			if timestamp > 4300*time.Millisecond {
				return timestamp + 2*time.Second
			}
			return timestamp
		}))
	})
	parts := current.WaitForParts(t, 45)
	require.True(t, hasGap(parts))
	parts = slices.DeleteFunc(slices.Clone(parts), func(part harness.RecordedPart) bool { return part.IsGap })
	parts = parts[:slices.IndexFunc(parts, func(part harness.RecordedPart) bool {
		return part.Segment.DiscontinuityCount != parts[0].Segment.DiscontinuityCount
	})+1]
	missingCount := int(parts[len(parts)-1].Segment.Date.Sub(parts[0].Segment.Date).Round(time.Second/30) / (time.Second / 30))
	for _, part := range parts[:len(parts)-1] {
		missingCount -= len(slices.DeleteFunc(slices.Clone(part.Frames), func(frame media.Frame) bool { return frame.Track == media.AudioTrack }))
	}
	t.Log("count of missing pictures:", missingCount)
	require.LessOrEqual(t, missingCount, 4, "only the pictures that the transcoder held in the silence")
}
