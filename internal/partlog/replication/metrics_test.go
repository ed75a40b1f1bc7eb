package replication_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/transport/memnet"
)

// sumCounter returns the sum of a counter with one label over all origins.
func (c *cluster) sumCounter(name, labelValue string) (sum float64) {
	for _, o := range c.origins {
		families, err := o.registry.Gather()
		require.NoError(c.t, err)
		for _, family := range families {
			for _, metric := range family.GetMetric() {
				if family.GetName() == name && metric.GetLabel()[0].GetValue() == labelValue {
					sum += metric.GetCounter().GetValue()
				}
			}
		}
	}
	return sum
}

func TestMetricsNameTheCausesOfTakeoversAndWrites(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		c, _, _ := startBroadcast(t, 4)
		require.NoError(t, c.origins[0].Drain(t.Context()))
		require.Eventually(t, func() bool { return c.sumCounter("vaselka_log_takeovers_total", "handover_drain") == 1 }, waitTimeout, pollInterval)
		require.EqualValues(t, 1, c.sumCounter("vaselka_log_takeovers_total", "encoder_start"))
		require.Positive(t, c.sumCounter("vaselka_log_state_writes_total", "intent"))
		require.Positive(t, c.sumCounter("vaselka_log_state_write_bytes_total", "generation"))
		require.GreaterOrEqual(t, c.sumCounter("vaselka_log_sent_messages_total", "append"), 12.0)
	})
}
