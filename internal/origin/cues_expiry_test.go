package origin_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/transport/memnet"
)

// startEndingLot returns an auction whose lot ends in 200 ms.
func startEndingLot(t *testing.T) (*channel, *controlNode) {
	channel, nodes := startAuction(t)
	channel.waitUntilReplicated()
	require.Equal(t, http.StatusOK, nodes[0].sendRequest("PATCH", "cues/lot", `{"attributes":{"duration":"20"}}`))
	cues := channel.readState().Cues
	time.Sleep(time.Until(cues[len(cues)-1].PlannedEndDate()) - 200*time.Millisecond)
	return channel, nodes[0]
}

// listExpiredPrices returns the price in each event of the lot's expiry that a published record has added.
func (c *channel) listExpiredPrices() (prices []int) {
	for _, record := range c.listRecords() {
		for _, event := range record.Events {
			if event.Position == record.Position && event.Cue.EndReason == media.CueExpired {
				prices = append(prices, getPrice(event.Cue))
			}
		}
	}
	return prices
}

func TestTimelyBidTakesEffectAfterAFaultOfSeveralSeconds(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*channel, *controlNode){
		"stalled link": func(_ *channel, node *controlNode) { node.toWriter.stall(3500 * time.Millisecond) },
		"killed writer and stalled link": func(channel *channel, node *controlNode) {
			channel.cluster.findNode(channel.readState().WriterName()).stop()
			node.toWriter.stall(3500 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunTest(t, func(t *testing.T) {
				channel, node := startEndingLot(t)
				injectFault(channel, node)
				require.Equal(t, http.StatusOK, node.sendRequest("PATCH", "cues/lot", `{"attributes":{"price":"7"},"sequence":1}`))
				require.Equal(t, http.StatusNotFound, node.sendRequest("PATCH", "cues/lot", `{"attributes":{"price":"8"},"sequence":2}`))
				time.Sleep(2500 * time.Millisecond)
				require.Equal(t, []int{7}, channel.listExpiredPrices())
			})
		})
	}
}

func TestLotExpiresAfterTwoSecondsWithoutAFault(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel, _ := startEndingLot(t)
		time.Sleep(2800 * time.Millisecond)
		require.Equal(t, []int{0}, channel.listExpiredPrices())
	})
}
