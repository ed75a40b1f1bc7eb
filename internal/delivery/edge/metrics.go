package edge

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"vaselka/internal/delivery/cmcd"
	"vaselka/internal/delivery/edge/admission"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
)

// outcome is the result of evaluating a request.
type outcome uint8

const (
	outcomeHeld outcome = iota
	outcomeServed
	outcomeNotReady
	outcomeUnconfirmed
	outcomeOverloaded
	outcomeNotFound
	outcomeRejected
	outcomeCanceled
)

var outcomeLabels = [...]string{
	outcomeServed:      "served",
	outcomeNotReady:    "not_ready",
	outcomeUnconfirmed: "unconfirmed",
	outcomeOverloaded:  "overloaded",
	outcomeNotFound:    "not_found",
	outcomeRejected:    "rejected",
	outcomeCanceled:    "canceled",
}

// otherResource counts the requests that were answered before they reached a channel.
const otherResource = hls.ResourcePart + 1

var resourceLabels = [...]string{
	hls.ResourceMultivariant: "multivariant",
	hls.ResourcePlaylist:     "playlist",
	hls.ResourceInit:         "init",
	hls.ResourceSegment:      "segment",
	hls.ResourcePart:         "part",
	otherResource:            "other",
}

// requestCounts is kept by each shard, because a counter that all cores increment costs a cache miss per request.
type requestCounts [len(resourceLabels)][len(outcomeLabels)]int

func classifyResponse(response *httpserver.Response) outcome {
	switch status := response.Status(); {
	case status < http.StatusBadRequest:
		return outcomeServed
	case status == http.StatusNotFound:
		return outcomeNotFound
	case status != http.StatusServiceUnavailable, response == frontend.NoPlaybackKeysResponse:
		return outcomeRejected
	case response == notReadyResponse:
		return outcomeNotReady
	case response == unconfirmedResponse, response == lateWriterResponse:
		return outcomeUnconfirmed
	}
	return outcomeOverloaded
}

type metrics struct {
	requests *prometheus.CounterVec
	stalls   prometheus.Histogram
	cdns     map[string]*cdnMetrics

	playerReports, playerStalls, playerStartups   prometheus.Counter
	playerBuffer, playerBitrate, playerThroughput prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer, edge *Edge) *metrics {
	factory := promauto.With(registerer)
	newGauge := func(name, help string, getValue func() int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newHistogram := func(name, help string, buckets ...float64) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: buckets})
	}
	newGauge("vaselka_edge_viewers", "Connections that are playing.", edge.admission.ViewerCount)
	newGauge("vaselka_edge_viewer_capacity", "Viewers from which the edge refuses new ones.",
		func() int { return edge.admission.Status().Limits[admission.PriorityNew] })
	newGauge("vaselka_edge_full_rate_capacity", "Viewers that fit without a bitrate ceiling.", edge.calculateReportedCapacity)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "vaselka_edge_ceiling_bytes_per_second", Help: "Mean bitrate ceiling on the busiest worker, or +Inf.",
	}, func() float64 { return edge.admission.Status().FairBitrate / 8 })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "vaselka_edge_congested_ratio", Help: "Share of viewers' sockets in which TCP holds data back or repairs a loss.",
	}, func() float64 { return edge.admission.Status().CongestedShare })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "vaselka_edge_link_bytes_per_second", Help: "Rate at which the edge paces its output, or +Inf.",
	}, func() float64 { return edge.admission.Status().Link.PacingBitrate / 8 })
	newGauge("vaselka_edge_channels", "Subscribed channels.", func() int { return len(edge.channels.list()) })
	rateBuckets := prometheus.ExponentialBuckets(32_000, 2, 8)
	return &metrics{
		cdns: newCDNMetrics(registerer, edge.channels.config.CDN.Secrets),
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "vaselka_edge_requests_total", Help: "Playback requests.",
		}, []string{"resource", "outcome"}),
		stalls: newHistogram("vaselka_edge_stall_seconds",
			"Times of at least 0.02 s for which a worker could not check its deadlines.", 0.03, 0.05, 0.075, 0.1, 0.15, 0.2, 0.3, 0.6),
		playerReports:  newCounter("vaselka_player_reports_total", "Requests that carried CMCD."),
		playerStalls:   newCounter("vaselka_player_stalls_total", "CMCD reports of buffer starvation."),
		playerStartups: newCounter("vaselka_player_startups_total", "CMCD reports sent during startup or recovery."),
		playerBuffer:   newHistogram("vaselka_player_buffer_seconds", "CMCD buffer length.", 0.2, 0.5, 1, 1.5, 2, 3, 6),
		playerBitrate: newHistogram("vaselka_player_bitrate_bytes_per_second",
			"CMCD bitrate of the requested rung.", rateBuckets...),
		playerThroughput: newHistogram("vaselka_player_throughput_bytes_per_second",
			"CMCD measured throughput.", rateBuckets...),
	}
}

// addRequestCounts moves a shard's counts into the shared counters.
func (m *metrics) addRequestCounts(counts *requestCounts) {
	for resource := range counts {
		for result, count := range counts[resource] {
			if count > 0 {
				m.requests.WithLabelValues(resourceLabels[resource], outcomeLabels[result]).Add(float64(count))
			}
		}
	}
	*counts = requestCounts{}
}

func (m *metrics) observePlayerReport(report cmcd.Report) {
	const bytesPerKilobit = 125
	observe := func(histogram prometheus.Histogram, value int, scale float64) {
		if value != cmcd.NotReported {
			histogram.Observe(float64(value) * scale)
		}
	}
	m.playerReports.Inc()
	observe(m.playerBuffer, report.BufferMilliseconds, 0.001)
	observe(m.playerBitrate, report.BitrateKbps, bytesPerKilobit)
	observe(m.playerThroughput, report.ThroughputKbps, bytesPerKilobit)
	if report.HasStalled {
		m.playerStalls.Inc()
	}
	if report.IsStarting {
		m.playerStartups.Inc()
	}
}
