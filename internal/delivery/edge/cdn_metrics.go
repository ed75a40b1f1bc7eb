package edge

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"vaselka/internal/delivery/cdn"
)

// cdnMetrics holds the counters of one CDN.
type cdnMetrics struct {
	requests, viewingSeconds, timedSeconds, onTimeSeconds prometheus.Counter
}

// newCDNMetrics returns the counters of each CDN that has a secret, by name. Those of a silent one therefore exist.
// An edge without secrets counts every cache under the empty name.
func newCDNMetrics(registerer prometheus.Registerer, secrets cdn.Secrets) map[string]*cdnMetrics {
	newVector := func(name, help string) *prometheus.CounterVec {
		return promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{Name: "vaselka_edge_cdn_" + name, Help: help}, []string{"cdn"})
	}
	requests := newVector("requests_total", "Requests of a CDN for live channels, which are its misses.")
	viewing := newVector("viewer_seconds_total", "Viewing time that players report through a CDN. Its rate is the number of viewers.")
	timed := newVector("timed_seconds_total", "Viewing time on a CDN for which players have measured their latency.")
	onTime := newVector("on_time_seconds_total", "The part of the timed viewing time with a picture within 3 s of its capture.")
	metricsByName := map[string]*cdnMetrics{}
	for _, name := range append(secrets.ListNames(), "") {
		metricsByName[name] = &cdnMetrics{
			requests.WithLabelValues(name), viewing.WithLabelValues(name), timed.WithLabelValues(name), onTime.WithLabelValues(name),
		}
	}
	return metricsByName
}
