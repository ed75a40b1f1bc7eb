package control

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/token"
	"vaselka/internal/transport/memnet"
	"vaselka/internal/transport/wait"
)

func TestChangeThatNoWitnessConfirmsIsAnsweredInTimeAndAddsNoKey(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		_, err := f.client.ProvisionChannel(t.Context(), "shop", "")
		require.NoError(t, err)
		f.EtcdMember = unconfirmedMember{}
		for _, test := range []struct {
			pattern, body string
			statusCode    int
		}{
			{"POST /v1/channels", `{"name":"other"}`, http.StatusAccepted},
			{"PATCH /v1/channels/shop", `{"suspended":true}`, http.StatusAccepted},
			{"DELETE /v1/channels/other", "", http.StatusAccepted},
			{"POST /v1/channels/shop/keys", "{}", http.StatusServiceUnavailable},
			{"POST /v1/channels/shop/keys", `{"stream_key":"chosen-key-of-a-host"}`, http.StatusAccepted},
		} {
			startTime := time.Now()
			assert.Equal(t, test.statusCode, f.sendRequest(test.pattern, "Bearer "+testToken, test.body).Code, test.pattern)
			assert.LessOrEqual(t, time.Since(startTime), confirmationTimeout-responseMargin, test.pattern)
		}
		require.Len(t, f.Channels.Cached("shop").Value.StreamKeys, 2)
	})
}

// distantPeers is a writer and an EtcdMember that answer after a delay.
type distantPeers struct {
	Writers
	EtcdMember
	writerDelay, witnessDelay time.Duration
}

func (p distantPeers) ApplyRevocations(ctx context.Context, _ topology.Node, _ string) error {
	wait.Sleep(ctx, p.writerDelay)
	return ctx.Err()
}

func (p distantPeers) ConfirmChanges(ctx context.Context) error {
	wait.Sleep(ctx, p.witnessDelay)
	return ctx.Err()
}

func TestResponseDeadlineExcludesTheRevocationBound(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.TokenKeys = new(token.Keys)
		f.startBroadcast(t)
		const writerDelay = 3500 * time.Millisecond
		for _, test := range []struct {
			pattern, body string
			witnessDelay  time.Duration
			statusCode    int
		}{
			{"PATCH /v1/channels/shop", `{"public":false}`, time.Second, http.StatusOK},
			{"DELETE /v1/channels/shop/viewers/ann", "", writerDelay, http.StatusNoContent},
			{"PATCH /v1/channels/shop", `{"suspended":true}`, time.Second, http.StatusOK},
		} {
			peers, startTime := &distantPeers{writerDelay: writerDelay, witnessDelay: test.witnessDelay}, time.Now()
			f.Writers, f.EtcdMember = peers, peers
			assert.Equal(t, test.statusCode, f.sendRequest(test.pattern, "Bearer "+testToken, test.body).Code, test.pattern)
			assert.Greater(t, time.Since(startTime), writerDelay+token.RevocationBound, test.pattern)

			peers.witnessDelay, startTime = time.Minute, time.Now()
			assert.Equal(t, http.StatusAccepted, f.sendRequest(test.pattern, "Bearer "+testToken, test.body).Code, test.pattern)
			assert.Less(t, time.Since(startTime), confirmationTimeout, test.pattern)
		}
	})
}
