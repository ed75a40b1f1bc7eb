package metadata

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWitnessFileIsSynchronizedBeforeAndAfterItsRename(t *testing.T) {
	path := filepath.Join(t.TempDir(), "witness")
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
	contentAtSync := map[string]string{}
	require.NoError(t, replaceFile(path, []byte("new"), func(file *os.File) error {
		data, err := os.ReadFile(path)
		contentAtSync[file.Name()] = string(data)
		return err
	}))
	require.Equal(t, map[string]string{path + ".new": "old", filepath.Dir(path): "new"}, contentAtSync)
}
