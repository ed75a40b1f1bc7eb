package metadata_test

import (
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/etcdserver"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/memnet"
)

// startHistory returns an etcd at revision 2 whose key of the history ID has the given value.
func startHistory(t *testing.T, value string, changes ...func(*etcdserver.Config)) *metadatatest.Etcd {
	etcd := metadatatest.StartEtcdInMemory(t, changes...)
	_, _, err := metadata.NewTable[string](etcd.NewClient(t), "history").CompareAndSwap(t.Context(), "id", 0, value)
	require.NoError(t, err)
	return etcd
}

// formatEarlierWitnessFile returns a file of the releases whose witnesses compared keys and epochs.
func formatEarlierWitnessFile(addresses string) []byte {
	text := fmt.Sprintf(`{"history_id":"SEEN-20","revision":3,"populated":true,"addresses":%q,`+
		`"write":{"key":"/vaselka/v1/channels/shop","revision":3,"checksum":7},"epoch":{"id":"9","revision":3}}`, addresses)
	return fmt.Appendf(nil, "%s\n%08x\n", text, crc32.ChecksumIEEE([]byte(text)))
}

func restartOrigin(t *testing.T, client *metadata.Client, witnessFile []byte) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(metadata.GetWitnessPath(directory), witnessFile, 0o600))
	metadata.NewWitness(client, topology.Node{Name: "origin"}, directory)
}

func TestRestartedOriginOnlyMovesForward(t *testing.T) {
	for name, test := range map[string]struct {
		history  string
		isMoved  bool
		expected string
	}{
		"lower revision":                  {"SEEN-20", false, "lacks revisions that this node has seen"},
		"later cluster":                   {"OTHER-30", false, ""},
		"later cluster without a channel": {"OTHER-30 empty", false, "this node has seen another's channels"},
		"earlier cluster":                 {"OTHER-10", false, "the channels of a later cluster"},
		"earlier cluster elsewhere":       {"OTHER-10", true, ""},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunTest(t, func(t *testing.T) {
				etcd := startHistory(t, test.history)
				client, addresses := etcd.NewClient(t), "other:1"
				if !test.isMoved {
					addresses += " " + etcd.Address
				}
				restartOrigin(t, client, formatEarlierWitnessFile(addresses))
				for range 2 { // Meanwhile etcd passes the revision that the origin has seen.
					err := metadata.SendProbe(t.Context(), client)
					_, _, writeErr := metadata.NewTable[int](client, "numbers").CompareAndSwap(t.Context(), "a", 0, 1)
					if test.expected == "" {
						require.NoError(t, err)
						require.NoError(t, writeErr)
					} else {
						require.ErrorContains(t, err, test.expected)
						require.ErrorIs(t, writeErr, metadata.ErrUnavailable)
					}
					for value := range 3 {
						writeValue(t, metadata.NewTable[int](etcd.NewClient(t), "numbers"), "b", value)
					}
				}
			})
		})
	}
}

func TestWitnessFileWithAFlippedBitIsIgnored(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		client, data := metadatatest.StartEtcdInMemory(t).NewClient(t), formatEarlierWitnessFile("")
		for index := range data {
			damaged := slices.Clone(data)
			damaged[index] ^= 1
			restartOrigin(t, client, damaged)
			require.Empty(t, client.GetHistoryID(), "%s", damaged)
		}
		restartOrigin(t, client, data)
		assert.Equal(t, "SEEN-20", client.GetHistoryID())
	})
}

func TestAnswerOfThePreviousEtcdIsRefusedBeforeTheNextProbe(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		previous := startHistory(t, "PREVIOUS-10")
		recovered := startHistory(t, "RECOVERED-20", metadatatest.WithCertificate(previous.Certificate), func(config *etcdserver.Config) { config.Name = "recovered" })
		link := startProxy(t, recovered.Address)
		client := newProxiedClient(t, previous, link)
		require.NoError(t, metadata.SendProbe(t.Context(), client))
		link.setTarget(previous.Address)
		waitUntil(t, "the refusal", func() bool {
			_, err := metadata.NewTable[string](client, "history").Get(t.Context(), "id")
			return assert.ErrorIs(t, err, metadata.ErrUnavailable) && strings.Contains(err.Error(), "a later cluster")
		})
	})
}
