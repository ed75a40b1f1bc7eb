package ingest

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/media"
)

// pacedSource returns a keyframe for each second of media, after the next of its intervals.
type pacedSource struct {
	intervals  []time.Duration
	frameCount int
}

func (s *pacedSource) Format() media.Format { return media.Format{Video: make([]media.VideoTrack, 1)} }

func (s *pacedSource) ReadFrames() ([]media.Frame, error) {
	<-time.After(s.intervals[s.frameCount] * time.Second)
	s.frameCount++
	return []media.Frame{{DecodeTime: int64(s.frameCount) * media.Timescale, Duration: 3000, IsKeyframe: true, Data: []byte("\x00\x00\x00\x02\x65\x88")}}, nil
}

// readPicture skips pauses, and the reads without frames.
func readPicture(t *testing.T, h *host) media.Frame {
	for {
		frames, err := h.readSource()
		require.NoError(t, err)
		if len(frames) > 0 && !frames[0].IsPause {
			return frames[0]
		}
	}
}

func TestTransferOfTheFirstKeyframeCountsAsQueueing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		h := &host{
			source: &pacedSource{intervals: []time.Duration{2, 2, 2}}, startTime: startTime, getSendTime: func() time.Time { return startTime },
			getSettings: func() metadata.ChannelSettings { return metadata.ChannelSettings{} },
		}
		for index := range time.Duration(3) {
			require.WithinDuration(t, startTime.Add(index*time.Second-media.AssumedSourceDelay), readPicture(t, h).CaptureTime, 10*time.Millisecond)
		}
	})
}

func TestOnlyAHostWhoStaysLateIsAskedToReconnect(t *testing.T) {
	for expectedCount, intervals := range [][]time.Duration{{1, 1, 6, 0, 0, 0, 0, 0, 1, 1, 1, 1}, {1, 1, 6, 1, 1, 1, 1, 1, 1, 1, 1, 1}} {
		synctest.Test(t, func(t *testing.T) {
			var requestCount atomic.Int64
			h := &host{
				source: &pacedSource{intervals: intervals}, startTime: time.Now(), requestReconnect: func() { requestCount.Add(1) },
				getSettings: func() metadata.ChannelSettings { return metadata.ChannelSettings{} },
			}
			for range intervals {
				readPicture(t, h)
			}
			synctest.Wait()
			require.EqualValues(t, expectedCount, requestCount.Load())
			require.InDelta(t, 5*expectedCount, h.buildReport().UplinkDelaySeconds, 0.01)
		})
	}
}
