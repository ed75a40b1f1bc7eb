//go:build e2e

package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
)

//ci:cores 4
func TestTranscodedHostLosesNoFrameInClusterFaults(t *testing.T) {
	t.Parallel()
	if !harness.EnterNetworkNamespace(t) {
		return
	}
	current := harness.StartFaultedChannel(t, "144p")
	host := harness.StartFFmpeg(t, harness.PhoneArguments+current.FormatOutput("rtmp", "ingest-1"))
	current.WaitForParts(t, 5)
	for _, fault := range harness.LosslessFaults {
		require.NoError(t, harness.FindLoss(current.ReportFault(t, fault.Name, 5, func() { current.InjectFault(t, fault) })), fault.Name)
		require.False(t, host.HasExited(), fault.Name)
	}
	harness.WaitUntil(t, "the report of a transcoded host", func() bool {
		_, input := current.FetchHealth(t)
		return input.IsTranscoded
	})
}
