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

// A pathway's ID is the name of its node. A router keeps no state per viewer, so a steering URI names the viewer's edges.
const (
	// listedParameter names each edge of the viewer's multivariant playlist.
	listedParameter = "listed"
	// edgeParameter names each edge of its previous manifest.
	edgeParameter = "edge"
	// weightsParameter is Router.hashWeights as of the viewer's last draw.
	weightsParameter = "weights"
	// pathwayCount is a primary and a backup. maxPathwayCount adds an edge in another region.
	pathwayCount    = 2
	maxPathwayCount = 3
)

var steeringHead = httpserver.NewHead(http.StatusOK, []httpserver.Field{
	frontend.AllowOriginField, frontend.PrivateField, {Name: "Content-Type", Value: "application/json"},
})

// shouldSteer leaves browsers out unless the query decides. Shaka and video.js change to a redundant variant at once,
// but stall on a failed pathway (journal/stock-players.md). Apple's player needs pathways, because a rendition report
// cannot name another edge's playlists, and it expects one for every variant of its own pathway.
func shouldSteer(query url.Values, request *httpserver.Request) bool {
	if value := query.Get("steering"); value != "" {
		isRequested, _ := strconv.ParseBool(value) // Any other text is false.
		return isRequested
	}
	return request.HasPlaybackSession || !strings.HasPrefix(request.UserAgent, "Mozilla/")
}

// steeringState is what a steering URI carries besides the viewer's pathways.
type steeringState struct {
	isUsed, isLongHold   bool
	location, weightHash string
	streamID             media.StreamID
}

func (r *Router) describeSteering(request *playlistRequest, streamID media.StreamID) steeringState {
	return steeringState{true, request.query.Get(holdParameter) == "long", request.query.Get("location"), r.hashWeights(), streamID}
}

// addSteering makes each edge of playlist a pathway.
func addSteering(playlist *hls.MultivariantPlaylist, edges []topology.Node, state steeringState) {
	for index := range playlist.Variants {
		playlist.Variants[index].PathwayID = edges[index*len(edges)/len(playlist.Variants)].Name
	}
	playlist.SteeringURI = formatSteeringURI(listNames(edges), nil, state)
}

func formatSteeringURI(listedNames, edgeNames []string, state steeringState) string {
	query := url.Values{listedParameter: listedNames, edgeParameter: edgeNames}
	if state.location != "" {
		query.Set("location", state.location)
	}
	if state.streamID != 0 {
		query.Set(hls.StreamParameter, strconv.FormatUint(uint64(state.streamID), 10))
	}
	if state.weightHash != "" {
		query.Set(weightsParameter, state.weightHash)
	}
	if state.isLongHold {
		query.Set(holdParameter, "long")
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
	query := request.query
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
	state := r.describeSteering(&request, streamID)
	edges := r.renewPathways(&request, previousNames, query.Get(weightsParameter) == state.weightHash)
	if len(edges) == 0 {
		return noEdgeResponse
	}
	manifest := hls.SteeringManifest{
		Version: 1, TTLSeconds: int(math.Ceil(r.config.SteeringTTL.Seconds())), PathwayPriority: listNames(edges),
		ReloadURI: formatSteeringURI(listedNames, listNames(edges), state),
	}
	for _, edge := range edges {
		if slices.Contains(listedNames, edge.Name) {
			continue
		}
		location, err := r.locateChannel(&request, edge)
		if err != nil {
			return frontend.NewAuthorizationError(err)
		}
		clone := hls.PathwayClone{ID: edge.Name, BaseID: listedNames[0]}
		clone.URIReplacement.VariantURIs = map[string]string{}
		if baseURL, err := url.Parse(location.directoryURL); err == nil {
			clone.URIReplacement.Host = baseURL.Hostname()
		}
		for _, variant := range hls.BuildMultivariantPlaylist(ladder, location.directoryURL).Variants {
			variant.URI += location.formatQuery(hls.FormatStreamQuery(streamID))
			clone.URIReplacement.VariantURIs[variant.Rung.Name], clone.URIReplacement.RenditionURIs = variant.URI, variant.ListCaptionURIs()
		}
		manifest.PathwayClones = append(manifest.PathwayClones, clone)
	}
	body, _ := json.Marshal(manifest) // Strings and integers cannot fail.
	return steeringHead.NewResponse(body)
}

// renewEdges returns the first usable ones of the named edges, and selects more if they are too few. It keeps an edge of another
// region as the last, and otherwise only while the router's region is full.
func (s *selector) renewEdges(now time.Time, channel, location string, names []string) []topology.Node {
	edges := s.fleet.Load()
	var nodes, remoteNodes []topology.Node
	addNode := func(node topology.Node) {
		isNew := !slices.Contains(listNames(nodes), node.Name)
		needsRemote := len(nodes) == pathwayCount && nodes[0].Region == nodes[1].Region && node.Region != nodes[0].Region
		if isNew && (len(nodes) < pathwayCount || needsRemote) {
			nodes = append(nodes, node)
		}
	}
	for _, name := range names {
		switch edge := edges.findEdge(name); {
		case edge == nil || !edge.isUsable() || edge.isStale(channel) || edges.isUnreachableFromWriter(edge, channel):
		case edges.isNear(edge.node, location) || !edges.hasSpareCapacityInRegion || edges.isCutOff:
			addNode(*edge.node)
		default:
			remoteNodes = append(remoteNodes, *edge.node)
		}
	}
	if len(nodes) == pathwayCount && len(remoteNodes) > 0 {
		addNode(remoteNodes[0])
	}
	if len(nodes) < pathwayCount || len(nodes) == pathwayCount && len(edges.regions) > 1 && nodes[0].Region == nodes[1].Region {
		for _, node := range s.selectEdges(now, channel, location) {
			addNode(node)
		}
	}
	return nodes
}
