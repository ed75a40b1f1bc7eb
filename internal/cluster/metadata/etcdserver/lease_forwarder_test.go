package etcdserver

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSlowLeaderGetsFewRequestsForManyRenewals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 1000
		var requestCount atomic.Int64
		forwarder := newLeaseForwarder(func(leaseIDs []int64) ([]int64, error) {
			requestCount.Add(1)
			time.Sleep(time.Second)
			return leaseIDs, nil
		})
		var nodes sync.WaitGroup
		for leaseID := range int64(nodeCount) {
			nodes.Go(func() {
				time.Sleep(time.Duration(leaseID) * time.Millisecond / 2)
				abandoned, cancel := context.WithTimeout(t.Context(), time.Millisecond)
				defer cancel()
				_, err := forwarder.forwardRenewal(abandoned, -1)
				assert.ErrorIs(t, err, context.DeadlineExceeded)
				ttl, err := forwarder.forwardRenewal(t.Context(), leaseID)
				assert.NoError(t, err)
				assert.Equal(t, leaseID, ttl)
			})
		}
		nodes.Wait()
		assert.EqualValues(t, maxLeaseRequestCount+1, requestCount.Load())
	})
}

func TestLeadersAnswerToRenewalsIsChecked(t *testing.T) {
	post := func(statusCode int, body string) ([]int64, error) {
		leader := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { http.Error(writer, body, statusCode) }))
		defer leader.Close()
		return postRenewals(t.Context(), leader.Client().Transport, leader.URL, []int64{7, 8})
	}
	ttls, err := post(http.StatusOK, "[6,0]")
	require.NoError(t, err)
	assert.Equal(t, []int64{6, 0}, ttls)
	_, err = post(http.StatusNotFound, "404 page not found")
	require.ErrorIs(t, err, errNoLeaseBatches)
	_, err = post(http.StatusOK, "[6]")
	require.ErrorContains(t, err, "the renewal of 2 leases")
	_, err = post(http.StatusServiceUnavailable, "[0,0]")
	require.ErrorContains(t, err, "503")
}
