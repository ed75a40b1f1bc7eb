package packager

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"vaselka/internal/media"
)

const (
	// DefaultMaxBitrate is the default of Config.MaxBitrate. It is six times the reference ladder, and above 4K at 60 frames/s.
	DefaultMaxBitrate = 60_000_000
	// maxBurstDuration of the highest bitrate may arrive at once. It covers the replay of a native.Publisher.
	maxBurstDuration = 6 * time.Second
	// One part may hold maxPartShare of a second at the highest bitrate, which allows for a large keyframe. A far larger
	// stream is thus refused before the stores have to write a burst of it.
	maxPartShare = 1.2
	// frameOverhead is charged for each frame, so that a flood of tiny ones is limited too.
	frameOverhead = 128

	// A broadcast may list maxMediaSpeed seconds of media per second, and maxMediaBurst at once.
	maxMediaSpeed = 1.25
	maxMediaBurst = 30 * media.Timescale
	// minChargedDuration is charged for a shorter part, which limits the rate of records.
	minChargedDuration = int64(partTarget) / 4
)

// The errors for an encoder that exceeds a limit of its broadcast.
var (
	ErrTooFast        = errors.New("media arrives faster than real time; pace the encoder (for ffmpeg, add -re)")
	ErrBitrateTooHigh = errors.New("the stream's bitrate is too high")
)

// limits bounds what a broadcast costs, however many sessions and connections its encoder uses. It charges each
// frame at its capture time, so a backlog may drain at any speed.
type limits struct {
	maxBitrate int
	bytes      *rate.Limiter
	ticks      *rate.Limiter
	// now is the latest capture time so far, on this node's clock.
	now time.Time
	// admissionTime is when the parts that were emitted are within the speed limit again.
	admissionTime time.Time
}

func newLimits(maxBitrate int) limits {
	return limits{
		maxBitrate: maxBitrate,
		bytes:      rate.NewLimiter(rate.Limit(maxBitrate/8), maxBitrate/8*int(maxBurstDuration.Seconds())),
		ticks:      rate.NewLimiter(maxMediaSpeed*media.Timescale, maxMediaBurst),
	}
}

func (l *limits) advanceTo(captureTime time.Time) { l.now = selectLaterTime(l.now, captureTime) }

// admitFrame charges a frame that adds storedSize bytes to a record.
func (l *limits) admitFrame(storedSize int) error {
	switch {
	case l.now.Before(l.admissionTime):
		return ErrTooFast
	case l.bytes.AllowN(l.now, storedSize+frameOverhead):
		return nil
	case maxMediaBurst-l.ticks.TokensAt(l.now) > 2*maxBurstDuration.Seconds()*media.Timescale:
		return ErrTooFast // The burst holds so much media that its bitrate is not the cause.
	}
	return l.newBitrateError()
}

// checkPartSize checks the size of the frames that wait for the next part.
func (l *limits) checkPartSize(size int) error {
	if float64(size) <= maxPartShare*float64(l.maxBitrate/8) {
		return nil
	}
	return fmt.Errorf("%w (%d bytes): %w", ErrBufferFull, size, l.newBitrateError())
}

func (l *limits) newBitrateError() error {
	return fmt.Errorf("%w: its rungs together exceed the limit of %g Mbit/s", ErrBitrateTooHigh, float64(l.maxBitrate)/1e6)
}

func (l *limits) chargePart(duration int64) {
	if delay := l.ticks.ReserveN(l.now, int(max(duration, minChargedDuration))).DelayFrom(l.now); delay > 0 {
		l.admissionTime = l.now.Add(delay)
	}
}
