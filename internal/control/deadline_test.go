package control

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/transport/memnet"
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
