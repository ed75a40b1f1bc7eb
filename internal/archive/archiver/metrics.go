package archiver

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	channelCount                                                       prometheus.Gauge
	uploadedSize, errorCount, droppedSegmentCount, missingSegmentCount prometheus.Counter
}

func newMetrics(a *Archiver) metrics {
	factory := promauto.With(a.Registerer)
	addGauge := func(name, help string, read func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	addGauge("vaselka_archive_spool_bytes", "Bytes in the spool.", func() float64 { return float64(a.spool.getSize()) })
	addGauge("vaselka_archive_spool_limit_bytes", "Bytes that the spool may hold.", func() float64 { return float64(a.spool.getLimit()) })
	addGauge("vaselka_archive_backlog_seconds", "Age of the oldest chunk in the spool.", func() float64 { return time.Since(a.findOldestChunkTime()).Seconds() })
	return metrics{
		channelCount:        factory.NewGauge(prometheus.GaugeOpts{Name: "vaselka_archive_channels", Help: "Channels that this archiver records."}),
		uploadedSize:        newCounter("vaselka_archive_uploaded_bytes_total", "Bytes that this archiver has added to recordings."),
		errorCount:          newCounter("vaselka_archive_errors_total", "Failed uploads and reviews, which are retried."),
		droppedSegmentCount: newCounter("vaselka_archive_dropped_segments_total", "Segments whose media this archiver could not spool."),
		missingSegmentCount: newCounter("vaselka_archive_missing_segments_total", "Segments that this archiver has marked as missing in recordings."),
	}
}
