package usage

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSeriesAssignsLateAnswersToTheSecondBeforeTheirReading(t *testing.T) {
	series := Series{}
	series.addInterval(1, 5, map[string]float64{MetricLateAnswers: 2}, map[string]float64{MetricLateAnswers: 48})
	require.Equal(t, []float64{0, 0, 0, 0, 46}, series[MetricLateAnswers])
}

func TestSeriesSpreadsCountersAndRepeatsGauges(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, `# TYPE process_cpu_seconds_total counter
process_cpu_seconds_total 5
vaselka_fanout_channels 7
# TYPE vaselka_log_takeover_seconds histogram
# TYPE vaselka_origin_commit_delay_seconds histogram
vaselka_log_takeover_seconds_count{cause="encoder"} 2
vaselka_log_takeover_seconds_count{cause="stores"} 4
vaselka_origin_commit_delay_seconds_bucket{le="0.01"} 60
vaselka_origin_commit_delay_seconds_bucket{le="0.03"} 98
vaselka_origin_commit_delay_seconds_bucket{le="+Inf"} 100
`)
	}))
	defer server.Close()
	reading, err := Read(t.Context(), server.URL)
	require.NoError(t, err)
	series := Series{}
	series.addInterval(1, 3, map[string]float64{MetricCPUSeconds: 4, MetricChannels: 2}, reading.values)
	require.Equal(t, []float64{0, 0.5, 0.5}, series[MetricCPUSeconds])
	require.Equal(t, []float64{0, 7, 7}, series[MetricChannels])
	require.Equal(t, []float64{0, 3, 3}, series[MetricTakeovers])

	seconds := []int{2, 3}
	require.Equal(t, 0.01, series.FindQuantileBound(MetricCommitDelays, 0.5, seconds))
	require.Equal(t, 0.03, series.FindQuantileBound(MetricCommitDelays, 0.9, seconds))
	require.Equal(t, math.Inf(1), series.FindQuantileBound(MetricCommitDelays, 0.99, seconds))
	require.Zero(t, series.FindQuantileBound(MetricCommitDelays, 0.5, []int{0}))
}
