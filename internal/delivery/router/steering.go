package router

import (
	"encoding/json"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
)

// A pathway's ID is its edge's name. A router keeps no state per viewer, so a steering URI names the viewer's edges.
const (
	// listedParameter names each edge of the viewer's multivariant playlist.
	listedParameter = "listed"
	// edgeParameter names each edge of its previous manifest.
	edgeParameter = "edge"
	// pathwayCount is a primary and a backup.
	pathwayCount = 2
)

var steeringHead = httpserver.NewHead(http.StatusOK, []httpserver.Field{
	frontend.AllowOriginField, frontend.NoStoreField, {Name: "Content-Type", Value: "application/json"},
})

// shouldSteer leaves browsers out unless the query decides. Shaka and video.js change to a redundant variant at once,
// but stall on a failed pathway (journal/stock-players.md).
func shouldSteer(query url.Values, userAgent string) bool {
	if value := query.Get("steering"); value != "" {
		isRequested, _ := strconv.ParseBool(value) // Any other text is false.
		return isRequested
	}
	return !strings.HasPrefix(userAgent, "Mozilla/")
}

// addSteering makes each edge of playlist a pathway.
func addSteering(playlist *hls.MultivariantPlaylist, edges []topology.Node, location string, streamID media.StreamID) {
	for index := range playlist.Variants {
		playlist.Variants[index].PathwayID = edges[index*len(edges)/len(playlist.Variants)].Name
	}
	playlist.SteeringURI = formatSteeringURI(listNames(edges), nil, location, streamID)
}

func formatSteeringURI(listedNames, edgeNames []string, location string, streamID media.StreamID) string {
	query := url.Values{listedParameter: listedNames, edgeParameter: edgeNames}
	if location != "" {
		query.Set("location", location)
	}
	if streamID != 0 {
		query.Set(hls.StreamParameter, strconv.FormatUint(uint64(streamID), 10))
	}
	return hls.SteeringName + "?" + query.Encode()
}

func listNames(edges []topology.Node) []string {
	names := make([]string, len(edges))
	for index, edge := range edges {
		names[index] = edge.Name
	}
	return names
}

// buildSteeringManifest keeps the viewer on its current edge if that is usable, and replaces those that are not.
func (r *Router) buildSteeringManifest(request playlistRequest, ladder media.Ladder, streamID media.StreamID) *httpserver.Response {
	query, location := request.query, request.query.Get("location")
	listedNames := query[listedParameter]
	if len(listedNames) == 0 {
		return frontend.NewError(http.StatusBadRequest, "the query lacks "+listedParameter+": use the SERVER-URI of index.m3u8")
	}
	// A player takes a clone for the same playlist on another edge, so it must name the stream of the multivariant playlist.
	if listedID, err := strconv.ParseUint(query.Get(hls.StreamParameter), 10, 32); err == nil {
		streamID = media.StreamID(listedID)
	}
	previousNames := listedNames
	if query.Has(edgeParameter) {
		previousNames = query[edgeParameter]
	}
	// Some players quote the pathway.
	previousNames = append([]string{strings.Trim(query.Get("_HLS_pathway"), `"`)}, previousNames...)
	edges := r.selector.renewEdges(time.Now(), request.Channel, r.resolveLocation(location), previousNames)
	if len(edges) == 0 {
		return noEdgeResponse
	}
	manifest := hls.SteeringManifest{
		Version: 1, TTLSeconds: int(math.Ceil(r.config.SteeringTTL.Seconds())), PathwayPriority: listNames(edges),
		ReloadURI: formatSteeringURI(listedNames, listNames(edges), location, streamID),
	}
	for _, edge := range edges {
		if slices.Contains(listedNames, edge.Name) {
			continue
		}
		clone := hls.PathwayClone{ID: edge.Name, BaseID: listedNames[0]}
		clone.URIReplacement.VariantURIs = map[string]string{}
		if baseURL, err := url.Parse(request.formatBaseURL(edge)); err == nil {
			clone.URIReplacement.Host = baseURL.Hostname()
		}
		for _, variant := range hls.BuildMultivariantPlaylist(ladder, request.formatBaseURL(edge)).Variants {
			clone.URIReplacement.VariantURIs[variant.Rung.Name] = variant.URI + hls.FormatStreamQuery(streamID)
		}
		manifest.PathwayClones = append(manifest.PathwayClones, clone)
	}
	body, _ := json.Marshal(manifest) // Strings and integers cannot fail.
	return steeringHead.NewResponse(body)
}

// renewEdges returns the first usable ones of the named edges, and selects more if they are too few.
func (s *selector) renewEdges(now time.Time, channel, location string, names []string) []topology.Node {
	var nodes []topology.Node
	addNode := func(node topology.Node) {
		if len(nodes) < pathwayCount && !slices.Contains(listNames(nodes), node.Name) {
			nodes = append(nodes, node)
		}
	}
	for _, name := range names {
		if edge := s.fleet.Load().findEdge(name); edge != nil && edge.isUsable() && !edge.isStale(channel) {
			addNode(*edge.node)
		}
	}
	if len(nodes) < pathwayCount {
		for _, node := range s.selectEdges(now, channel, location) {
			addNode(node)
		}
	}
	return nodes
}
