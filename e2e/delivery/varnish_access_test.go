//go:build e2e

package delivery

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/token"
	"vaselka/internal/node/launcher"
)

func TestVarnishSeparatesChannelsOfOneName(t *testing.T) {
	t.Parallel()
	keyPath := harness.WriteTemporaryFile(t, "playback.keys", strings.Repeat("k", token.MinKeySize))
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.PlaybackClusterConfig.NodeCounts, ConfigureNode: func(node *launcher.NodeConfig) {
		if node.Role == topology.RoleEdge || node.Role == topology.RoleRouter || node.Role == topology.RoleControl {
			node.ExtraArguments = []string{"--playback-key-file", keyPath}
		}
	}})
	edge := cluster.ListNodes(topology.RoleEdge)[0]
	cacheURL := startVarnish(t, edge)
	issuePrefix := func() string {
		return token.FormatPathPrefix(strings.TrimSpace(harness.RunChannelCommand(t, cluster, "token", "shop")))
	}
	harness.StartHost(t, cluster, "shop")
	oldPrefix := issuePrefix()
	harness.WaitForAnswer(t, edge.URL+oldPrefix+"/live/shop/480p.m3u8", http.StatusOK, "")
	partPath := "/live/shop/" + getPreloadHint(t, edge.URL+oldPrefix).String()
	harness.WaitForAnswer(t, cacheURL+oldPrefix+partPath, http.StatusOK, "")

	harness.RunChannelCommand(t, cluster, "delete", "shop")
	harness.RunChannelCommand(t, cluster, "create", "shop")
	harness.WaitForAnswer(t, edge.URL+oldPrefix+"/live/shop/authorize", http.StatusForbidden, "")
	statusCode, _ := harness.FetchURL(t, cacheURL+issuePrefix()+partPath)
	assert.NotEqual(t, http.StatusOK, statusCode, "the new channel's token got the deleted channel's part")
	time.Sleep(time.Second) // The old token's authorization expires.
	statusCode, _ = harness.FetchURL(t, cacheURL+oldPrefix+partPath)
	assert.Equal(t, http.StatusForbidden, statusCode)
}

func TestVarnishAuthorizesAWaitingRequestAgain(t *testing.T) {
	t.Parallel()
	var isPrivate atomic.Bool
	fetchStarted, publicAuthorized, segmentCompleted := make(chan struct{}), make(chan struct{}), make(chan struct{})
	backend := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch hasToken := strings.HasPrefix(request.URL.Path, "/t/valid/"); {
		case !hasToken && isPrivate.Swap(true):
			writer.WriteHeader(http.StatusForbidden)
		case strings.HasSuffix(request.URL.Path, "/authorize"):
			writer.Header().Set("Cache-Control", "max-age=1")
			writer.WriteHeader(http.StatusNoContent)
			if !hasToken {
				close(publicAuthorized)
			}
		default:
			close(fetchStarted)
			<-segmentCompleted
			writer.Header().Set("Cache-Control", "max-age=60")
		}
	}))
	t.Cleanup(backend.Close)
	cacheURL := startVarnishWithBackend(t, backend.Listener.Addr().String())
	var viewers sync.WaitGroup
	defer viewers.Wait()
	defer close(segmentCompleted)
	startViewer := func(prefix string, expectedStatus int, awaited chan struct{}) {
		viewers.Go(func() {
			if response, err := http.Get(cacheURL + prefix + "/live/shop/1.m4s"); assert.NoError(t, err) {
				defer response.Body.Close()
				assert.Equal(t, expectedStatus, response.StatusCode, "prefix %q", prefix)
			}
		})
		select {
		case <-awaited:
		case <-time.After(harness.WaitTimeout):
			t.Fatal("the request did not reach the backend")
		}
	}
	startViewer("/t/valid", http.StatusOK, fetchStarted)
	startViewer("", http.StatusForbidden, publicAuthorized)
	time.Sleep(1200 * time.Millisecond)
}

func TestVarnishDoesNotReuseABlockingPlaylist(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	backend := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Cache-Control", "max-age=1")
		switch {
		case strings.HasSuffix(request.URL.Path, "/authorize"):
			writer.WriteHeader(http.StatusNoContent)
		case strings.HasSuffix(request.URL.Path, "/late.m3u8"):
			time.Sleep(600 * time.Millisecond)
		default:
			fmt.Fprint(writer, requestCount.Add(1))
		}
	}))
	t.Cleanup(backend.Close)
	baseURL := startVarnishWithBackend(t, backend.Listener.Addr().String()) + "/live/shop/"
	_, first := harness.FetchURL(t, baseURL+"240p.m3u8?_HLS_msn=1")
	time.Sleep(20 * time.Millisecond)
	_, second := harness.FetchURL(t, baseURL+"240p.m3u8?_HLS_msn=1")
	require.Equal(t, []string{"1", "2"}, []string{first, second})
	statusCode, _ := harness.FetchURL(t, baseURL+"late.m3u8?_HLS_msn=1")
	require.Equal(t, http.StatusServiceUnavailable, statusCode, "the cache waited for the edge for 600 ms")
}
