package pacer

import (
	"slices"

	"vaselka/internal/media"
)

const (
	// DefaultFrameRate is the rate of the first second, and of a source that fits no other.
	DefaultFrameRate = 30
	// A rate is selected from minSampleCount to maxSampleCount pictures.
	minSampleCount, maxSampleCount = 5, 128
	// gridTolerance covers timestamps in milliseconds, and one second of the drift of 29.97 or 23.976 frames/s.
	gridTolerance = 3 * media.Timescale / 1000
)

// frameRates is in order of preference. Each divides media.Timescale.
var frameRates = []int64{DefaultFrameRate, 25, 24}

// rateSelector gives a source of 24, 25, 48 or 50 frames/s an even cadence. The rate changes only after a whole second of frames.
type rateSelector struct {
	rateIndex  int
	frameCount int64
	// times are those of the pictures in the current second.
	times []int64
}

func (s *rateSelector) getDuration() int64 { return media.Timescale / frameRates[s.rateIndex] }

func (s *rateSelector) addPicture(presentationTime int64) {
	if len(s.times) < maxSampleCount {
		s.times = append(s.times, presentationTime)
	}
}

func (s *rateSelector) addFrame(followsLoss bool) {
	if followsLoss {
		s.frameCount, s.times = 0, s.times[:0]
	}
	if s.frameCount++; s.frameCount < frameRates[s.rateIndex] {
		return
	}
	if len(s.times) >= minSampleCount {
		s.rateIndex = max(slices.IndexFunc(frameRates, s.fitsRate), 0)
	}
	s.frameCount, s.times = 0, s.times[:0]
}

// fitsRate reports whether all pictures lie on a grid of twice frameRate.
func (s *rateSelector) fitsRate(frameRate int64) bool {
	step := media.Timescale / frameRate / 2
	return !slices.ContainsFunc(s.times, func(presentationTime int64) bool {
		offset := (presentationTime - s.times[0]) % step
		return min(offset, step-offset) > gridTolerance
	})
}
