package replication

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"vaselka/internal/partlog"
)

type metrics struct {
	commitSeconds       prometheus.Histogram
	syncSeconds         prometheus.Histogram
	takeoverSeconds     *prometheus.HistogramVec
	writtenBytes        prometheus.Counter
	takeovers           *prometheus.CounterVec
	takeoverStepSeconds *prometheus.HistogramVec
	stateWrites         *prometheus.CounterVec
	stateWriteBytes     *prometheus.CounterVec
	stateWriteFailures  *prometheus.CounterVec
	stateRequests       prometheus.Counter
	stateWriteSeconds   prometheus.Histogram
	sentMessages        *prometheus.CounterVec
	// sentMessagesByType caches the children of sentMessages. The loop owns it.
	sentMessagesByType [math.MaxUint8 + 1]prometheus.Counter
	failedBarriers     prometheus.Counter
	linkFailures       prometheus.Counter
	diskErrors         *prometheus.CounterVec
	overflows          *prometheus.CounterVec
	storedChannels     prometheus.Gauge
	writtenChannels    prometheus.Gauge
	suspendedChannels  prometheus.Gauge
	queueSeconds       prometheus.Histogram
	stallSeconds       prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	buckets := []float64{0.002, 0.005, 0.01, 0.02, 0.03, 0.05, 0.1, 0.2, 0.5, 1, 3, 15}
	m := &metrics{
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
		takeovers: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "vaselka_log_takeovers_total", Help: "Takeovers that this node won, by their trigger and its reason.",
		}, []string{"cause"}),
		takeoverStepSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "vaselka_log_takeover_step_seconds", Help: "Duration of each step of the takeovers that this node won.", Buckets: buckets,
		}, []string{"step"}),
		stateWrites: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "vaselka_log_state_writes_total", Help: "Compare-and-swap requests for log states.",
		}, []string{"cause"}),
		stateWriteBytes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "vaselka_log_state_write_bytes_total", Help: "Encoded size of those requests.",
		}, []string{"cause"}),
		stateWriteFailures: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "vaselka_log_state_write_failures_total", Help: "Those requests that failed or timed out. A conflict is no failure.",
		}, []string{"cause"}),
		stateRequests: factory.NewCounter(prometheus.CounterOpts{
			Name: "vaselka_log_state_batches_total", Help: "Batches in which those requests were sent to etcd.",
		}),
		stateWriteSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "vaselka_log_state_write_seconds", Help: "Duration of those requests.", Buckets: buckets,
		}),
		sentMessages: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "vaselka_log_sent_messages_total", Help: "Messages to other origins.",
		}, []string{"type"}),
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
		stallSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "vaselka_log_stall_seconds", Help: "Periods of 20 ms or more in which the process did not run.", Buckets: buckets,
		}),
		writtenChannels: factory.NewGauge(prometheus.GaugeOpts{
			Name: "vaselka_log_written_channels", Help: "Channels of which this node is the writer.",
		}),
	}
	for _, cause := range partlog.ListWriteCauses() { // A rate needs the series before its first failure.
		m.stateWriteFailures.WithLabelValues(string(cause))
	}
	return m
}

func (m *metrics) setChannelCounts(storeCount, writerCount int) {
	m.storedChannels.Set(float64(storeCount))
	m.writtenChannels.Set(float64(writerCount))
}

func (m *metrics) countMessage(messageType partlog.MessageType) {
	if m.sentMessagesByType[messageType] == nil {
		m.sentMessagesByType[messageType] = m.sentMessages.WithLabelValues(messageType.String())
	}
	m.sentMessagesByType[messageType].Inc()
}

func (m *metrics) observeStateWrite(cause partlog.WriteCause, size int, duration time.Duration, err error) {
	m.stateWrites.WithLabelValues(string(cause)).Inc()
	m.stateWriteBytes.WithLabelValues(string(cause)).Add(float64(size))
	m.stateWriteSeconds.Observe(duration.Seconds())
	if err != nil {
		m.stateWriteFailures.WithLabelValues(string(cause)).Inc()
	}
}

func (m *metrics) observeTakeover(cause partlog.Cause, reason partlog.Reason, timing partlog.TakeoverTiming) {
	m.takeoverSeconds.WithLabelValues(string(cause)).Observe(timing.Total.Seconds())
	m.takeovers.WithLabelValues(string(cause) + "_" + string(reason)).Inc()
	steps, stepStart := []string{"query", "intent", "seal", "copy", "generation"}, time.Duration(0)
	for index, stepEnd := range []time.Duration{timing.Query, timing.Intent, timing.Seal, timing.Copy, timing.Total} {
		if stepEnd != 0 {
			m.takeoverStepSeconds.WithLabelValues(steps[index]).Observe((stepEnd - stepStart).Seconds())
			stepStart = stepEnd
		}
	}
}
