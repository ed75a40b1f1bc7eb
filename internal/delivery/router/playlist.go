package router

import (
	"cmp"
	"net/http"
	"strings"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
)

// maxCachedPlaylistCount bounds the cache to about 20 MB.
const maxCachedPlaylistCount = 8192

var (
	playlistFields = []httpserver.Field{
		frontend.AllowOriginField, frontend.PrivateField, frontend.VaryField, {Name: "Content-Type", Value: hls.ContentType},
	}
	endingResponse   = frontend.NewRetryLater(frontend.ReasonUnconfirmed, "the channel's broadcast is ending")
	playlistHead     = httpserver.NewHead(http.StatusOK, playlistFields)
	gzipPlaylistHead = httpserver.NewHead(http.StatusOK, append(playlistFields, frontend.GzipField))
)

// playlistKey holds everything that a multivariant playlist without a token depends on.
type playlistKey struct {
	// ladder identifies an immutable ladder by its first element.
	ladder    *media.Rung
	streamID  media.StreamID
	edgeNames [maxPathwayCount]string
	locations [maxPathwayCount]channelLocation
	// steering is the zero value without content steering.
	steering                    steeringState
	acceptsGzip, omitsSubtitles bool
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
		edges = r.selectPathways(&request)
	}
	if len(edges) == 0 {
		return noEdgeResponse
	}
	key := playlistKey{ladder: &ladder[0], streamID: streamID, acceptsGzip: request.acceptsGzip, omitsSubtitles: request.isFFmpeg}
	if r.config.SteeringTTL > 0 && request.isSteered {
		key.steering = r.describeSteering(&request, streamID)
	}
	for index, edge := range edges {
		var err error
		key.edgeNames[index] = edge.Name
		if key.locations[index], err = r.locateChannel(&request, edge); err != nil {
			return frontend.NewAuthorizationError(err)
		}
	}
	// No two viewers share a token, and a location that no edge has is arbitrary text.
	if request.Token != "" || key.steering.location != "" && key.steering.location != edges[0].Location {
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
	key.steering.location = strings.Clone(key.steering.location) // It is a substring of the request.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.playlists) >= maxCachedPlaylistCount {
		clear(r.playlists)
	}
	r.playlists[key] = response
}

func (r *Router) renderPlaylist(key *playlistKey, ladder media.Ladder, edges []topology.Node) *httpserver.Response {
	directoryURLs := make([]string, len(edges))
	for index := range edges {
		directoryURLs[index] = key.locations[index].directoryURL
	}
	playlist := hls.BuildMultivariantPlaylist(ladder, directoryURLs...)
	playlist.OmitsSubtitles = key.omitsSubtitles
	for index := range playlist.Variants {
		playlist.Variants[index].URI += key.locations[index*len(edges)/len(playlist.Variants)].formatQuery(hls.FormatStreamQuery(key.streamID))
	}
	if key.steering.isUsed {
		addSteering(playlist, edges, key.steering)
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
