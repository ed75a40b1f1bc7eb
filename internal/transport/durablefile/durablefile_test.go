package durablefile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func createFile(t *testing.T, name string) (path string) {
	directory, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	path = filepath.Join(directory, name)
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
	return path
}

func readText(t *testing.T, path string) string {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(data)
}

func TestFileIsSynchronizedBeforeAndAfterItsRename(t *testing.T) {
	path, contentAtSync := createFile(t, "witness"), map[string]string{}
	require.NoError(t, replaceFiles([]File{{path, []byte("new"), 0o600}}, func(file *os.File) error {
		contentAtSync[file.Name()] = readText(t, path)
		return nil
	}))
	require.Equal(t, map[string]string{path + ".new": "old", filepath.Dir(path): "new"}, contentAtSync)
}

func TestFailedWriteReplacesNoFile(t *testing.T) {
	key, certificate := createFile(t, "node.key"), createFile(t, "node.crt")
	errFull := errors.New("no space left")
	require.ErrorIs(t, replaceFiles([]File{{key, []byte("new"), 0o600}, {certificate, []byte("new"), 0o644}}, func(file *os.File) error {
		if file.Name() == certificate+".new" {
			return errFull
		}
		return nil
	}), errFull)
	require.Equal(t, []string{"old", "old"}, []string{readText(t, key), readText(t, certificate)})
}

func TestReplacementKeepsTheLinkAndTheMode(t *testing.T) {
	target, link := createFile(t, "node.key"), filepath.Join(t.TempDir(), "link")
	require.NoError(t, errors.Join(os.Chmod(target, 0o640), os.Symlink(target, link)))
	require.NoError(t, Replace(File{link, []byte("new"), 0o600}))
	info, err := os.Stat(target)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o640), info.Mode())
	require.Equal(t, "new", readText(t, target))
}
