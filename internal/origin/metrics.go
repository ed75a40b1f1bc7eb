package origin

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"vaselka/internal/media"
)

type metrics struct {
	broadcastCount  prometheus.Gauge
	forwardedCount  prometheus.Gauge
	standbyCount    prometheus.Gauge
	switchCount     prometheus.Counter
	ingestBytes     prometheus.Counter
	refusalCount    *prometheus.CounterVec
	droppedCueCount prometheus.Counter
	gapCount        prometheus.Counter
	absentPartCount prometheus.Counter
	commitDelay     prometheus.Histogram

	droppedFrameCount prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		broadcastCount:  newGauge("vaselka_origin_broadcasts", "Channels that this origin writes."),
		forwardedCount:  newGauge("vaselka_origin_forwarded_encoders", "Encoders that this origin forwards to another."),
		standbyCount:    newGauge("vaselka_origin_standby_encoders", "Encoders that stand by for the failure of their channel's other encoder."),
		switchCount:     newCounter("vaselka_origin_encoder_switches_total", "Switches between a channel's primary and backup encoders."),
		ingestBytes:     newCounter("vaselka_origin_ingest_bytes_total", "Frame bytes received for written channels."),
		droppedCueCount: newCounter("vaselka_origin_dropped_cues_total", "Encoder cue marks that were invalid, or for which a limit lasted too long."),
		gapCount:        newCounter("vaselka_origin_gap_segments_total", "Committed gap segments."),
		absentPartCount: newCounter("vaselka_origin_absent_parts_total", "Parts of single rungs committed as absent."),
		refusalCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "vaselka_origin_encoder_refusals_total",
			Help: "Encoder connections that were refused or stopped.",
		}, []string{"reason"}),
		droppedFrameCount: newCounter("vaselka_origin_dropped_frames_total", "Video frames that were late or undecodable."),
		commitDelay: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "vaselka_origin_commit_delay_seconds",
			Help:    "Time from the arrival of a part's last frame to its commit.",
			Buckets: []float64{.001, .002, .003, .005, .0075, .01, .015, .02, .03, .05, .1, .2, .4, .8, 1.6},
		}),
	}
}

func (m *metrics) recordCommit(header *media.Header, delay time.Duration) {
	switch header.Kind {
	case media.KindPart:
		m.commitDelay.Observe(delay.Seconds())
	case media.KindGap:
		m.gapCount.Inc()
	}
	for _, part := range header.Parts {
		if part.Size == 0 {
			m.absentPartCount.Inc()
		}
	}
}
