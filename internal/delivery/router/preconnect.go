package router

import (
	"net/http"
	"net/url"
	"strings"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/transport/httpserver"
)

// assignmentLifetime covers the download of the watch page on a slow link.
const assignmentLifetime = 2 * time.Second

// assignment holds the edges that were selected with a watch page, for the playlist that the page then requests on the
// same connection. The browser connects to the primary meanwhile, which takes two round trips out of a first visit.
type assignment struct {
	key    edgeSetKey
	edges  []topology.Node
	expiry time.Time
}

// servePageWithPreconnect answers a request for the watch page of a live channel, and returns false for any other.
func (s *session) servePageWithPreconnect(stream httpserver.Stream, request *httpserver.Request) bool {
	config := &s.router.config
	channel, isPage := strings.CutPrefix(request.Path, config.WatchPathPrefix)
	servePage := config.Endpoints[config.WatchPathPrefix]
	if !isPage || servePage == nil || request.Method != http.MethodGet || len(config.CachedLadder(channel)) == 0 {
		return false
	}
	query, _ := url.ParseQuery(request.Query) // Malformed parameters are ignored, like unknown ones.
	verifiedToken, err := s.router.authorize(query.Get("token"), channel, request.LatestArrival)
	if err != nil {
		return false
	}
	expected := playlistRequest{
		Target: frontend.Target{Token: verifiedToken, Channel: channel}, query: query, isTLS: isClientOnTLS(request, config.IsBehindTLSProxy),
	}
	key := edgeSetKey{channel, query.Get("location")}
	s.assignment = assignment{key, s.router.selectPathways(&expected), request.LatestArrival.Add(assignmentLifetime)}
	if len(s.assignment.edges) == 0 {
		return false
	}
	edgeURL := selectEdgeURL(s.assignment.edges[0], expected.isTLS)
	// A request without credentials, as the player's are, uses only a connection that was opened with crossorigin.
	link := httpserver.Field{Name: "Link", Value: "<" + edgeURL + ">; rel=preconnect; crossorigin"}
	httpserver.Endpoint(func(request *httpserver.Request, respond func(*httpserver.Response)) {
		servePage(request, func(page *httpserver.Response) { respond(page.WithEarlyField(link)) })
	}).ServeStream(stream, request, s.Worker)
	return true
}

// takeEdges returns the assigned edges once, and nil for another channel or location.
func (a *assignment) takeEdges(key edgeSetKey, now time.Time) (edges []topology.Node) {
	if a.key == key && now.Before(a.expiry) {
		edges, a.edges = a.edges, nil
	}
	return edges
}
