package control

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/transport/memnet"
)

func TestRegionsAreChecked(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		for index, region := range []string{"east", "east", "west", "west", "small"} {
			node := topology.Node{Name: fmt.Sprint("origin-", index), Machine: fmt.Sprint(index), Role: topology.RoleOrigin, Region: region}
			f.reports[node.Name] = new(status.Report)
			metadatatest.RunInBackground(t, metadata.NewRegistration(f.etcd.NewClient(t), node).Run)
		}
		waitUntil(t, func() bool { return len(f.Directory.ListNodes(topology.RoleOrigin)) == 5 })
		setDrained := func(name string, isDrained bool) error {
			_, err := f.client.SetRegionDrained(t.Context(), name, isDrained)
			return err
		}
		require.ErrorContains(t, setDrained("eats", true), `no node has the region "eats"`)
		f.reports["origin-2"].DiskFault = "is full"
		require.ErrorContains(t, setDrained("east", true), "no other region can take over")
		f.reports["origin-2"].DiskFault = ""
		require.NoError(t, setDrained("east", true))
		require.NoError(t, setDrained("east", true))
		require.ErrorContains(t, setDrained("west", true), "no other region can take over")
		require.NoError(t, setDrained("east", false))
		require.NoError(t, setDrained("west", true))
		list, err := f.client.ListRegions(t.Context())
		require.NoError(t, err)
		require.Equal(t, admin.Region{Name: "west", IsDrained: true, NodeCount: 2, FixedHosts: []admin.FixedHost{}}, list.Regions[2])
		clear(f.reports) // The link to the region fails.
		unreachable, err := f.client.ListRegions(t.Context())
		require.NoError(t, err)
		require.Equal(t, list, unreachable)

		_, err = f.client.ProvisionChannel(t.Context(), "shop", "")
		require.NoError(t, err)
		_, err = f.client.UpdateSettings(t.Context(), "shop", admin.SettingsPatch{Region: new("eats")})
		require.ErrorContains(t, err, `region is "eats", which has no origin`)
	})
}

func TestChannelsOfARegionWithTwoMachinesNeedTwoStores(t *testing.T) {
	var nodes []admin.Node
	for _, origin := range [][2]string{{"small", "a"}, {"small", "a"}, {"small", "b"}, {"large", "c"}, {"large", "d"}, {"large", "e"}, {"large", "f"}, {"", "g"}} {
		nodes = append(nodes, admin.Node{Node: topology.Node{Role: topology.RoleOrigin, Region: origin[0], Machine: origin[1]}})
	}
	require.Equal(t, map[string]int{"small": 2, "large": 3}, calculateRegionStoreCounts(nodes))
}
