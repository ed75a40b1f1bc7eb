package node

import (
	"bytes"
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"

	"vaselka/internal/delivery/frontend"
	"vaselka/internal/transport/httpserver"
	"vaselka/internal/transport/wait"
)

// scrapeInterval separates two collections of the metrics, and so bounds their cost whatever the rate of requests.
const scrapeInterval = 100 * time.Millisecond

// scraper serves /metrics. A request gets the first collection that starts after it, which it shares with all others
// that were waiting.
type scraper struct {
	requested chan struct{}

	mutex sync.Mutex
	// waiters is bounded by the servers' limits on requests in progress.
	waiters []func(*httpserver.Response)
}

func newScraper() *scraper { return &scraper{requested: make(chan struct{}, 1)} }

// serve is an httpserver.Endpoint.
func (s *scraper) serve(_ *httpserver.Request, respond func(*httpserver.Response)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.waiters = append(s.waiters, respond); len(s.waiters) == 1 {
		s.requested <- struct{}{}
	}
}

func (s *scraper) run(ctx context.Context, metrics prometheus.Gatherer) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.requested:
		}
		s.mutex.Lock()
		waiters := s.waiters
		s.waiters = nil
		s.mutex.Unlock()
		response := collectMetrics(metrics)
		for _, respond := range waiters {
			respond(response)
		}
		wait.Sleep(ctx, scrapeInterval)
	}
}

func collectMetrics(metrics prometheus.Gatherer) *httpserver.Response {
	families, err := metrics.Gather()
	var text bytes.Buffer
	for index := 0; index < len(families) && err == nil; index++ {
		_, err = expfmt.MetricFamilyToText(&text, families[index])
	}
	if err != nil {
		return frontend.NewError(http.StatusInternalServerError, "collect metrics: "+err.Error())
	}
	contentType := httpserver.Field{Name: "Content-Type", Value: string(expfmt.NewFormat(expfmt.TypeTextPlain))}
	return httpserver.NewResponse(http.StatusOK, []httpserver.Field{contentType, frontend.NoStoreField}, text.Bytes())
}
