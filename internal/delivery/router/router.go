// Package router sends each new viewer to a primary and a backup edge, by answering the multivariant playlist with
// absolute URLs. It keeps no state that matters, so any number of routers can stand behind one name.
package router

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/token"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
)

// Config holds the dependencies of a Router. Only FindLadder may block.
type Config struct {
	// Location is this router's own, which applies to all of its viewers. If it is empty, viewers may name one.
	Location  string
	Directory topology.Directory
	// GetReport returns an edge's newest load report, and false if the edge has stopped reporting.
	GetReport func(nodeName string) (status.Report, bool)
	// FindLadder returns a channel's rungs, or none if it is proven to have no playlist. An error is temporary.
	FindLadder func(ctx context.Context, channel string) (media.Ladder, error)
	// TokenKeys, if set, makes every request require a playback token, which the edges' URLs then carry.
	TokenKeys  *token.Keys
	Registerer prometheus.Registerer
}

// Router is the http.Handler of /live/{channel}/index.m3u8.
type Router struct {
	config        Config
	responseCount *prometheus.CounterVec

	mutex    sync.Mutex
	selector *selector
}

// New returns a router.
func New(config Config) *Router {
	router := &Router{
		config: config,
		responseCount: promauto.With(config.Registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "vaselka_router_responses_total", Help: "Responses to playback requests, by status code.",
		}, []string{"code"}),
	}
	router.selector = newSelector(&router.config, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	return router
}

func (r *Router) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Access-Control-Allow-Origin", "*")
	header.Set("Cache-Control", "no-store")
	code, body := r.answer(request)
	r.responseCount.WithLabelValues(strconv.Itoa(code)).Inc()
	switch code {
	case http.StatusOK:
		header.Set("Content-Type", hls.ContentType)
		_, _ = writer.Write(body) // It fails only if the viewer has disconnected.
	case http.StatusNoContent:
		header.Set("Access-Control-Allow-Headers", "*")
		writer.WriteHeader(code)
	default:
		if code == http.StatusServiceUnavailable {
			header.Set("Retry-After", "1")
		}
		header.Set("Allow", "GET, HEAD, OPTIONS")
		http.Error(writer, string(body), code)
	}
}

// answer returns the status code, and the playlist or the reason for an error.
func (r *Router) answer(request *http.Request) (code int, body []byte) {
	switch request.Method {
	case http.MethodGet, http.MethodHead:
	case http.MethodOptions:
		return http.StatusNoContent, nil
	default:
		return http.StatusMethodNotAllowed, fmt.Appendf(nil, "method %.20q is not allowed", request.Method)
	}
	tokenText, path := token.CutPathPrefix(request.URL.Path)
	channelPath, isMultivariant := strings.CutSuffix(path, "/"+hls.MultivariantName)
	channel, isPlayback := strings.CutPrefix(channelPath, hls.PathPrefix)
	if !isMultivariant || !isPlayback {
		return http.StatusNotFound, fmt.Appendf(nil, "path %.200q is not /live/{channel}/index.m3u8", request.URL.Path)
	}
	if r.config.TokenKeys != nil {
		if _, err := r.config.TokenKeys.Verify(tokenText, channel, time.Now()); err != nil {
			return http.StatusForbidden, []byte(err.Error())
		}
		channelPath = token.FormatPathPrefix(tokenText) + channelPath
	}
	ladder, err := r.config.FindLadder(request.Context(), channel)
	if err != nil {
		return http.StatusServiceUnavailable, fmt.Appendf(nil, "this router does not know the rungs of channel %.80q: %v", channel, err)
	}
	if len(ladder) == 0 {
		return http.StatusNotFound, fmt.Appendf(nil, "channel %.80q does not exist or is not broadcasting", channel)
	}
	location := cmp.Or(r.config.Location, request.URL.Query().Get("location"))
	r.mutex.Lock()
	edges := r.selector.selectEdges(time.Now(), channel, location)
	r.mutex.Unlock()
	if len(edges) == 0 {
		return http.StatusServiceUnavailable, []byte("no edge is available")
	}
	baseURLs := make([]string, len(edges))
	for index, edge := range edges {
		baseURLs[index] = selectEdgeURL(edge, request.TLS != nil) + channelPath + "/"
	}
	return http.StatusOK, hls.BuildMultivariantPlaylist(ladder, baseURLs...).Render()
}

// selectEdgeURL keeps the viewer's scheme if the edge has it, because browsers block cleartext media on a TLS page.
func selectEdgeURL(edge topology.Node, isTLS bool) string {
	if isTLS {
		return cmp.Or(edge.TLSURL, edge.URL)
	}
	return cmp.Or(edge.URL, edge.TLSURL)
}
