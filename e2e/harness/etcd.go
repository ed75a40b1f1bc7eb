//go:build e2e

package harness

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

// DivideControls returns two control nodes, and a cluster of the others.
func DivideControls(b testing.TB, cluster *launcher.Cluster, includesLeader bool) ([]*launcher.Node, *launcher.Cluster) {
	controls := slices.Clone(cluster.Nodes)
	var leaderIndex int
	WaitUntil(b, "etcd's leader", func() bool {
		leaderIndex = slices.IndexFunc(controls, func(control *launcher.Node) bool {
			_, metrics := FetchURL(b, control.URL+"/metrics")
			return strings.Contains(metrics, "\netcd_server_is_leader 1")
		})
		return leaderIndex >= 0
	})
	targetIndex := len(controls) - 1
	if includesLeader {
		targetIndex = 0
	}
	controls[leaderIndex], controls[targetIndex] = controls[targetIndex], controls[leaderIndex]
	return controls[:2], &launcher.Cluster{Nodes: controls[2:]}
}

func NewEtcdClient(b testing.TB, cluster *launcher.Cluster, tlsConfig *tls.Config) *metadata.Client {
	var addresses []string
	for _, control := range cluster.ListNodes(topology.RoleControl) {
		addresses = append(addresses, control.Address("etcd"))
	}
	client, err := metadata.NewClient(addresses, tlsConfig, slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	b.Cleanup(client.Close)
	return client
}

// EtcdLoad is the work of all control nodes together.
type EtcdLoad struct {
	Writes, Reads, Kilobytes, CPUSeconds float64
}

func (l EtcdLoad) String() string {
	return fmt.Sprintf("%.0f writes, %.0f reads, %.0f kB, %.2f CPU s", l.Writes, l.Reads, l.Kilobytes, l.CPUSeconds)
}

// SumControlMetrics returns the sum over the control nodes of each metric that has no labels.
func SumControlMetrics(t testing.TB, cluster *launcher.Cluster) map[string]float64 {
	sums := make(map[string]float64)
	for _, control := range cluster.ListNodes(topology.RoleControl) {
		_, body := FetchURL(t, control.URL+"/metrics")
		for line := range strings.Lines(body) {
			name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
			if value, err := strconv.ParseFloat(text, 64); err == nil {
				sums[name] += value
			}
		}
	}
	return sums
}

func ComputeEtcdLoad(t testing.TB, cluster *launcher.Cluster, before, after map[string]float64, divisor float64) EtcdLoad {
	getRate := func(name string) float64 {
		require.Contains(t, after, name)
		return (after[name] - before[name]) / divisor
	}
	return EtcdLoad{
		// Every member commits every proposal.
		Writes:     getRate("etcd_server_proposals_committed_total") / float64(len(cluster.ListNodes(topology.RoleControl))),
		Reads:      getRate("etcd_mvcc_range_total"),
		Kilobytes:  (getRate("etcd_network_client_grpc_sent_bytes_total") + getRate("etcd_network_client_grpc_received_bytes_total")) / 1000,
		CPUSeconds: getRate("process_cpu_seconds_total"),
	}
}

func FillEtcd(t *testing.T, cluster *launcher.Cluster) {
	t.Helper()
	table := metadata.NewTable[string](NewEtcdClient(t, cluster, LoadRoleCertificate(t, cluster, topology.RoleControl)), "filler")
	WaitUntil(t, "a full etcd", func() bool {
		_, err := table.Update(t.Context(), "key", func(metadata.Entry[string]) (string, error) { return strings.Repeat("x", 256<<10), nil })
		return strings.Contains(fmt.Sprint(err), "database space exceeded")
	})
}
