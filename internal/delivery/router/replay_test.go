package router

import (
	"context"
	"net/http"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"vaselka/internal/delivery/frontend"
	"vaselka/internal/transport/httpserver"
)

func TestFailedReplayIsNotCountedAsALiveResponse(t *testing.T) {
	router := &Router{responseCount: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "responses"}, []string{"code"})}
	statuses := make(chan int)
	router.NewReplayEndpoint(nil)(new(httpserver.Request), func(response *httpserver.Response) { statuses <- response.Status() })
	require.GreaterOrEqual(t, <-statuses, 400)
	require.Zero(t, testutil.CollectAndCount(router.responseCount))
}

func TestWaitingReplaysOfOneClientYieldToAnother(t *testing.T) {
	config := newTestFleet(1).buildConfig()
	config.CachedChannelID = func(string) uint64 { return 1 }
	router, err := New(config)
	require.NoError(t, err)
	t.Cleanup(router.Close)
	endpoint := router.NewReplayEndpoint(func(ctx context.Context, request frontend.ReplayRequest, _ func() []string) *httpserver.Response {
		if request.Query == "wait" {
			select {
			case <-ctx.Done():
			case <-t.Context().Done():
			}
		}
		return accessConfirmedResponse
	})
	sendRequest := func(source byte, query string, statuses chan<- int) {
		request := &httpserver.Request{Path: "/replay/deals/latest/clip.mp4", Query: query}
		request.Client.Source[0] = source
		endpoint(request, func(response *httpserver.Response) { statuses <- response.Status() })
	}
	heavyStatuses, otherStatuses := make(chan int, maxReplayLookupCount), make(chan int, 1)
	for range maxReplayLookupCount {
		sendRequest(1, "wait", heavyStatuses)
	}
	sendRequest(2, "", otherStatuses)
	require.Equal(t, http.StatusNoContent, <-otherStatuses)
	require.Equal(t, http.StatusServiceUnavailable, <-heavyStatuses)
}
