package replay

import (
	"context"
	"net/http"
	"testing"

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
