//go:build e2e

package restream

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/transport/wait"
)

// streamKey must appear in no log, response or webhook.
const streamKey = "key-8f3a1c"

// target is an ffmpeg that listens, and is started again after each connection. Its ports are those of the test's network namespace.
type target struct {
	url, directory string
}

func startTarget(t *testing.T, scheme string, port int) *target {
	started := &target{url: fmt.Sprintf("rtmp://127.0.0.1:%d/app/%s", port, streamKey), directory: t.TempDir()}
	input := "-listen 1 -i " + started.url
	if scheme == "srt" {
		started.url = fmt.Sprintf("srt://127.0.0.1:%d?passphrase=%s", port, streamKey)
		input = "-i " + started.url + "&mode=listener&timeout=3000000&listen_timeout=-1"
		started.url += "&streamid=#!::r=shop"
	}
	var task sync.WaitGroup
	t.Cleanup(task.Wait)
	task.Go(func() {
		for index := 0; t.Context().Err() == nil; index++ {
			arguments := fmt.Sprintf("-nostdin -v error -analyzeduration 500000 %s -c copy -flush_packets 1 -f flv %s/%03d.flv", input, started.directory, index)
			_ = exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(arguments)...).Run() // A lost connection is an error.
			wait.Sleep(t.Context(), 10*time.Millisecond)
		}
	})
	return started
}

// addTLS puts a TLS server with the given certificate before the target.
func (g *target) addTLS(t *testing.T, files pki.Files, port int) {
	certificate, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	require.NoError(t, err)
	listener, err := tls.Listen("tcp", fmt.Sprint("127.0.0.1:", port), &tls.Config{Certificates: []tls.Certificate{certificate}})
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	address := strings.Split(g.url, "/")[2]
	g.url = fmt.Sprintf("rtmps://localhost:%d/app/%s", port, streamKey)
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			server, err := net.Dial("tcp", address)
			if err != nil {
				_ = client.Close()
				continue
			}
			for _, ends := range [][2]net.Conn{{client, server}, {server, client}} {
				go func() {
					_, _ = io.Copy(ends[0], ends[1])
					_ = ends[0].Close()
				}()
			}
		}
	}()
}

// listFiles returns a file for each connection that has carried media.
func (g *target) listFiles() []string {
	paths, _ := filepath.Glob(g.directory + "/*.flv") // The pattern is valid.
	return paths
}

func (g *target) measureSize() (size int64) {
	for _, path := range g.listFiles() {
		if info, err := os.Stat(path); err == nil {
			size += info.Size()
		}
	}
	return size
}

// waitForMedia returns when each of targets has received about a second more.
func waitForMedia(t *testing.T, targets ...*target) {
	t.Helper()
	sizes := map[*target]int64{}
	for _, g := range targets {
		sizes[g] = g.measureSize()
	}
	for _, g := range targets {
		harness.WaitUntil(t, "media at "+g.url, func() bool { return g.measureSize() > sizes[g]+50_000 })
	}
}

// listHeights returns the height of each picture of a file.
func listHeights(t *testing.T, path string) []string {
	return strings.Fields(harness.RunProgram(t, "ffprobe", "-v", "error", "-select_streams", "v:0", "-show_entries", "frame=height", "-of", "default=nw=1:nk=1", path))
}
