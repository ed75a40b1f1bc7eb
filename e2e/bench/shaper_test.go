//go:build e2e

package bench

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
)

func TestImportedAndGeneratedTracesAreSimulated(t *testing.T) {
	traces := t.TempDir()
	recording := harness.WriteTemporaryFile(t, "tram.json", `[{"duration_ms": 60000, "bandwidth_kbps": 9000, "latency_ms": 40}]`)
	harness.RunVaselka(t, "trace", "import", recording, "--window", "30s", "--output-dir", filepath.Join(traces, "city"))
	harness.RunVaselka(t, "trace", "generate", traces, "--count", "2", "--duration", "30s")
	require.Contains(t, harness.RunVaselka(t, "trace", "describe", traces), "synthetic-4g")

	result := harness.RunForReport(t, "simulate", "--traces", traces)
	require.Equal(t, 8, result.ViewerCount)
	require.InDelta(t, 1, result.Sets["city"].DealReach, 0.01)
	require.Contains(t, harness.RunFailingVaselka(t, "simulate", "--traces", traces, "--abr", "unknown"), "hlsjs")
}

// The link gives each viewer 1.5 Mbit/s, which is less than any viewer's own.
const packetScenario = `
duration: 25s
shaper: packet
probes: 0
cluster: {controls: 1, origins: 3, relays: 0, edges: 1}
traces: {steady: {min_mbps: 10, max_mbps: 20, min_rtt: 200ms, max_rtt: 200ms}}
links: [{name: venue, queue: 100ms, capacity: [{at: 0s, mbps: 15}]}]
audiences: [{viewers: 10, ramp: 2s, link: venue}]
`

//ci:extended the verdict includes the 600 ms of P3
//ci:cores 4
func TestPacketShaperAppliesRTTAndSharedCapacity(t *testing.T) {
	result := harness.RunForReport(t, "bench", harness.WriteBenchScenario(t, packetScenario), "--workers", "1")
	require.Zero(t, result.NeverStartedCount)
	require.GreaterOrEqual(t, result.StartupP50Seconds, 1.0, "two handshakes, two playlists and a part are five round trips")
	link := result.Links[0]
	require.Less(t, link.MeanBitrateKbps, 1500.0)
	require.InEpsilon(t, link.Utilization*1500, link.MeanBitrateKbps, 0.3)
}
