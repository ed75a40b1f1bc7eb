package origin_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/transport/memnet"
)

func TestEncoderMovesDirectlyToAMember(t *testing.T) {
	for name, removeWriter := range map[string]func(*testing.T, *node){
		"stop":  func(_ *testing.T, writer *node) { writer.stop() },
		"drain": func(t *testing.T, writer *node) { require.NoError(t, writer.logs.Drain(t.Context())) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			memnet.RunTest(t, func(t *testing.T) {
				// Of several channels, at least one has no member at its host's next address.
				cluster := startClusterInRegions(t, time.Hour, metadatatest.StartEtcdInMemory(t), make([]string, 6))
				hosts, memberNames := map[*channel]*host{}, map[*channel][]string{}
				for range 4 {
					channel := cluster.createChannel(t)
					hosts[channel] = channel.startHost(0).publishInBackground()
				}
				time.Sleep(3 * time.Second)
				for channel := range hosts {
					memberNames[channel] = channel.readState().ListStoreNames()
				}
				removeWriter(t, cluster.nodes[0])
				for channel, host := range hosts {
					waitUntil(t, func() bool { return host.Statistics().ConnectionCount == 2 })
					writerName := channel.readState().WriterName()
					require.Contains(t, memberNames[channel][1:], writerName)
					writer := cluster.nodes[slices.IndexFunc(cluster.nodes, func(n *node) bool { return n.Name == writerName })]
					require.Equal(t, writer.IngestAddress, host.Statistics().Address)
				}
			})
		})
	}
}
