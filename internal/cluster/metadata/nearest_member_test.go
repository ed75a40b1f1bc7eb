package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/transport/memnet"
)

func TestClientUsesTheNearestMemberAndReturnsToIt(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		const distantDelay = 80 * time.Millisecond
		etcd := metadatatest.StartEtcdInMemory(t)
		for range 10 { // A client orders the members at random.
			near, far, farther := startProxy(t, etcd.Address), startProxy(t, etcd.Address), startProxy(t, etcd.Address)
			far.delay, farther.delay = distantDelay, 2*distantDelay
			client := newProxiedClient(t, etcd, near, far, farther)
			client.PrefersNearestMember = true
			measureProbe := func() time.Duration {
				require.NoError(t, metadata.SendProbe(t.Context(), client))
				startedAt := time.Now()
				require.NoError(t, metadata.SendProbe(t.Context(), client))
				return time.Since(startedAt)
			}
			require.Less(t, measureProbe(), distantDelay)
			near.pause()
			require.GreaterOrEqual(t, measureProbe(), distantDelay)
			near.resume()
			time.Sleep(10 * time.Second)
			require.Less(t, measureProbe(), distantDelay)
		}
	})
}
