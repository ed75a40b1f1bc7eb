package node

import (
	"context"
	"fmt"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

func (n *Node) setUpMonitoring() {
	n.registry = prometheus.NewRegistry()
	n.metrics = n.registry
	n.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(n.registry)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "vaselka_node_info", Help: "Always 1. The labels describe the node.",
		ConstLabels: prometheus.Labels{"node": n.self.Name, "role": string(n.self.Role), "zone": n.self.Zone, "version": Version()},
	}).Set(1)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "vaselka_etcd_current", Help: "1 if etcd has confirmed this node's directory within 3 s, otherwise 0.",
	}, func() float64 {
		if n.directory.IsCurrent() {
			return 1
		}
		return 0
	})
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "vaselka_node_certificate_expiry_timestamp_seconds", Help: "When the loaded node certificate expires.",
	}).Set(float64(n.peerTLS.Certificates[0].Leaf.NotAfter.Unix()))

	n.mux = http.NewServeMux()
	n.mux.HandleFunc("GET /healthz", n.serveHealth)
	if n.config.metricsListen == "" {
		n.mux.HandleFunc("GET /metrics", n.serveMetrics)
	}
}

// serveHealth ignores etcd once the node is ready. Otherwise an etcd outage, which playback survives, would make a
// load balancer remove every node at once.
func (n *Node) serveHealth(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Cache-Control", "no-store")
	switch {
	case n.isDraining.Load():
		http.Error(writer, "draining", http.StatusServiceUnavailable)
	case !n.isReady.Load():
		http.Error(writer, "starting: waiting for etcd", http.StatusServiceUnavailable)
	default:
		fmt.Fprintln(writer, "ok")
	}
}

func (n *Node) serveMetrics(writer http.ResponseWriter, request *http.Request) {
	promhttp.HandlerFor(n.metrics, promhttp.HandlerOpts{}).ServeHTTP(writer, request)
}

func (n *Node) setUpPrivateListeners() error {
	metrics := http.NewServeMux()
	metrics.HandleFunc("GET /healthz", n.serveHealth)
	metrics.HandleFunc("GET /metrics", n.serveMetrics)
	if err := n.servePrivately("metrics-listen", n.config.metricsListen, metrics); err != nil {
		return err
	}
	profiles := http.NewServeMux()
	profiles.HandleFunc("/debug/pprof/", pprof.Index)
	profiles.HandleFunc("/debug/pprof/profile", pprof.Profile)
	profiles.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return n.servePrivately("pprof-listen", n.config.pprofListen, profiles)
}

func (n *Node) servePrivately(flagName, address string, handler http.Handler) error {
	if address == "" {
		return nil
	}
	listener, err := n.listen(flagName, address)
	n.tasks = append(n.tasks, func(ctx context.Context) error {
		server := newMuxServer(handler, n.logger)
		context.AfterFunc(ctx, server.Close)
		return server.Serve(listener, nil)
	})
	return err
}
