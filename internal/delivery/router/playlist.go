package router

import (
	"cmp"
	"net/http"
	"strings"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/delivery/token"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
)

// maxCachedPlaylistCount bounds the cache to about 20 MB.
const maxCachedPlaylistCount = 8192

var (
	playlistFields = []httpserver.Field{
		frontend.AllowOriginField, frontend.NoStoreField, frontend.VaryField, {Name: "Content-Type", Value: hls.ContentType},
	}
	endingResponse   = frontend.NewRetryLater(frontend.ReasonUnconfirmed, "the channel's broadcast is ending")
	playlistHead     = httpserver.NewHead(http.StatusOK, playlistFields)
	gzipPlaylistHead = httpserver.NewHead(http.StatusOK, append(playlistFields, frontend.GzipField))
)

// playlistKey holds everything that a multivariant playlist without a token depends on.
type playlistKey struct {
	// ladder identifies an immutable ladder by its first element.
	ladder                          *media.Rung
	streamID                        media.StreamID
	edgeNames, baseURLs             [pathwayCount]string
	location                        string
	isSwipe, acceptsGzip, isSteered bool
}

func (r *Router) buildPlaylist(request playlistRequest, ladder media.Ladder) *httpserver.Response {
	streamID, isListed := r.config.CachedStreamID(request.Channel)
	if !isListed {
		return endingResponse
	}
	if request.Resource == hls.SteeringName {
		return r.buildSteeringManifest(request, ladder, streamID)
	}
	edges := request.assignedEdges
	if len(edges) == 0 {
		edges = r.selectEdges(request.Channel, request.query.Get("location"))
	}
	if len(edges) == 0 {
		return noEdgeResponse
	}
	key := playlistKey{
		ladder: &ladder[0], streamID: streamID, location: request.query.Get("location"),
		isSwipe: request.query.Has(frontend.SwipeParameter), acceptsGzip: request.acceptsGzip, isSteered: request.isSteered,
	}
	for index, edge := range edges {
		key.edgeNames[index], key.baseURLs[index] = edge.Name, request.formatBaseURL(edge)
	}
	// No two viewers share a token, and a location that no edge has is arbitrary text.
	if request.Token != "" || key.location != "" && key.location != edges[0].Location {
		return r.renderPlaylist(&key, ladder, edges)
	}
	r.mutex.Lock()
	response := r.playlists[key]
	r.mutex.Unlock()
	if response == nil {
		response = r.renderPlaylist(&key, ladder, edges)
		r.cachePlaylist(key, response)
	}
	return response
}

func (r *Router) cachePlaylist(key playlistKey, response *httpserver.Response) {
	key.location = strings.Clone(key.location) // It is a substring of the request.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.playlists) >= maxCachedPlaylistCount {
		clear(r.playlists)
	}
	r.playlists[key] = response
}

func (r *Router) renderPlaylist(key *playlistKey, ladder media.Ladder, edges []topology.Node) *httpserver.Response {
	playlist := hls.BuildMultivariantPlaylist(ladder, key.baseURLs[:len(edges)]...)
	query := hls.FormatStreamQuery(key.streamID)
	if key.isSwipe {
		query = "?" + strings.TrimPrefix(strings.TrimPrefix(query, "?")+"&"+frontend.SwipeParameter+"=1", "&")
	}
	for index := range playlist.Variants {
		playlist.Variants[index].URI += query
	}
	if r.config.SteeringTTL > 0 && key.isSteered {
		addSteering(playlist, edges, key.location, key.streamID)
	}
	if key.acceptsGzip {
		return gzipPlaylistHead.NewResponse(frontend.Compress(playlist.Render()))
	}
	return playlistHead.NewResponse(playlist.Render())
}

// selectEdgeURL keeps the viewer's scheme if the edge has it, because browsers block cleartext media on a TLS page.
func selectEdgeURL(edge topology.Node, isTLS bool) string {
	if isTLS {
		return cmp.Or(edge.TLSURL, edge.URL)
	}
	return cmp.Or(edge.URL, edge.TLSURL)
}

func (r *playlistRequest) formatBaseURL(edge topology.Node) string {
	baseURL := selectEdgeURL(edge, r.isTLS)
	if r.Token != "" {
		baseURL += token.FormatPathPrefix(r.Token)
	}
	return baseURL + hls.PathPrefix + r.Channel + "/"
}
