package origin_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/origin/native"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/memnet"
)

func TestHeldFramesDelayNoPart(t *testing.T) {
	t.Parallel()
	for _, frameRate := range []float64{15, 24, 29.97, 30, 60} {
		t.Run(fmt.Sprint(frameRate), func(t *testing.T) {
			memnet.RunTest(t, func(t *testing.T) {
				channel := startCluster(t).createChannel(t)
				session := encoder.NewSession(channel.name, 1, time.Now())
				session.SetFrameRate(frameRate)
				frameDuration := session.CaptureTime(1).Sub(session.StartTime)
				delays, holdCount := make(chan time.Duration, 100), 0
				config := native.PublisherConfig{
					Channel: channel.name, StreamKey: channel.streamKey, Format: session.Format(), Dial: memnet.Dial,
					Addresses: []string{channel.cluster.nodes[0].IngestAddress},
					OnAcknowledgement: func(acknowledgement native.Acknowledgement) {
						if acknowledgement.HoldDuration > 0 {
							holdCount++
							delays <- time.Since(session.CaptureTime(int(acknowledgement.EndTime/int64(session.FrameDuration)) - 1))
						}
					},
				}
				config.Format.Video = config.Format.Video[:2]
				publisher, err := native.NewPublisher(config)
				require.NoError(t, err)
				for index := range int(6 * frameRate) {
					time.Sleep(time.Until(session.CaptureTime(index)))
					for rungIndex := range config.Format.Video {
						require.NoError(t, publisher.WriteFrames(session.BuildFrame(rungIndex, index)))
					}
				}
				publisher.Abort()
				close(delays)
				require.Greater(t, holdCount, 15)
				// A record without viewers waits for the next tick. It also takes the round trips from the encoder and to a store.
				for delay := range delays {
					require.LessOrEqual(t, delay, partlog.TickInterval+4*memnet.Latency, "a frame lasts %v", frameDuration)
				}
			})
		})
	}
}
