//go:build e2e

package e2e

import (
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/node/launcher"
)

func TestNamesSurviveARestartOfAllNodesWithoutTheHost(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, launcher.Config{})
	key, err := cluster.Admin.ProvisionChannel(t.Context(), "shop", "")
	require.NoError(t, err)
	host := encoder.NewHost(encoder.HostConfig{
		Channel: "shop", StreamKey: key.StreamKey, Addresses: cluster.ListIngestAddresses(), HasUplinkFaults: true,
	})
	go func() { _ = host.Run(t.Context()) }()
	waitUntilPlaying(t, cluster, "shop")
	baseURL := cluster.ListNodes(topology.RoleEdge)[0].URL + "/live/shop/"
	var name string
	waitUntil(t, "a listed part", func() bool {
		_, playlist := fetchURL(t, baseURL+"240p.m3u8")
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
	waitUntil(t, "a marked loss", func() bool {
		_, playlist := fetchURL(t, baseURL+"240p.m3u8")
		return strings.Contains(playlist, "#EXT-X-DISCONTINUITY\n") && strings.Contains(playlist, "#EXT-X-GAP\n")
	})
	waitUntil(t, name, func() bool {
		status, _ := fetchURL(t, baseURL+name)
		return status == http.StatusOK
	})
}
