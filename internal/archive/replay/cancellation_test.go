package replay

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/delivery/frontend"
)

func TestCanceledRouteStopsWaitingForTheRecording(t *testing.T) {
	f := startFixture(t, "", newVariedLog(t))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	recording, err := f.service.readRecording(t.Context(), testID)
	require.NoError(t, err)
	_, err = f.service.waitForDate(ctx, recording, new(request), recording.EndDate.Add(pollInterval))
	require.ErrorIs(t, err, context.Canceled)
	response := f.service.Route(ctx, frontend.ReplayRequest{ChannelID: testID.ChannelID, Resource: "latest/clip.mp4", Query: "end_date=" + formatOffsetDate(10)}, nil)
	require.Equal(t, http.StatusServiceUnavailable, response.Status())
}

func TestCanceledRequestDoesNotFailASharedLoad(t *testing.T) {
	states := newCache(1<<20, 0)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, _ = loadCached(ctx, states, "key", func(ctx context.Context) (int, int, error) { return 1, 0, ctx.Err() })
	value, err := loadCached(t.Context(), states, "key", func(context.Context) (int, int, error) { return 2, 0, nil })
	require.NoError(t, err)
	require.Equal(t, 1, value)
}

func TestWaitingRequestsOfOneClientYieldToAnother(t *testing.T) {
	f := startFixture(t, "", newVariedLog(t))
	recording, err := f.service.readRecording(t.Context(), testID)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	waitForGrowth := func(source byte, results chan<- error) {
		waiting := new(request)
		waiting.Client.Source[0] = source
		_, err := f.service.waitForDate(ctx, recording, waiting, recording.EndDate.Add(time.Second))
		results <- err
	}
	heavyResults, otherResults := make(chan error, maxWaitingLoadCount+1), make(chan error, 1)
	for range maxWaitingLoadCount + 1 {
		go waitForGrowth(1, heavyResults)
	}
	require.ErrorContains(t, <-heavyResults, "does not reach")
	go waitForGrowth(2, otherResults)
	require.ErrorContains(t, <-heavyResults, "does not reach")
	cancel()
	require.ErrorIs(t, <-otherResults, context.Canceled)
}
