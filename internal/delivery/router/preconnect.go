package router

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/cdn"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/transport/httpserver"
)

// assignmentLifetime covers the download of the watch page on a slow link.
const assignmentLifetime = 2 * time.Second

// assignment holds the edges that were selected with a watch page, for the playlist that the page then requests on the
// same connection. The browser connects to the primary meanwhile, which takes two round trips out of a first visit.
type assignment struct {
	key    assignmentKey
	edges  []topology.Node
	expiry time.Time
}

// assignmentKey identifies a viewer's request, because a proxy sends those of many viewers on one connection.
type assignmentKey struct {
	edgeSetKey
	token string
	isTLS bool
}

func (r *playlistRequest) getAssignmentKey() assignmentKey {
	return assignmentKey{edgeSetKey{r.Channel, r.query.Get("location")}, r.Token, r.isTLS}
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
	s.assignment = assignment{expected.getAssignmentKey(), s.router.selectPathways(&expected), request.LatestArrival.Add(assignmentLifetime)}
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

// takeAssignedEdges returns the assigned edges once. It returns nil for another request than the page's, and if one of them is a
// CDN that can no longer serve it.
func (s *session) takeAssignedEdges(request *playlistRequest, now time.Time) (edges []topology.Node) {
	if s.assignment.key == request.getAssignmentKey() && now.Before(s.assignment.expiry) {
		edges, s.assignment.edges = s.assignment.edges, nil
	}
	for _, node := range edges {
		isChoice := func(choice cdn.Choice) bool {
			return choice.CDN != nil && choice.Weight > 0 && describeCDN(choice.CDN).Name == node.Name
		}
		if node.Role == roleCDN && !slices.ContainsFunc(s.router.listChoices(request), isChoice) {
			return nil
		}
	}
	return edges
}
