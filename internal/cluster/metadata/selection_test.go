package metadata_test

import (
	"fmt"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/transport/memnet"
)

// selectionRecorder keeps the newest entry that a Selection has delivered for each key.
type selectionRecorder struct {
	*metadata.Selection[int]
	mutex   sync.Mutex
	entries map[string]metadata.Entry[int]
}

func startSelection(t *testing.T, client *metadata.Client) *selectionRecorder {
	r := &selectionRecorder{entries: map[string]metadata.Entry[int]{}}
	r.Selection = metadata.NewSelection(metadata.NewTable[int](client, "numbers"), func(entry metadata.Entry[int], _ int64) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if entry.Revision >= r.entries[entry.Key].Revision {
			r.entries[entry.Key] = entry
		}
	})
	metadatatest.RunInBackground(t, r.Run)
	return r
}

// readConfirmedEntries returns the entries once a confirmation covers the time of the call.
func (r *selectionRecorder) readConfirmedEntries(t *testing.T) map[string]metadata.Entry[int] {
	calledAt := time.Now()
	waitUntil(t, "a confirmation", func() bool { return r.ConfirmationTime().After(calledAt) })
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.entries)
}

func TestSelectionDeliversOnlyItsKeys(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		client := metadatatest.StartEtcdInMemory(t).NewClient(t)
		table, selection := metadata.NewTable[int](client, "numbers"), startSelection(t, client)
		assert.Empty(t, selection.readConfirmedEntries(t))

		expected := map[string]metadata.Entry[int]{"early": writeValue(t, table, "early", 1), "absent": {Key: "absent"}}
		for _, key := range []string{"early", "late", "absent"} {
			selection.AddKey(key)
		}
		expected["late"] = writeValue(t, table, "late", 2)
		writeValue(t, table, "other", 3)
		assert.Equal(t, expected, selection.readConfirmedEntries(t))

		selection.RemoveKey("early")
		selection.RemoveKey("late")
		selection.AddKey("late")
		selection.readConfirmedEntries(t)
		writeValue(t, table, "early", 4)
		expected["late"] = writeValue(t, table, "late", 5)
		assert.Equal(t, expected, selection.readConfirmedEntries(t))
	})
}

func TestSelectionMissesNoWriteAcrossAChangeOfMember(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		etcd := metadatatest.StartEtcdInMemory(t)
		members := []*proxy{startProxy(t, etcd.Address), startProxy(t, etcd.Address)}
		table, selection := metadata.NewTable[int](etcd.NewClient(t), "numbers"), startSelection(t, newProxiedClient(t, etcd, members...))
		expected := map[string]metadata.Entry[int]{}
		for index := range 300 { // One transaction cannot read them all.
			key := fmt.Sprint("key-", index)
			expected[key] = metadata.Entry[int]{Key: key}
			selection.AddKey(key)
		}
		expected["key-9"] = writeValue(t, table, "key-9", 9)
		for index, member := range members {
			require.Equal(t, expected, selection.readConfirmedEntries(t))
			member.pause()
			expected["key-1"] = writeValue(t, table, "key-1", index)
			require.Equal(t, expected, selection.readConfirmedEntries(t))
			member.resume()
		}
	})
}
