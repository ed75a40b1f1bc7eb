package httpserver

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBoundedAnswerCarriesItsSendTime(t *testing.T) {
	forEachServerAndTransport(t, func(t *testing.T, server *testServer, client *testClient) {
		getTiming := func(path string) string {
			response, err := client.Get(client.baseURL + path)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			return response.Header.Get(timingFieldName)
		}
		require.Empty(t, getTiming("/data"))
		for range 2 {
			var sendTime int64
			start := time.Since(timingEpoch).Milliseconds()
			_, err := fmt.Sscanf(getTiming("/bounded"), "sent;dur=%d", &sendTime)
			require.NoError(t, err)
			require.GreaterOrEqual(t, sendTime, start)
			require.LessOrEqual(t, sendTime, time.Since(timingEpoch).Milliseconds())
			server.waitUntil(func() bool { return time.Since(timingEpoch).Milliseconds() > sendTime })
		}
	})
}
