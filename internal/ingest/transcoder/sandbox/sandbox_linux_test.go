package sandbox

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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
		fmt.Sprint("echo > /dev/tcp/127.0.0.1/", listener.Addr().(*net.TCPAddr).Port): 0, "kill -0 $PPID": 6,
	} {
		if version >= minVersion {
			require.Error(t, runConfined(t, script), script)
		}
		require.NoError(t, exec.CommandContext(t.Context(), "bash", "-c", script).Run(), script)
	}
}

// Landlock restricts the use of a socket and not its creation, so this test shows the filter on any kernel.
func TestProgramCannotCreateANetworkSocket(t *testing.T) {
	command, output := exec.CommandContext(t.Context(), "bash", "-c", "echo > /dev/udp/127.0.0.1/9"), new(strings.Builder)
	command.Stderr = output
	require.NoError(t, Start(command, 32<<20))
	require.Error(t, command.Wait())
	require.Contains(t, output.String(), "socket: ")

	require.NoError(t, runOnDisposableThread(func() error {
		assert.NoError(t, denyNetworkSockets())
		for domain, expectedErr := range map[int]error{unix.AF_INET: unix.EPERM, unix.AF_INET6: unix.EPERM, unix.AF_PACKET: unix.EPERM, unix.AF_UNIX: nil} {
			descriptor, err := unix.Socket(domain, unix.SOCK_DGRAM, 0)
			if assert.Equal(t, expectedErr, err, "domain=%d", domain); err == nil {
				assert.NoError(t, unix.Close(descriptor))
			}
		}
		return nil
	}))
}
