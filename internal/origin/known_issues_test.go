package origin_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
