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
	return []media.Frame{{DecodeTime: int64(s.frameCount) * media.Timescale, IsKeyframe: true, Data: []byte("\x00\x00\x00\x02\x65\x88")}}, nil
}

func TestTransferOfTheFirstKeyframeCountsAsQueueing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		h := &host{
			source: &pacedSource{intervals: []time.Duration{2, 2, 2}}, startTime: startTime, getSendTime: func() time.Time { return startTime },
			getSettings: func() metadata.ChannelSettings { return metadata.ChannelSettings{} },
		}
		for index := range time.Duration(3) {
			frames, err := h.readSource()
			require.NoError(t, err)
			require.WithinDuration(t, startTime.Add(index*time.Second-media.AssumedSourceDelay), frames[0].CaptureTime, 10*time.Millisecond)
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
				_, err := h.readSource()
				require.NoError(t, err)
			}
			synctest.Wait()
			require.EqualValues(t, expectedCount, requestCount.Load())
			require.InDelta(t, 5*expectedCount, h.buildReport().UplinkDelaySeconds, 0.01)
		})
	}
}
