package metadata_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/transport/memnet"
)

// loseFirstResponse leaves the client's first transaction unanswered, and runs interleave before its repetition.
func loseFirstResponse(t *testing.T, client *metadata.Client, isApplied bool, interleave func()) {
	var count atomic.Int32
	interleaved := make(chan struct{})
	client.SetTransactionHook(func(ctx context.Context, send sendFunc) (*etcdserverpb.TxnResponse, error) {
		if count.Add(1) > 1 {
			<-interleaved
			return send(ctx)
		}
		if isApplied {
			_, err := send(ctx)
			assert.NoError(t, err)
		}
		interleave()
		close(interleaved)
		<-ctx.Done()
		return nil, ctx.Err()
	})
}

func appendText(ctx context.Context, table *metadata.Table[string], suffix string) error {
	_, err := table.Update(ctx, "text", func(entry metadata.Entry[string]) (string, error) { return entry.Value + suffix, nil })
	return err
}

func TestUpdateWithALostResponseIsAppliedOnce(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		etcd := metadatatest.StartEtcdInMemory(t)
		for _, test := range []struct {
			initial   string
			isApplied bool
			expected  string
		}{{"", true, "abc"}, {"0", true, "0abc"}, {"", false, "bca"}, {"0", false, "0bca"}} {
			client, other := etcd.NewClient(t), metadata.NewTable[string](etcd.NewClient(t), test.expected)
			if test.initial != "" {
				require.NoError(t, appendText(t.Context(), other, test.initial))
			}
			loseFirstResponse(t, client, test.isApplied, func() {
				assert.NoError(t, appendText(t.Context(), other, "b"))
				assert.NoError(t, appendText(t.Context(), other, "c"))
			})
			require.NoError(t, appendText(t.Context(), metadata.NewTable[string](client, test.expected), "a"))
			entry, err := other.Get(t.Context(), "text")
			require.NoError(t, err)
			assert.Equal(t, test.expected, entry.Value)
		}
	})
}

func TestWriteWithALostResponseSparesTheNextChannelOfItsName(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		etcd := metadatatest.StartEtcdInMemory(t)
		other := metadata.NewChannels(etcd.NewClient(t))
		for _, name := range []string{"deleted", "updated"} {
			// Both channels have one ID, as after a restore.
			createChannel := func() {
				isCreated, err := other.Create(t.Context(), name, metadata.Channel{ID: 1})
				assert.NoError(t, err)
				assert.True(t, isCreated)
			}
			createChannel()
			client := etcd.NewClient(t)
			loseFirstResponse(t, client, true, func() {
				_, err := other.Delete(t.Context(), name)
				assert.NoError(t, err)
				createChannel()
			})
			if channels := metadata.NewChannels(client); name == "deleted" {
				isFound, err := channels.Delete(t.Context(), name)
				require.NoError(t, err)
				assert.True(t, isFound)
			} else {
				_, err := channels.Update(t.Context(), name, func(entry metadata.Entry[metadata.Channel]) (metadata.Channel, error) {
					entry.Value.Settings.IsPublic = true
					return entry.Value, nil
				})
				require.ErrorIs(t, err, metadata.ErrUnavailable)
			}
			entry, err := other.Get(t.Context(), name)
			require.NoError(t, err)
			assert.Equal(t, metadata.Channel{ID: 1}, entry.Value, name)
		}
	})
}
