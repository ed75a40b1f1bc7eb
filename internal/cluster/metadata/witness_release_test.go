package metadata_test

import (
	"context"
	"crypto/tls"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
)

func TestDrainingWitnessWaitsForTheMemberThatKnowsItsSubstitute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answerRelease := func(ctx context.Context, _ string, _, response any, connection *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
			if strings.HasSuffix(connection.Target(), "informed:1") {
				select {
				case <-time.After(time.Second):
				case <-ctx.Done():
					return ctx.Err()
				}
			}
			response.(*wrapperspb.BytesValue).Value = []byte("{}")
			return nil
		}
		client, err := metadata.NewClient([]string{"behind:1", "informed:1"}, &tls.Config{}, slog.New(slog.DiscardHandler), grpc.WithUnaryInterceptor(answerRelease))
		require.NoError(t, err)
		defer client.Close()
		startTime := time.Now()
		metadata.NewWitness(client, topology.Node{Name: "origin-1"}, t.TempDir()).WaitForRelease(t.Context())
		require.Equal(t, time.Second, time.Since(startTime))
	})
}
