package edge

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
)

func TestReportsAreCountedForTheirCDN(t *testing.T) {
	runShieldFixture(t, Config{}, func(f *fixture) {
		f.getThroughCDN(sharedPlaylist + "?_HLS_msn=0&attempt=0")
		f.getThroughCDN(sharedPlaylist + "?_HLS_msn=0&attempt=0&report=0.4000.5000.1&CMCD=com.vaselka-wt%3D4000%2Ccom.vaselka-ot%3D3000")
		first := f.edge.metrics.cdns["first"]
		require.Equal(t, []float64{2, 5, 4, 3}, []float64{
			testutil.ToFloat64(first.requests), testutil.ToFloat64(first.viewingSeconds), testutil.ToFloat64(first.timedSeconds), testutil.ToFloat64(first.onTimeSeconds),
		})
		require.Zero(t, testutil.ToFloat64(f.edge.metrics.cdns["second"].requests))
	})
}
