//go:build e2e

package host

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/lab/load/browser/hostpage"
)

//ci:extended a browser and a transcoder must keep up with real time
//ci:cores 4
func TestMoveOfTheHostPageRepeatsNoPicture(t *testing.T) {
	t.Parallel()
	const moveCount = 4
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(make([][]string, moveCount+1)...))
	current := harness.RecordHostedChannel(t, cluster, "shop")
	page, err := hostpage.Open(t.Context(), current.FormatHostURL(), harness.WriteCameraFile(t, harness.SmallCameraInput))
	require.NoError(t, err)
	t.Cleanup(page.Close)
	require.NoError(t, page.GoLive(t.Context()))
	for range moveCount {
		current.WaitForParts(t, 15)
		ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
		require.NoError(t, current.FindIngestNode(t).Drain(ctx))
		cancel()
	}
	current.WaitForParts(t, 15)
	pictures := decodePictures(t, current.ListParts())
	for index := range pictures[1:] {
		step := pictures[index+1].captureTime.Sub(pictures[index].captureTime)
		require.True(t, step > 0 && step < 500*time.Millisecond, "picture %d follows its predecessor by %v", index+1, step)
	}
}
