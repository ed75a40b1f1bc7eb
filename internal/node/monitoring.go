package node

import (
	"context"
	"net/http"
	"net/http/pprof"

	"vaselka/internal/delivery/frontend"
	"vaselka/internal/transport/httpserver"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func (n *Node) setUpMonitoring() {
	n.metrics = n.registry
	n.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(n.registry)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "vaselka_node_info", Help: "Always 1. The labels describe the node.",
		ConstLabels: prometheus.Labels{"node": n.self.Name, "role": string(n.self.Role), "region": n.self.Region, "zone": n.self.Zone, "version": Version()},
	}).Set(1)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "vaselka_etcd_current", Help: "1 if etcd has confirmed this node's directory within 3 s, otherwise 0.",
	}, func() float64 {
		if n.directory.IsCurrent() {
			return 1
		}
		return 0
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "vaselka_node_certificate_expiry_timestamp_seconds", Help: "When the loaded node certificate, or an authority above it, expires.",
	}, func() float64 { return float64(n.authorizer.FindExpiry().Unix()) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "vaselka_node_dropped_log_lines_total", Help: "Log lines that were dropped because standard error was blocked.",
	}, n.logWriter.countDroppedLines)

	n.scraper = newScraper()
	n.addTask(func(ctx context.Context) { n.scraper.run(ctx, n.metrics) })
	n.endpoints = httpserver.Endpoints{"/healthz": n.serveHealth, "/livez": serveLiveness}
	switch {
	case n.config.metricsListen != "":
	case n.config.mayServeMetrics():
		n.endpoints["/metrics"] = n.serveMetricsOutsideCDN
	default:
		n.endpoints["/metrics"] = func(_ *httpserver.Request, respond func(*httpserver.Response)) { respond(privateMetricsResponse) }
	}
	n.mux = newMux(n.endpoints)
}

// serveMetricsOutsideCDN refuses a request that a CDN has forwarded. A cache on the same machine reaches a loopback listener.
func (n *Node) serveMetricsOutsideCDN(request *httpserver.Request, respond func(*httpserver.Response)) {
	if request.CDNSecret != "" && !n.config.allowsPublicMetrics {
		respond(privateMetricsResponse)
		return
	}
	n.scraper.serve(request, respond)
}

func newMux(endpoints httpserver.Endpoints) *http.ServeMux {
	mux := http.NewServeMux()
	for path, endpoint := range endpoints {
		mux.Handle("GET "+path, endpoint)
	}
	return mux
}

var (
	drainingResponse = frontend.NewError(http.StatusServiceUnavailable, "draining")
	drainedResponse  = frontend.NewError(http.StatusServiceUnavailable, "drained: waiting for `vaselka region resume`")
	startingResponse = frontend.NewError(http.StatusServiceUnavailable, "starting: waiting for etcd")
	isolatedResponse = frontend.NewError(http.StatusServiceUnavailable, "isolated: an ingest node reaches no origin, or an etcd member no leader")
	revokedResponse  = frontend.NewError(http.StatusServiceUnavailable, "revoked: the node needs a new certificate")
	healthyResponse  = httpserver.NewResponse(http.StatusOK, []httpserver.Field{frontend.NoStoreField, frontend.PlainTextField}, []byte("ok\n"))

	privateMetricsResponse = frontend.NewError(http.StatusNotFound, "outside loopback, /metrics needs --metrics-listen or --allow-public-metrics")
)

// serveHealth ignores etcd once the node is ready. Otherwise an etcd outage, which playback survives, would make a
// load balancer remove every node at once.
func (n *Node) serveHealth(_ *httpserver.Request, respond func(*httpserver.Response)) {
	switch {
	case n.isDraining.Load():
		respond(drainingResponse)
	case n.authorizer.CheckRevocation(n.authorizer.GetCertificate()) != nil:
		respond(revokedResponse)
	case n.isAwaitingRegion.Load():
		respond(drainedResponse)
	case !n.isReady.Load():
		respond(startingResponse)
	case n.isIsolated != nil && n.isIsolated():
		respond(isolatedResponse)
	default:
		respond(healthyResponse)
	}
}

func serveLiveness(_ *httpserver.Request, respond func(*httpserver.Response)) {
	respond(healthyResponse)
}

func (n *Node) setUpPrivateListeners() error {
	metrics := newMux(httpserver.Endpoints{"/healthz": n.serveHealth, "/livez": serveLiveness, "/metrics": n.scraper.serve})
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
