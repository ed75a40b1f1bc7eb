package origin_test

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/origin"
	"vaselka/internal/origin/packager"
	"vaselka/internal/transport/memnet"
)

func TestCaptionIsConfirmedByItsCommitAndOnlyNewOnesAreLimited(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel, sendRequest := startChannelWithCue(t)
		sendCaption := func(id uint64, broadcastID media.TimelineID) error {
			caption := &packager.CaptionCommand{Caption: media.Caption{ID: id, Text: "Linen", Duration: time.Second}}
			_, err := sendRequest(origin.CueRequest{BroadcastID: broadcastID, Caption: caption})
			return err
		}
		require.ErrorIs(t, sendCaption(1, channel.readState().BroadcastID()+1), origin.ErrNotLive)
		require.NoError(t, sendCaption(1, 0))
		require.True(t, slices.ContainsFunc(channel.listRecords(), func(record *media.Record) bool { return len(record.Captions) == 1 }))

		var senders sync.WaitGroup
		var limitedCount atomic.Int64
		for id := range uint64(40) {
			senders.Go(func() {
				if err := sendCaption(2+id, 0); err != nil && assert.ErrorIs(t, err, packager.ErrTooManyCaptions) && strings.Contains(err.Error(), "5 per second") {
					limitedCount.Add(1)
				}
				assert.NoError(t, sendCaption(1, 0), "a repetition")
			})
		}
		senders.Wait()
		require.Positive(t, limitedCount.Load())
	})
}
