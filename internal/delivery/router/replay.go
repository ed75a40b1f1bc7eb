package router

import (
	"context"
	"net/url"
	"path"
	"strings"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/clientshare"
	"vaselka/internal/transport/httpserver"
)

// maxReplayLookupCount bounds the requests that wait for the archive. They share no budget with live viewers.
const maxReplayLookupCount = 4096

// ReplayRouter answers a request for a recording, and may block until ctx ends. selectBaseURLs returns /replay/{channel}/ on a primary
// and usually a backup pathway, or nothing.
type ReplayRouter func(ctx context.Context, request frontend.ReplayRequest, selectBaseURLs func() []string) *httpserver.Response

// NewReplayEndpoint returns the endpoint for frontend.ReplayPathPrefix. route is nil without an archive. It counts its own
// responses, because a 503 in the router's count pages for a lack of edges.
func (r *Router) NewReplayEndpoint(route ReplayRouter) httpserver.Endpoint {
	limiter := clientshare.NewLimiter(maxReplayLookupCount)
	return func(request *httpserver.Request, respond func(*httpserver.Response)) {
		ctx, release := limiter.Admit(request.Client)
		if ctx.Err() != nil {
			respond(frontend.RouterReplayOverloadedResponse)
			return
		}
		copied := *request
		go func() {
			response := r.routeReplay(ctx, &copied, route)
			if ctx.Err() != nil {
				response = frontend.RouterReplayOverloadedResponse
			}
			release()
			respond(response)
		}()
	}
}

func (r *Router) routeReplay(ctx context.Context, request *httpserver.Request, route ReplayRouter) *httpserver.Response {
	if route == nil {
		return frontend.NoArchiveResponse
	}
	target := frontend.ParseReplayPath(request.Path)
	if err := media.ValidateChannelName(target.Channel); err != nil {
		return frontend.NewNotFound(frontend.ReasonNoSuchChannel, err.Error())
	}
	// The ID is read on both sides of the authorization, which therefore applies to that channel and to no other of its name.
	channelID := r.config.CachedChannelID(target.Channel)
	verifiedToken, err := r.authorizeTarget(target, request.LatestArrival)
	switch {
	case err != nil:
		return frontend.NewAuthorizationError(err)
	case !r.isCatalogRecent(time.Now()) || channelID != r.config.CachedChannelID(target.Channel):
		return frontend.StaleCatalogResponse
	case channelID == 0:
		if hasChannel, err := r.config.HasChannel(context.Background(), target.Channel); hasChannel || err != nil {
			return frontend.StaleCatalogResponse
		}
		return frontend.NoSuchChannelResponse
	}
	if target.Resource == accessCheckName {
		return accessConfirmedResponse
	}
	target.Token = verifiedToken
	query, _ := url.ParseQuery(request.Query) // Malformed parameters are ignored, like unknown ones.
	viewer := &playlistRequest{
		Target: target, query: url.Values{"location": query["location"], fromParameter: query[fromParameter]}, isTLS: isClientOnTLS(request, r.config.IsBehindTLSProxy),
	}
	return route(ctx, frontend.NewReplayRequest(request, target, channelID), func() []string {
		// A cache may hold a clip back until it has all of it.
		if path.Base(target.Resource) != frontend.ClipName {
			if baseURLs := r.locateRecordings(viewer, r.selectPathways(viewer)); len(baseURLs) > 0 {
				return baseURLs
			}
		}
		return r.locateRecordings(viewer, r.selectEdges(target.Channel, query.Get("location"), ""))
	})
}

// locateRecordings returns the directory of the channel's recordings on each pathway. It omits a CDN whose signature is in the query.
func (r *Router) locateRecordings(viewer *playlistRequest, pathways []topology.Node) (baseURLs []string) {
	for _, pathway := range pathways {
		if live, err := r.locateChannel(viewer, pathway); err == nil && live.query == "" {
			baseURLs = append(baseURLs, strings.TrimSuffix(live.directoryURL, hls.PathPrefix+viewer.Channel+"/")+frontend.ReplayPathPrefix+viewer.Channel+"/")
		}
	}
	return baseURLs
}
