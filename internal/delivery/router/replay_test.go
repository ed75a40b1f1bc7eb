package router

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"vaselka/internal/transport/httpserver"
)

func TestFailedReplayIsNotCountedAsALiveResponse(t *testing.T) {
	router := &Router{responseCount: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "responses"}, []string{"code"})}
	statuses := make(chan int)
	router.NewReplayEndpoint(nil)(new(httpserver.Request), func(response *httpserver.Response) { statuses <- response.Status() })
	require.GreaterOrEqual(t, <-statuses, 400)
	require.Zero(t, testutil.CollectAndCount(router.responseCount))
}
