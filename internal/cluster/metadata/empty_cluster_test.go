package metadata_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/etcdserver"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/transport/memnet"
)

func TestProbeFromBeforeTheFirstChannelIsNoSignOfAnotherCluster(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		var responseCount atomic.Int32
		held, released := make(chan struct{}), make(chan struct{})
		holdFirstResponse := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			response, err := handle(ctx, request)
			if responseCount.Add(1) == 1 {
				close(held)
				select {
				case <-released:
				case <-ctx.Done():
				}
			}
			return response, err
		}
		client := metadatatest.StartEtcdInMemory(t, func(config *etcdserver.Config) {
			config.Interceptors = append(config.Interceptors, grpc.ChainUnaryInterceptor(holdFirstResponse))
		}).NewClient(t)
		channels, result := metadata.NewChannels(client), make(chan error, 1)
		go func() { result <- channels.MarkPopulated(t.Context()) }()
		<-held
		for range 2 { // The second call probes the populated etcd.
			require.NoError(t, channels.MarkPopulated(t.Context()))
		}
		close(released)
		require.NoError(t, <-result)
		_, err := channels.Get(t.Context(), "shop")
		require.NoError(t, err)
	})
}
