//go:build e2e

package host

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/control/admin"
	"vaselka/internal/lab/load/encoder"
)

//ci:extended a request must be confirmed within its timeout
//ci:cores 4
func TestControlNodeChangesAShowInTheFarthestRegion(t *testing.T) {
	cluster, _ := startDistantRegions(t, 0)
	if cluster == nil {
		return
	}
	show := recordElsewhere(t, cluster, "native", "240p")
	config := encoder.HostConfig{Channel: "native", StreamKey: show.StreamKey, Addresses: []string{cluster.FindNode("origin-1").IngestAddress}}
	copy(config.LadderKbps[:], []int{30, 70, 140, 280, 500})
	go func() { _ = encoder.NewHost(config).Run(t.Context()) }() // The end refuses it.
	show.WaitForParts(t, 5)
	client := *cluster.Admin
	client.URLs = []string{cluster.FindNode("control-3").URL}
	_, err := client.CreateCue(t.Context(), "native", admin.CreateCueRequest{ID: "deal"})
	require.NoError(t, err)
	require.NoError(t, client.EndCue(t.Context(), "native", "deal", ""))
	unused, err := client.CreateKey(t.Context(), "native", admin.CreateKeyRequest{})
	require.NoError(t, err)
	require.NoError(t, client.RevokeKey(t.Context(), "native", unused.KeyID))
	require.Equal(t, homeRegion, harness.ReadChannel(t, cluster, "native").Region)
	require.NoError(t, client.EndBroadcast(t.Context(), "native"))
}
