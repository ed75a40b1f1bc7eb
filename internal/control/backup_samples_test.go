package control

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/control/admin"
	"vaselka/internal/transport/memnet"
)

// Each sample is the output of a release's binary.
func TestBackupsOfEarlierReleasesAreRestoredWhole(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/backup-*.json")
	require.NoError(t, err)
	require.Len(t, paths, 4)
	for _, path := range paths {
		memnet.RunTest(t, func(t *testing.T) {
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			var stored admin.Backup
			require.NoError(t, json.Unmarshal(data, &stored))
			f := newFixture(t)
			response := f.sendRequest("POST /v1/restore", "Bearer "+testToken, string(data))
			require.Equal(t, http.StatusOK, response.Code, "%s: %s", path, response.Body)
			restored, err := f.client.Backup(t.Context())
			require.NoError(t, err)
			require.Equal(t, stored.Channels["shop"].StreamKeys, restored.Channels["shop"].StreamKeys, path)
			require.Equal(t, stored.Channels["shop"].ID, restored.Channels["shop"].ID, path)
			require.Greater(t, restored.SequenceLimit, stored.SequenceLimit, path)
			floor, err := f.States.ReadFloor(t.Context())
			require.NoError(t, err)
			require.NotZero(t, floor.Value.Epoch, "a recovery starts new streams")
		})
	}
}
