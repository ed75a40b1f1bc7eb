//go:build e2e

package recording

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/lab/faults/s3server"
)

const bucketName = "recordings"

var (
	// basePort is random, because the server names Unix sockets in /tmp after its ports, and other network namespaces share those.
	basePort       = 10_000 + 4*rand.IntN(2000)
	seaweedAddress = fmt.Sprint("127.0.0.1:", basePort)
)

// seaweedFS is a server with one bucket.
type seaweedFS struct {
	*os.Process
	client *minio.Client
}

func formatArchiveURL(prefix string) string {
	return "s3://" + bucketName + "/" + prefix + "?endpoint=http://" + seaweedAddress
}

func setCredentials(t testing.TB) {
	for _, assignment := range s3server.ListCredentials() {
		name, value, _ := strings.Cut(assignment, "=")
		t.Setenv(name, value)
	}
}

// startSeaweedFS needs a network namespace, in which its eight ports are free.
func startSeaweedFS(t testing.TB) seaweedFS {
	path, err := exec.LookPath("weed")
	if cacheDirectory, _ := os.UserCacheDir(); err != nil {
		path, err = exec.LookPath(filepath.Join(cacheDirectory, "vaselka/seaweedfs/bin/weed"))
	}
	if err != nil {
		t.Skip("SeaweedFS is not installed: put weed in PATH, or run .ci/install seaweedfs")
	}
	setCredentials(t) // The server takes its one account from them too.
	command := exec.Command(path, "server", "-s3", "-dir="+t.TempDir(), "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.electionTimeout=200ms", "-s3.port.iceberg=0", "-volume.max=100", "-volume.minFreeSpace=0")
	for index, service := range []string{"s3", "master", "volume", "filer"} {
		command.Args = append(command.Args, fmt.Sprintf("-%s.port=%d", service, basePort+index))
	}
	command.Dir = t.TempDir()
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
		for port := basePort; port < basePort+4; port++ {
			paths, _ := filepath.Glob(fmt.Sprintf("/tmp/seaweedfs-*-[12]%04d.sock", port%10_000))
			for _, path := range paths {
				_ = os.Remove(path)
			}
		}
	})
	client, err := minio.New(seaweedAddress, &minio.Options{Creds: credentials.NewEnvAWS(), MaxRetries: 1})
	require.NoError(t, err)
	for range 2 { // A new server delays its second write by about 20 s, while it adds volumes.
		harness.WaitUntil(t, "SeaweedFS to accept a write", func() bool {
			_ = client.MakeBucket(t.Context(), bucketName, minio.MakeBucketOptions{}) // The write shows whether it exists.
			_, err := client.PutObject(t.Context(), bucketName, "ready", strings.NewReader("ready"), 5, minio.PutObjectOptions{})
			return err == nil
		})
	}
	return seaweedFS{command.Process, client}
}

func (s seaweedFS) measureObjects(t *testing.T, prefix string) (size int64) {
	for object := range s.client.ListObjectsIter(t.Context(), bucketName, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
		require.NoError(t, object.Err)
		size += object.Size
	}
	return size
}
