//go:build e2e

package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func readTextFile(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(data)
}

func readJSONFile[T any](t *testing.T, path string) (value T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(readTextFile(t, path)), &value))
	return value
}

// writeTemporaryFile creates a file in a new temporary directory, and returns its path.
func writeTemporaryFile(t *testing.T, name, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func writeBenchScenario(t *testing.T, text string) string {
	t.Helper()
	return writeTemporaryFile(t, "scenario.yaml", text)
}

// writeOverlay returns a file for the go command's -overlay flag. sources maps absolute paths to their new content.
func writeOverlay(t *testing.T, sources map[string]string) string {
	t.Helper()
	replacements := map[string]string{}
	for path, source := range sources {
		replacements[path] = writeTemporaryFile(t, filepath.Base(path), source)
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	return writeTemporaryFile(t, "overlay.json", string(overlay))
}
