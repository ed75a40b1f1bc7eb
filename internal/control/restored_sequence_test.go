package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/transport/memnet"
)

func TestRestoreRaisesTheNumbersOfExistingLogsOnlyAfterALoss(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		original, rebuilt := newFixture(t), newFixture(t)
		original.startBroadcast(t)
		rebuilt.startBroadcast(t)
		backup, err := original.client.Backup(t.Context())
		require.NoError(t, err)
		for f, isRaised := range map[*fixture]bool{original: false, rebuilt: true} {
			_, err = f.client.RestoreBackup(t.Context(), backup)
			require.NoError(t, err)
			floor, err := f.States.ReadFloor(t.Context())
			require.NoError(t, err)
			require.Equal(t, isRaised, floor.Value.SequenceLimit > 0)
			entry, err := f.States.Get(t.Context(), "shop")
			require.NoError(t, err)
			require.Equal(t, floor.Value.SequenceLimit, entry.Value.RestoredSequenceLimit)
		}
	})
}

func TestRestoreOfADeletedChannelIntoItsOwnClusterAddsNoMargin(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		_, err := f.client.ProvisionChannel(t.Context(), "shop", "")
		require.NoError(t, err)
		backup, err := f.client.Backup(t.Context())
		require.NoError(t, err)
		require.NoError(t, f.client.DeleteChannel(t.Context(), "shop"))
		require.NoError(t, f.Channels.WaitUntilConfirmed(t.Context()))
		_, err = f.client.RestoreBackup(t.Context(), backup)
		require.NoError(t, err)
		floor, err := f.States.ReadFloor(t.Context())
		require.NoError(t, err)
		require.Zero(t, floor.Value.SequenceLimit)
	})
}
