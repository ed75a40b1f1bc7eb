package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/control/admin"
	"vaselka/internal/transport/memnet"
)

func TestPathwayWeightsAreCheckedAndBackedUp(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		setWeight := func(name string, weight int) (admin.PathwayList, error) {
			return f.client.UpdatePathways(t.Context(), admin.PathwayPatch{Weights: map[string]int{name: weight}})
		}
		_, err := setWeight("fastyl", 1)
		require.ErrorContains(t, err, `no router has the pathway "fastyl"`)
		_, err = setWeight("edges", -2)
		require.ErrorContains(t, err, `the weight of "edges" is -2`)
		_, err = setWeight("edges", 20)
		require.NoError(t, err)

		require.NoError(t, f.restorePathwayWeights(t.Context(), metadata.PathwayWeights{"edges": 5, "fastly": 0}))
		list, err := f.client.ListPathways(t.Context())
		require.NoError(t, err)
		require.Equal(t, []admin.Pathway{{Name: "edges", Weight: 20}, {Name: "fastly"}}, list.Pathways)

		list, err = setWeight("fastly", admin.DefaultWeight)
		require.NoError(t, err)
		require.Len(t, list.Pathways, 1)
		_, err = f.client.CreateChannel(t.Context(), admin.CreateChannelRequest{Name: "shop"})
		require.NoError(t, err)
		backup, err := f.client.Backup(t.Context())
		require.NoError(t, err)
		require.Equal(t, metadata.PathwayWeights{"edges": 20}, backup.PathwayWeights)
	})
}
