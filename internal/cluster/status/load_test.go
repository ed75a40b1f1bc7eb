package status

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/pki/pkitest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/memnet"
)

func FuzzDecodeLoad(f *testing.F) {
	f.Add((&Load{ViewerCount: 3, ViewerCapacity: 9, IsMemoryFull: true, Channels: []ChannelLoad{{"a", 1, true, true}, {"b", 2, false, false}}}).Encode())
	f.Add((&Load{Channels: []ChannelLoad{{"b", 1, true, false}, {"a", 2, false, false}}}).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if load := DecodeLoad(data); load != nil {
			require.Equal(t, load, DecodeLoad(load.Encode()))
			for _, expected := range load.Channels {
				channel, _ := load.FindChannel(expected.Name)
				require.Equal(t, expected, channel)
			}
		}
	})
}

func TestLoadCollectorDoesNotWaitForTheNextReport(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		tlsConfig, directory := pkitest.NewNodeConfig(t), new(testDirectory)
		directory.startEdge(t, tlsConfig, 10)
		time.Sleep(ReportInterval + time.Millisecond)
		collector := NewLoadCollector(func() []topology.Node { return directory.ListNodes(topology.RoleEdge) }, memnet.NewDialer(tlsConfig))
		go collector.Run(t.Context())
		startedAt := time.Now()
		require.NoError(t, collector.WaitUntilLoaded(t.Context()))
		assert.Less(t, time.Since(startedAt), ReportInterval/2)
		assert.Equal(t, &Load{Channels: []ChannelLoad{{Name: "shop", ViewerCount: 10}}}, collector.FindLoad("edge-1"))
		time.Sleep(2 * maxReportAge)
		assert.NotNil(t, collector.FindLoad("edge-1"))
		assert.Nil(t, collector.FindLoad("edge-2"))
	})
}
