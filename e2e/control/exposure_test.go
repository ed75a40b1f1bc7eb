//go:build e2e

package control

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

func TestCleartextKeysAndMetricsOutsideLoopbackNeedFlags(t *testing.T) {
	t.Parallel()
	harness.SkipUnlessRoot(t)
	if !harness.EnterNetworkNamespace(t) {
		return
	}
	const host = "192.0.2.1"
	harness.RunProgram(t, "ip", "address", "add", host+"/32", "dev", "lo")
	cluster := harness.StartCluster(t, launcher.Config{
		Host: host, NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 3, topology.RoleRelay: 0, topology.RoleEdge: 1},
		ConfigureNode: func(node *launcher.NodeConfig) {
			if node.Name == "origin-2" {
				node.ExtraArguments = []string{"--allow-cleartext-ingest", "--allow-public-metrics"}
			}
		},
	})
	for _, node := range cluster.Nodes {
		assertStatus(t, node.URL+"/metrics", map[bool]int{true: http.StatusOK, false: http.StatusNotFound}[node.Name == "origin-2"])
	}

	publish := func(channel, scheme, nodeName string) *harness.FFmpegHost {
		key := harness.CreateIngestChannel(t, cluster, channel).StreamKey
		url := scheme + "://" + cluster.FindNode(nodeName).IngestAddress + "/app/" + key
		return harness.StartFFmpeg(t, harness.FormatSilentArguments(30, 30)+" -t 20 -f flv "+url)
	}
	refused := publish("refused", "rtmp", "origin-1")
	<-refused.Exited
	assert.Contains(t, refused.Output.String(), "TLS")
	assert.False(t, harness.ReadChannel(t, cluster, "refused").IsLive)
	for channel, target := range map[string][2]string{"encrypted": {"rtmps", "origin-1"}, "allowed": {"rtmp", "origin-2"}} {
		publish(channel, target[0], target[1])
		harness.WaitUntil(t, channel+" is live", func() bool { return harness.ReadChannel(t, cluster, channel).IsLive })
	}
}
