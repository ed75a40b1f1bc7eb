//go:build e2e

package isolation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/media/avc"
	"vaselka/internal/node/launcher"
	"vaselka/internal/origin/native"
)

// publishSessions sends sessions of one synthetic rung until ctx ends, and returns the refusals that ended some of them.
// sendFrame paces and writes the frame with the given index in its session.
func publishSessions(ctx context.Context, t *testing.T, cluster *launcher.Cluster, channel harness.IngestChannel,
	sendFrame func(publisher *native.Publisher, frame media.Frame, index int) error,
) (refusals []error) {
	const sessionFrameCount = 600
	for ctx.Err() == nil {
		session := encoder.NewSession(channel.ChannelName, 1, time.Now())
		format := session.Format()
		format.Video, format.AudioConfig = format.Video[:1], nil
		publisher, err := native.NewPublisher(native.PublisherConfig{
			Channel: channel.ChannelName, StreamKey: channel.StreamKey, Format: format, Addresses: cluster.ListIngestAddresses(),
		})
		require.NoError(t, err)
		err = publisher.WaitUntilAccepted(ctx)
		for index := 0; index < sessionFrameCount && err == nil && ctx.Err() == nil; index++ {
			frame := session.BuildFrame(0, index)
			frame.CaptureTime = time.Time{}
			err = sendFrame(publisher, frame, index)
		}
		if err = publisher.Close(ctx); err != nil && ctx.Err() == nil {
			refusals = append(refusals, err)
		}
	}
	return refusals
}

//ci:extended the bystanders may not stall
//ci:cores 4
func TestIsolationFromHostsThatSendTooMuch(t *testing.T) {
	cluster := startIsolation(t, launcher.Config{})
	t.Run("500 Mbit/s after a small start", func(t *testing.T) {
		channel := harness.CreateIngestChannel(t, cluster.Cluster, "oversized")
		const fillerUnitHeader = 0x0c
		filler := append([]byte{fillerUnitHeader}, make([]byte, 500_000_000/8/30)...)
		cluster.requireNoHarm(t, func(ctx context.Context) {
			ticks := time.Tick(time.Second / 30)
			refusals := publishSessions(ctx, t, cluster.Cluster, channel, func(publisher *native.Publisher, frame media.Frame, index int) error {
				if <-ticks; index >= 15 {
					frame.Data = avc.AppendUnits(frame.Data, filler)
				}
				return publisher.WriteFrames(frame)
			})
			require.NotEmpty(t, refusals)
			require.ErrorContains(t, refusals[0], "exceed the limit of 60 Mbit/s")
		})
	})
	t.Run("a new session every 600 frames at 100 times real time", func(t *testing.T) {
		channel := harness.CreateIngestChannel(t, cluster.Cluster, "unpaced")
		cluster.requireNoHarm(t, func(ctx context.Context) {
			ticks := time.Tick(10 * time.Millisecond)
			refusals := publishSessions(ctx, t, cluster.Cluster, channel, func(publisher *native.Publisher, frame media.Frame, _ int) error {
				if frame.IsKeyframe {
					<-ticks
				}
				return publisher.WriteFrames(frame)
			})
			require.NotEmpty(t, refusals)
			require.ErrorContains(t, refusals[0], "faster than real time")
		})
		channel.WaitForSegments(t, "240p", 1)
		for _, segment := range harness.FetchMediaPlaylist(t, channel.PlaybackURL+"240p.m3u8").Segments {
			if segment.DateTime != nil {
				require.Less(t, time.Until(*segment.DateTime), 31*time.Second)
			}
		}
	})
}
