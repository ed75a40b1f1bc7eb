//go:build e2e

package storage

import (
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/node/launcher"
)

func TestNamesSurviveARestartOfAllNodesWithoutTheHost(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{})
	key, err := cluster.Admin.ProvisionChannel(t.Context(), "shop", "")
	require.NoError(t, err)
	host := encoder.NewHost(encoder.HostConfig{
		Channel: "shop", StreamKey: key.StreamKey, Addresses: cluster.ListIngestAddresses(), HasUplinkFaults: true,
	})
	go func() { _ = host.Run(t.Context()) }()
	harness.WaitUntilPlaying(t, cluster, "shop")
	baseURL := cluster.ListNodes(topology.RoleEdge)[0].URL + "/live/shop/"
	var name string
	harness.WaitUntil(t, "a listed part", func() bool {
		_, playlist := harness.FetchURL(t, baseURL+"240p.m3u8")
		name = regexp.MustCompile(`\w+/240p/\d+\.\d\.m4s`).FindString(playlist)
		return name != ""
	})

	host.SetUplinkStalled(true)
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Start())
	}
	for _, node := range cluster.Nodes {
		require.NoError(t, node.WaitUntilHealthy(t.Context()))
	}
	harness.WaitUntil(t, "a marked loss", func() bool {
		_, playlist := harness.FetchURL(t, baseURL+"240p.m3u8")
		return strings.Contains(playlist, "#EXT-X-DISCONTINUITY\n") && strings.Contains(playlist, "#EXT-X-GAP\n")
	})
	harness.WaitUntil(t, name, func() bool {
		status, _ := harness.FetchURL(t, baseURL+name)
		return status == http.StatusOK
	})
}
