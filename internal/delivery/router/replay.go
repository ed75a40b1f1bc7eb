package router

import (
	"context"
	"net/url"
	"strconv"
	"time"

	"vaselka/internal/delivery/frontend"
	"vaselka/internal/delivery/token"
	"vaselka/internal/media"
	"vaselka/internal/transport/httpserver"
)

// maxReplayLookupCount bounds the requests that wait for the archive. They share no budget with live viewers.
const maxReplayLookupCount = 4096

var replayOverloadedResponse = frontend.NewRetryLater(frontend.ReasonOverloaded, "this router has too many requests for recordings")

// ReplayRouter answers a request for a recording, and may block. selectBaseURLs returns /replay/{channel}/ on a primary
// and usually a backup edge, or nothing.
type ReplayRouter func(ctx context.Context, request frontend.ReplayRequest, selectBaseURLs func() []string) *httpserver.Response

// NewReplayEndpoint returns the endpoint for frontend.ReplayPathPrefix. route is nil without an archive.
func (r *Router) NewReplayEndpoint(route ReplayRouter) httpserver.Endpoint {
	semaphore := make(chan struct{}, maxReplayLookupCount)
	return func(request *httpserver.Request, respond func(*httpserver.Response)) {
		countAndRespond := func(response *httpserver.Response) {
			r.responseCount.WithLabelValues(strconv.Itoa(response.Status())).Inc()
			respond(response)
		}
		select {
		case semaphore <- struct{}{}:
		default:
			countAndRespond(replayOverloadedResponse)
			return
		}
		copied := *request
		go func() {
			defer func() { <-semaphore }()
			countAndRespond(r.routeReplay(&copied, route))
		}()
	}
}

func (r *Router) routeReplay(request *httpserver.Request, route ReplayRouter) *httpserver.Response {
	if route == nil {
		return frontend.NoArchiveResponse
	}
	target := frontend.ParseReplayPath(request.Path)
	if err := media.ValidateChannelName(target.Channel); err != nil {
		return frontend.NewNotFound(frontend.ReasonNoSuchChannel, err.Error())
	}
	// The ID is read on both sides of the authorization, which therefore applies to that channel and to no other of its name.
	channelID := r.config.CachedChannelID(target.Channel)
	verifiedToken, err := r.authorize(target.Token, target.Channel, request.LatestArrival)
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
	return route(context.Background(), frontend.NewReplayRequest(request, target, channelID), func() (baseURLs []string) {
		query, _ := url.ParseQuery(request.Query) // Malformed parameters are ignored, like unknown ones.
		for _, edge := range r.selectEdges(target.Channel, query.Get("location"), "") {
			baseURL := selectEdgeURL(edge, isClientOnTLS(request, r.config.IsBehindTLSProxy))
			if verifiedToken != "" {
				baseURL += token.FormatPathPrefix(verifiedToken)
			}
			baseURLs = append(baseURLs, baseURL+frontend.ReplayPathPrefix+target.Channel+"/")
		}
		return baseURLs
	})
}
