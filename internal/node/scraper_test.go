package node

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/assert"

	"vaselka/internal/transport/httpserver"
)

func TestScrapesShareCollectionsThatStartAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var collectionTimes []time.Time
		metrics := newScraper()
		go metrics.run(t.Context(), prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
			collectionTimes = append(collectionTimes, time.Now())
			return nil, nil
		}))
		var pending sync.WaitGroup
		for range 1000 {
			requestTime := time.Now()
			pending.Add(1)
			metrics.serve(nil, func(*httpserver.Response) {
				assert.WithinRange(t, collectionTimes[len(collectionTimes)-1], requestTime, requestTime.Add(scrapeInterval))
				pending.Done()
			})
			time.Sleep(time.Millisecond)
		}
		pending.Wait()
		assert.Len(t, collectionTimes, int(time.Second/scrapeInterval)+1)
	})
}
