package origin_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/transport/memnet"
)

func TestReplacedSessionPublishesNoOlderFramesAfterATakeover(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel := startCluster(t).createChannel(t)
		replaced := channel.startHost(0)
		replaced.writeFrames(12)
		channel.waitForKind(media.KindGap)
		current := channel.startHost(0)
		require.NoError(t, current.WaitUntilAccepted(t.Context()))
		current.writeFrames(12)
		waitUntil(t, func() bool {
			frames := channel.listFrames()
			return frames[len(frames)-1].SessionID == current.session.ID && len(channel.readState().Members) == 3
		})
		channel.cluster.findNode(channel.readState().WriterName()).stop()

		// The replaced session's node resumes with its backlog, and the current session's uplink stalls.
		waitUntil(t, func() bool { return replaced.Err() != nil || replaced.Statistics().ConnectionCount > 1 })
		for range 24 {
			_ = replaced.writeFrame()
		}
		_ = replaced.Close(t.Context()) // A refusal is a correct result too.
		require.True(t, slices.IsSortedFunc(channel.listFrames(), func(a, b encoder.FrameInfo) int { return a.CaptureTime.Compare(b.CaptureTime) }))
	})
}
