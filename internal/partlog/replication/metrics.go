package replication

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	commitSeconds     prometheus.Histogram
	syncSeconds       prometheus.Histogram
	takeoverSeconds   *prometheus.HistogramVec
	writtenBytes      prometheus.Counter
	stateWrites       prometheus.Counter
	failedBarriers    prometheus.Counter
	linkFailures      prometheus.Counter
	diskErrors        *prometheus.CounterVec
	overflows         *prometheus.CounterVec
	storedChannels    prometheus.Gauge
	writtenChannels   prometheus.Gauge
	suspendedChannels prometheus.Gauge
	queueSeconds      prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	buckets := []float64{0.002, 0.005, 0.01, 0.02, 0.03, 0.05, 0.1, 0.2, 0.5, 1, 3, 15}
	return &metrics{
		commitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "vaselka_log_commit_seconds", Help: "Time from a record's append to its commit.", Buckets: buckets,
		}),
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "vaselka_log_sync_seconds", Help: "Duration of one batch's write and sync.", Buckets: buckets,
		}),
		takeoverSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "vaselka_log_takeover_seconds", Help: "Duration of the takeovers that this node won.", Buckets: buckets,
		}, []string{"cause"}),
		writtenBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "vaselka_log_written_bytes_total", Help: "Payload bytes passed to the disk.",
		}),
		stateWrites: factory.NewCounter(prometheus.CounterOpts{
			Name: "vaselka_log_state_writes_total", Help: "Compare-and-swap requests sent to etcd.",
		}),
		failedBarriers: factory.NewCounter(prometheus.CounterOpts{
			Name: "vaselka_log_failed_barriers_total", Help: "Read barriers that timed out, overflowed or found no writer.",
		}),
		linkFailures: factory.NewCounter(prometheus.CounterOpts{
			Name: "vaselka_log_link_failures_total", Help: "Connections to other origins that failed or overflowed.",
		}),
		diskErrors: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "vaselka_log_disk_errors_total", Help: "Failed disk operations, including reads of corrupt records.",
		}, []string{"operation"}),
		overflows: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "vaselka_log_overflows_total", Help: "Requests refused by a full queue.",
		}, []string{"queue"}),
		storedChannels: factory.NewGauge(prometheus.GaugeOpts{
			Name: "vaselka_log_stored_channels", Help: "Channels of which this node is a store.",
		}),
		suspendedChannels: factory.NewGauge(prometheus.GaugeOpts{
			Name: "vaselka_log_suspended_channels", Help: "Channels that this writer has suspended for lack of CPU time.",
		}),
		queueSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "vaselka_log_queue_seconds", Help: "Time for which a sampled task waited for a processor and for the log's loop.", Buckets: buckets,
		}),
		writtenChannels: factory.NewGauge(prometheus.GaugeOpts{
			Name: "vaselka_log_written_channels", Help: "Channels of which this node is the writer.",
		}),
	}
}

func (m *metrics) setChannelCounts(storeCount, writerCount int) {
	m.storedChannels.Set(float64(storeCount))
	m.writtenChannels.Set(float64(writerCount))
}
