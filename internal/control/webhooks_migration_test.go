package control

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/memnet"
)

// storedWrite is one of the writes of the previous release's binary, during two broadcasts whose receiver was down.
type storedWrite struct {
	Revision   int64
	Table, Key string
	Value      json.RawMessage
}

func readStoredWrites(t *testing.T) (writes []storedWrite) {
	file, err := os.Open("testdata/webhooks-219071b.jsonl")
	require.NoError(t, err)
	defer file.Close()
	for decoder := json.NewDecoder(file); decoder.More(); {
		var write storedWrite
		require.NoError(t, decoder.Decode(&write))
		writes = append(writes, write)
	}
	return writes
}

// replayWrites repeats the writes at their revisions, but those of the control nodes only up to lastControlRevision.
func (f *webhookFixture) replayWrites(t *testing.T, writes []storedWrite, lastControlRevision int64) {
	client := f.States.GetClient()
	clausesByRevision := map[int64][]metadata.Clause{}
	for _, write := range writes {
		if write.Table == "logs" || write.Revision <= lastControlRevision {
			clause, err := metadata.NewTable[json.RawMessage](client, write.Table).BuildPut(write.Key, write.Value)
			require.NoError(t, err)
			clausesByRevision[write.Revision] = append(clausesByRevision[write.Revision], clause)
		}
	}
	filler := metadata.NewTable[int](client, "filler")
	entry, _, err := filler.CompareAndSwap(t.Context(), "key", 0, 0)
	require.Less(t, entry.Revision, writes[0].Revision)
	for err == nil && entry.Revision < writes[len(writes)-1].Revision {
		entry, _, err = filler.CompareAndSwap(t.Context(), "key", entry.Revision, 0, clausesByRevision[entry.Revision+1]...)
	}
	require.NoError(t, err)
}

func TestWebhooksOfThePreviousReleaseAreDeliveredWhereverItsSenderStopped(t *testing.T) {
	t.Parallel()
	writes := readStoredWrites(t)
	var expected []admin.Event
	for _, write := range writes {
		if write.Table == replication.OutboxTableName {
			var batch []admin.Event
			require.NoError(t, json.Unmarshal(write.Value, &batch))
			expected = append(expected, batch...)
		}
	}
	for _, write := range writes {
		if write.Table != "webhook-cursors" {
			continue
		}
		t.Run(fmt.Sprint("revision ", write.Revision), func(t *testing.T) {
			memnet.RunTest(t, func(t *testing.T) {
				f := newWebhookFixture(t, acceptEveryEvent)
				f.replayWrites(t, writes, write.Revision)
				f.addEvent(t, "shop", media.EventStarted) // An origin may write before any control node has migrated.
				first, second := f.newSender(t, "control-1"), f.newSender(t, "control-2")
				metadatatest.RunInBackground(t, first.Run)
				metadatatest.RunInBackground(t, second.Run)
				f.waitForEvents(t, len(expected)+1)
				waitUntil(t, func() bool { return f.countBatches(t) == 0 })
				f.mutex.Lock()
				defer f.mutex.Unlock()
				require.Len(t, f.events, len(expected)+1)
				require.Equal(t, expected, f.events[:len(expected)])
				progresses, err := metadata.NewTable[legacyProgress](first.Etcd, "webhooks").List(t.Context())
				require.NoError(t, err)
				require.Empty(t, progresses)
			})
		})
	}
}

func TestPendingWebhooksOfAReleaseWithoutACursorAreDelivered(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newWebhookFixture(t, acceptEveryEvent)
		for table, value := range map[string]string{
			"logs":     `{"channel_id":"1","timeline":"2","members":[{"name":"origin-1"}],"ladder":[{"name":"240p"}],"host_away":true}`,
			"webhooks": `{"state_revision":1,"broadcast_id":"0000000000000002","live":true,"pending":[{"id":"stored","type":"cue.started"}]}`,
		} {
			_, _, err := metadata.NewTable[json.RawMessage](f.States.GetClient(), table).CompareAndSwap(t.Context(), "shop", 0, json.RawMessage(value))
			require.NoError(t, err)
		}
		metadatatest.RunInBackground(t, f.newSender(t, "control-1").Run)
		require.Equal(t, []string{admin.EventCueStarted, admin.EventHostAway}, f.waitForEvents(t, 2))
	})
}
