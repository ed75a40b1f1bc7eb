//go:build e2e

package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/control/admin"
)

//ci:cores 4
func TestFullIngestNodeUsesAnotherAndOutlivesIt(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes([]string{"--transcode-cores=0.001"}, nil, nil, []string{"--location=elsewhere"}))
	current := harness.RecordChannel(t, cluster, "placed", "72p")
	current.UpdateSettings(t, admin.SettingsPatch{Ladder: &smallLadder})
	host := harness.StartFFmpeg(t, harness.PhoneArguments+current.FormatOutput("rtmp", "ingest-1"))
	waitForAnotherNode := func(previous string) (name string) {
		harness.WaitUntil(t, "a transcoder on another node", func() bool {
			_, input := current.FetchHealth(t)
			name = input.TranscoderNode
			return name != "" && name != previous
		})
		current.WaitForParts(t, 5)
		return name
	}
	first := waitForAnotherNode("")
	cluster.FindNode(first).Kill()
	require.ElementsMatch(t, []string{"ingest-2", "ingest-3"}, []string{first, waitForAnotherNode(first)})
	require.NoError(t, harness.FindLoss(current.ListParts()))
	require.False(t, host.HasExited())
}
