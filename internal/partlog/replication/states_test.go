package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/partlog"
)

func TestOperatorsEndClearsACancellation(t *testing.T) {
	states := NewStates(metadatatest.StartEtcd(t).NewClient(t))
	entry, _, err := states.CompareAndSwap(t.Context(), "shop", 0, partlog.State{ChannelID: 1, Broadcast: partlog.Broadcast{Phase: partlog.PhaseReleased, EndReason: partlog.EndCanceled}})
	require.NoError(t, err)
	require.NoError(t, ClearTimeout(t.Context(), states, entry))
	entry, err = states.Get(t.Context(), "shop")
	require.NoError(t, err)
	require.Equal(t, partlog.State{ChannelID: 1, Broadcast: partlog.Broadcast{Phase: partlog.PhaseReleased, EndReason: partlog.EndRequested}}, entry.Value)
}
