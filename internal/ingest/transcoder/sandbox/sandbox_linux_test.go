package sandbox

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// runConfined runs script once Start has returned, as ffmpeg gets its input.
func runConfined(t *testing.T, script string) error {
	command := exec.CommandContext(t.Context(), "bash", "-c", "read; "+script)
	stdin, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, Start(command, 32<<20))
	require.NoError(t, stdin.Close())
	return command.Wait()
}

func TestProgramIsConfinedAndTheNodeIsNot(t *testing.T) {
	keyPath := filepath.Join(t.TempDir(), "node.key")
	require.NoError(t, os.WriteFile(keyPath, []byte("secret"), 0o600))
	t.Setenv("VASELKA_SECRET", "secret")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	version := readLandlockVersion()

	require.NoError(t, runConfined(t, "dd if=/dev/null of=/dev/null bs=1M"))
	for script, minVersion := range map[string]int{
		"dd if=/dev/null of=/dev/null bs=64M": 0, `test "$VASELKA_SECRET"`: 0, "cat " + keyPath: 1, "echo >> " + keyPath: 1,
		fmt.Sprint("echo > /dev/tcp/127.0.0.1/", listener.Addr().(*net.TCPAddr).Port): 4, "kill -0 $PPID": 6,
	} {
		if version >= minVersion {
			require.Error(t, runConfined(t, script), script)
		}
		require.NoError(t, exec.CommandContext(t.Context(), "bash", "-c", script).Run(), script)
	}
}
