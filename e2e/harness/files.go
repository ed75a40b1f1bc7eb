//go:build e2e

package harness

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func ReadTextFile(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(data)
}

func ReadJSONFile[T any](t *testing.T, path string) (value T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(ReadTextFile(t, path)), &value))
	return value
}

// WriteTemporaryFile creates a file in a new temporary directory, and returns its path.
func WriteTemporaryFile(t *testing.T, name, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func WriteBenchScenario(t *testing.T, text string) string {
	t.Helper()
	return WriteTemporaryFile(t, "scenario.yaml", text)
}
