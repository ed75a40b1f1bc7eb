package origin_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/media"
	"vaselka/internal/origin/native"
	"vaselka/internal/transport/memnet"
	"vaselka/internal/transport/wait"
)

// startHostWithQueue publishes as an ingest node does that detects a queue, and so gives each frame its true date.
// getQueueDelay takes the frame's media time.
func (c *channel) startHostWithQueue(isBackup bool, showStartTime time.Time, getQueueDelay func(time.Duration) time.Duration) *liveHost {
	const sourceDelay = media.AssumedSourceDelay
	h := c.connectDatedHost(isBackup, showStartTime, sourceDelay+getQueueDelay(0))
	metadatatest.RunInBackground(c.t, func(ctx context.Context) {
		for ; ; h.nextIndex++ {
			frame := h.session.BuildFrame(0, h.nextIndex)
			frame.CaptureTime = h.session.CaptureTime(h.nextIndex)
			delay := sourceDelay + getQueueDelay(frame.CaptureTime.Sub(showStartTime))
			if !wait.Sleep(ctx, time.Until(frame.CaptureTime.Add(delay))) {
				return
			}
			h.SetSourceDelay(media.SourceDelay{Duration: delay})
			h.AddSignature(native.Signature{SourceDelay: media.SourceDelay{Duration: sourceDelay}})
			if h.WriteFrames(frame) != nil {
				return
			}
		}
	})
	return h
}

// requirePrimaryStaysOnAir runs a show whose primary has the delays of getQueueDelay, and whose backup has no queue.
func requirePrimaryStaysOnAir(t *testing.T, getQueueDelay func(time.Duration) time.Duration, message string) {
	memnet.RunTest(t, func(t *testing.T) {
		channel, startTime := startCluster(t).createChannel(t), time.Now()
		primary := channel.startHostWithQueue(false, startTime, getQueueDelay)
		backup := channel.startHostWithQueue(true, time.Now(), func(time.Duration) time.Duration { return 0 })
		const showDuration = 45 * time.Second
		time.Sleep(showDuration)
		require.Equal(t, []uint64{primary.session.ID}, channel.listPublishedSessions(), message)
		// listPublishedSessions has required consecutive frames, so these bounds extend its result to the whole show.
		frames := channel.listFrames()
		require.Zero(t, frames[0].Index, "the show lacks its first frames")
		require.WithinDuration(t, time.Now().Add(-media.AssumedSourceDelay-getQueueDelay(showDuration)), frames[len(frames)-1].CaptureTime, 2*media.PartTarget,
			"the show lacks its last frames")
		require.False(t, primary.Statistics().IsStandby, message)
		require.True(t, backup.Statistics().IsStandby, message)
	})
}

func TestPrimaryThatStartsWithABacklogStaysOnTheAir(t *testing.T) {
	t.Parallel()
	// Its transcoder starts 6 s late, and runs at twice the real time.
	requirePrimaryStaysOnAir(t, func(mediaTime time.Duration) time.Duration { return max(6*time.Second-mediaTime/2, 0) }, "the backup has replaced a healthy primary")
}

func TestKnownIssueLatePrimaryIsNotReplaced(t *testing.T) {
	t.Parallel()
	const maxQueueDelay = 6 * time.Second
	requirePrimaryStaysOnAir(t, func(mediaTime time.Duration) time.Duration { return min(mediaTime/5, maxQueueDelay) }, "MEDIA-602 has disappeared")
	t.Skipf("expected failure of MEDIA-602: a primary that is %v late stays on the air", maxQueueDelay)
}
