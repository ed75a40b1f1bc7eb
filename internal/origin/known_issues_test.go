package origin_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/media"
	"vaselka/internal/origin/native"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/memnet"
)

func TestKnownIssueFirstBidThroughAFarControlNodeIsOvertaken(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel, nodes := startAuction(t)
		farNode := channel.startDistantControlNode(200 * time.Millisecond)
		time.Sleep(35 * time.Second) // Its connection closes.
		statusCodes := make(chan int)
		go func() { statusCodes <- farNode.sendBid(1) }()
		time.Sleep(bidInterval)
		require.Equal(t, http.StatusOK, nodes[0].sendBid(2))
		require.Equal(t, http.StatusConflict, <-statusCodes, "if both bids take effect, make this test assert that")
		require.Equal(t, [][]int{{2}}, channel.listPrices())
	})
	t.Skip("expected failure of STATE-601: the earlier bid is refused")
}

func TestKnownIssueBidThatIsRepeatedLongAfterTheShowGetsAConflict(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		_, nodes := startAuction(t)
		require.Equal(t, http.StatusOK, nodes[0].sendSequencedBid("lot", 1))
		require.Equal(t, http.StatusNoContent, nodes[0].sendRequest("POST", "end", ""))
		time.Sleep(2 * time.Minute)
		require.Equal(t, http.StatusConflict, nodes[0].sendSequencedBid("lot", 1), "if the repetition succeeds, make this test assert that")
	})
	t.Skip("expected failure of STATE-602: the repetition of a bid that has taken effect gets 409")
}

// The reconnected encoder sends what a host sends who starts it for the next show.
func TestKnownIssueEncoderThatReconnectsAfterAnEndStartsAShow(t *testing.T) {
	runRedundantShow(t, func(t *testing.T, channel *channel, primary, _ *liveHost) {
		require.NoError(t, primary.End(t.Context()))
		time.Sleep(2 * time.Second)
		channel.startLiveHost(false, 0).waitUntilOnAir()
	})
	t.Skip("expected failure of STATE-607: the encoder has started a show")
}

func TestKnownIssueForgottenBackupJoinsTheNextShow(t *testing.T) {
	runRedundantShow(t, func(t *testing.T, channel *channel, primary, backup *liveHost) {
		require.NoError(t, primary.End(t.Context()))
		backup.waitForRefusal(native.ReasonEnded)
		reconnected := channel.startLiveHost(true, 1)
		time.Sleep(10 * time.Second)
		channel.startLiveHost(false, 0).waitUntilOnAir()
		reconnected.waitUntilStandingBy()
	})
	t.Skip("expected failure of MEDIA-602: the backup of the previous show stands by")
}

func TestKnownIssueRepeatedBidWithoutASequenceLowersThePrice(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel, nodes := startAuction(t)
		for _, price := range []int{1, 2, 1} { // The backend has lost the first response.
			require.Equal(t, http.StatusOK, nodes[0].sendBid(price))
			time.Sleep(time.Second)
		}
		require.Equal(t, [][]int{{1, 2, 1}}, channel.listPrices(), "if the repetition has no effect, make this test assert that")
	})
	t.Skip("expected failure of STATE-601: the price is 1, expected 2")
}

func TestKnownIssueExpiryOfACueHasLaterLabels(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel, _ := startEndingLot(t)
		setSeller := func(seller string) {
			channel.update(func(value *metadata.Channel) { value.Settings.Labels = metadata.Labels{"seller": seller} })
		}
		setSeller("first")
		time.Sleep(time.Second) // The lot ends after 200 ms.
		setSeller("second")
		time.Sleep(3 * time.Second)
		batches, err := metadata.NewTable[replication.EventBatch](channel.cluster.states.GetClient(), replication.OutboxTableName).List(t.Context())
		require.NoError(t, err)
		index := slices.IndexFunc(batches, func(batch metadata.Entry[replication.EventBatch]) bool {
			return slices.ContainsFunc(batch.Value.Events, func(event media.Event) bool { return event.Cue.EndReason == media.CueExpired })
		})
		require.NotEqual(t, -1, index)
		labels, _, err := channel.cluster.channels.ReadLabelsAtRevision(t.Context(), channel.name, batches[index].Value.ChannelID, batches[index].Revision)
		require.NoError(t, err)
		require.Equal(t, "second", labels["seller"], "if the event has the first seller, make this test assert that")
	})
	t.Skip("expected failure of STATE-603: cue.ended has labels that were set after the cue's end")
}
