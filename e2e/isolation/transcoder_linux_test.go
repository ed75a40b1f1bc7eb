//go:build e2e

package isolation

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"vaselka/e2e/harness"
)

//ci:extended the bystanders may not stall
//ci:cores 4
func TestTranscodersAreConfinedAndReserveWhatTheyUse(t *testing.T) {
	t.Parallel()
	wrapperPath := filepath.Join(t.TempDir(), "ffmpeg")
	cluster := startIsolation(t, harness.ConfigureIngestNodes([]string{"--ffmpeg=" + wrapperPath}, []string{"--location=small", "--transcode-cores=0.6"}))
	// This ffmpeg refuses to run if it can read its node's private key.
	keyPath := filepath.Join(filepath.Dir(cluster.AuthorityPath), "ingest.key")
	require.FileExists(t, keyPath)
	script := fmt.Sprintf("#!/bin/sh\ncat %s >/dev/null && echo the key is readable >&2 && exit 1\nexec ffmpeg \"$@\"\n", keyPath)
	require.NoError(t, os.WriteFile(wrapperPath, []byte(script), 0o700))
	stillPicture := harness.PipeThroughFFmpeg(t, "-f lavfi -i color=size=4096x256:rate=5:duration=2"+harness.VideoOptions+" -g 5 -f mpegts -", nil)
	stillArguments := "-re -stream_loop -1 -i " + harness.WriteTemporaryFile(t, "still.ts", string(stillPicture)) + " -c copy"

	cluster.runStreamCases(t,
		streamCase{"confined", "72p", publishWithFFmpeg(harness.SmallHostArguments, "rtmp", "ingest-1"), checkConfinement},
		streamCase{"wide-still-picture", "", publishWithFFmpeg(stillArguments, "rtmp", "ingest-2"), checkSpareCapacity})
}

func checkConfinement(t *testing.T, current *harness.RecordedChannel) {
	if _, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, 0, 0, unix.LANDLOCK_CREATE_RULESET_VERSION); errno != 0 {
		t.Skipf("the kernel has no Landlock: %v", errno)
	}
	checkEveryFrame(t, current)
	children := harness.ListChildProcesses(t, current.Cluster.FindNode("ingest-1"))
	require.Len(t, children, 3, "the decoder, the encoder and the audio encoder")
	for _, child := range children {
		limits, err := child.Limits()
		require.NoError(t, err)
		assert.Less(t, limits.DataSize, uint64(math.MaxInt32))
	}
}

// checkSpareCapacity adds a host of 0.18 cores, who does not fit beside the estimate of 0.5 cores for the wide picture.
func checkSpareCapacity(t *testing.T, wide *harness.RecordedChannel) {
	harness.WaitUntil(t, "a reservation that follows the usage", func() bool {
		_, input := wide.FetchHealth(t)
		return input.IsTranscoded && harness.FetchNodeMetrics(t, wide.Cluster.FindNode("ingest-2"))["vaselka_ingest_reserved_cores"] < 0.3
	})
	newcomer := harness.RecordChannel(t, wide.Cluster, "newcomer", "240p")
	harness.StartFFmpeg(t, harness.SmallHostArguments+" -s 640x360"+newcomer.FormatOutput("rtmp", "ingest-2"))
	newcomer.WaitForParts(t, 1)
}
