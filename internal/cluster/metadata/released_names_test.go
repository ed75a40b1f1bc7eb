package metadata_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/transport/memnet"
)

func TestOnlyAnotherChannelsDeletionMarksANameAsReused(t *testing.T) {
	t.Parallel()
	for name, createChannel := range map[string]func(context.Context, *metadata.Channels, metadata.Channel) error{
		"creation": func(ctx context.Context, channels *metadata.Channels, channel metadata.Channel) error {
			_, err := channels.CreateWithUsedID(ctx, "shop", channel, func() error { return nil })
			return err
		},
		"restore": func(ctx context.Context, channels *metadata.Channels, channel metadata.Channel) error {
			_, err := channels.Restore(ctx, metadata.ChannelBackup{Channels: map[string]metadata.Channel{"shop": channel}})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			memnet.RunTest(t, func(t *testing.T) {
				channels := metadata.NewChannels(metadatatest.StartEtcdInMemory(t).NewClient(t))
				for index, step := range []struct {
					id              uint64
					expectedSeconds int64
				}{{7, 0}, {7, 0}, {8, 1001}, {8, 1001}, {7, 1003}} {
					require.NoError(t, createChannel(t.Context(), channels, metadata.Channel{ID: step.id}))
					entry, err := channels.Get(t.Context(), "shop")
					require.NoError(t, err)
					require.Equal(t, step.expectedSeconds, entry.Value.NameReleaseSeconds, "index=%d", index)
					channels.GetDeletionTime = func() time.Time { return time.Unix(int64(1000+index), 0) }
					_, err = channels.Delete(t.Context(), "shop")
					require.NoError(t, err)
				}
			})
		})
	}
}

func TestKnownIssueReleasedNameIsForgottenAfterItsRetention(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channels := metadata.NewChannels(metadatatest.StartEtcdInMemory(t).NewClient(t))
		_, err := channels.Create(t.Context(), "shop", metadata.Channel{ID: 7})
		require.NoError(t, err)
		_, err = channels.Delete(t.Context(), "shop")
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		channels.ReclaimReleasedNamesEvery(ctx, time.Second, func() time.Time { return time.Now().AddDate(0, 0, 32) })
		_, err = channels.Create(t.Context(), "shop", metadata.Channel{ID: 8})
		require.NoError(t, err)
		entry, err := channels.Get(t.Context(), "shop")
		require.NoError(t, err)
		require.Zero(t, entry.Value.NameReleaseSeconds)
	})
	if !t.Failed() {
		t.Skip("expected failure of SECURITY-601: the new channel accepts the deleted one's tokens that have no vaselka_channel")
	}
}
