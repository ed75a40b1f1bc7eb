package audience

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/lab/experiment/report"
	"vaselka/internal/lab/load/viewer"
)

// measureFrames presents 10 s of frames on a 60 Hz display. getDisplayTime returns 0 for a frame that is not presented.
func measureFrames(rate float64, getDisplayTime func(index int, captureTime time.Duration) time.Duration) report.ViewerResult {
	var frames []presentedFrame
	for index := range 330 {
		captureTime := time.Duration(index)*frameDuration - time.Second
		if displayTime := getDisplayTime(index, captureTime); displayTime != 0 {
			frames = append(frames, presentedFrame{
				displayTime: displayTime.Round(time.Second / 60), captureTime: captureTime, bitrate: 1, rate: rate, presentedCount: len(frames),
			})
		}
	}
	return viewer.Measure(viewer.Config{Leave: 11 * time.Second}, convertFrames(frames), new(report.Result))
}

func TestSlowPlaybackIsAStallOnlyBelowTheElementsRate(t *testing.T) {
	playAt := func(rate float64) report.ViewerResult {
		return measureFrames(0.96, func(_ int, captureTime time.Duration) time.Duration {
			return time.Second + time.Duration(float64(captureTime+time.Second)/rate)
		})
	}
	assert.Less(t, playAt(0.96).StallRatioSum, 0.002)
	assert.InDelta(t, 0.0625, playAt(0.9).StallRatioSum, 0.005)
}

func TestFramesThatAreNotPresentedAreMissed(t *testing.T) {
	result := measureFrames(1, func(index int, captureTime time.Duration) time.Duration {
		if index >= 120 && index < 150 {
			return 0
		}
		return captureTime + 2*time.Second
	})
	assert.InDelta(t, 0.1, result.StallRatioSum, 0.002)
	assert.InDelta(t, 1, result.SkippedTime, 0.01)
	assert.InDelta(t, 1, result.AnnouncementTime-result.ReachedTime, 0.01)
}

func TestLateFramesAreMissed(t *testing.T) {
	for latency, expected := range map[time.Duration]float64{2980 * time.Millisecond: 1, 3020 * time.Millisecond: 0} {
		result := measureFrames(1, func(_ int, captureTime time.Duration) time.Duration { return captureTime + latency })
		assert.InDelta(t, expected, result.DealReach(), 1e-6, latency)
	}
}
