package control

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/origin"
	"vaselka/internal/transport/memnet"
	"vaselka/internal/transport/wait"
)

// stalledWriter accepts every command, and commits none.
type stalledWriter struct{ Writers }

func (w stalledWriter) SendCueRequest(ctx context.Context, node topology.Node, _ origin.CueRequest) (origin.CueAnswer, error) {
	return origin.CueAnswer{}, w.EndBroadcast(ctx, node, "", 0)
}

func (stalledWriter) EndBroadcast(ctx context.Context, _ topology.Node, _ string, _ media.TimelineID) error {
	if !wait.Sleep(ctx, 2*time.Second) {
		return ctx.Err()
	}
	return origin.ErrUncommitted
}

func TestEndThatACutOffWriterCannotCommitIsPendingInTime(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.startBroadcast(t)
		f.Writers = stalledWriter{f}
		for _, hasEtcd := range []bool{true, false} {
			if !hasEtcd {
				f.etcd.Stop()
			}
			for _, test := range []struct {
				pattern, body string
				statusCode    int
			}{
				{"DELETE /v1/channels/shop/cues/deal", "", http.StatusAccepted},
				{"POST /v1/channels/shop/end", "", http.StatusAccepted},
				{"POST /v1/channels/shop/cues", `{"id":"deal"}`, http.StatusServiceUnavailable},
				{"GET /v1/channels/shop/cues", "", http.StatusServiceUnavailable},
			} {
				startTime := time.Now()
				response := f.sendRequest(test.pattern, "Bearer "+testToken, test.body)
				assert.Equal(t, test.statusCode, response.Code, "%s: %s", test.pattern, response.Body)
				assert.Less(t, time.Since(startTime), confirmationTimeout, test.pattern)
			}
		}
	})
}
