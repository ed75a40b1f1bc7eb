package ingest

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/media"
)

// measuredSource is a pacedSource whose frame has a measured capture time.
type measuredSource struct {
	pacedSource
	captureTime time.Time
}

func (s *measuredSource) ReadFrames() ([]media.Frame, error) {
	frames, err := s.pacedSource.ReadFrames()
	frames[0].CaptureTime = s.captureTime
	return frames, err
}

func TestFirstWHIPKeyframeKeepsItsCaptureTimeHoweverLateItArrives(t *testing.T) {
	for _, delaySeconds := range []time.Duration{0, 1, 6} {
		synctest.Test(t, func(t *testing.T) {
			captureTime := time.Now()
			h := &host{
				source: &measuredSource{pacedSource{intervals: []time.Duration{delaySeconds}}, captureTime}, startTime: captureTime,
				getSendTime: (&whipSession{captureTime: captureTime}).getSendTime,
				getSettings: func() metadata.ChannelSettings { return metadata.ChannelSettings{} },
			}
			require.WithinDuration(t, captureTime, readPicture(t, h).CaptureTime, time.Millisecond)
		})
	}
}
