package router

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/cmcd"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/clientshare"
	"vaselka/internal/transport/httpserver"
)

var (
	noEdgeResponse     = frontend.NewRetryLater(frontend.ReasonOverloaded, "no edge is available")
	overloadedResponse = frontend.NewRetryLater(frontend.ReasonOverloaded,
		"this router has too many requests for channels that are not broadcasting")
)

// handler is the router's state on one worker.
type handler struct {
	router *Router
	frontend.Dispatcher
}

// OpenSession implements httpserver.Handler.
func (h *handler) OpenSession(connection httpserver.Connection) httpserver.Session {
	return &session{handler: h, connection: connection}
}

// session is the state of one connection.
type session struct {
	*handler
	connection httpserver.Connection
	errors     frontend.ErrorCounter
	assignment assignment
	meter      cmcd.Meter
}

// playlistRequest is an authorized request for a multivariant playlist or its steering manifest.
type playlistRequest struct {
	frontend.Target
	query                                   url.Values
	isTLS, acceptsGzip, isSteered, isFFmpeg bool
	// assignedEdges is nil unless the edges were selected with the watch page.
	assignedEdges []topology.Node
}

// IsAdmitted implements httpserver.Session. A viewer needs the router for one request, so no connection is protected.
func (*session) IsAdmitted() bool { return false }

// Close implements httpserver.Session.
func (*session) Close() {}

// ServeRequest implements httpserver.Session.
func (s *session) ServeRequest(stream httpserver.Stream, request *httpserver.Request) {
	if s.servePageWithPreconnect(stream, request) {
		return
	}
	if strings.Contains(request.Path, frontend.ReplayPathPrefix) {
		request.Client = clientshare.Client{Source: clientshare.IdentifySource(s.connection.ReadPeerAddress()), Connection: s}
	}
	target, response, isPlayback := s.Dispatch(stream, request)
	if isPlayback {
		response = s.startPlaybackRequest(stream, request, target)
	}
	if response != nil {
		s.respond(stream, target, response)
	}
}

// respond counts no access check, whose 503 would page for a lack of edges.
func (s *session) respond(stream httpserver.Stream, target frontend.Target, response *httpserver.Response) {
	if target.Resource != accessCheckName {
		s.router.responseCount.WithLabelValues(strconv.Itoa(response.Status())).Inc()
	}
	s.Respond(stream, response, &s.errors, time.Now())
}

// startPlaybackRequest returns an immediate response, or nil once a lookup has taken over the stream.
func (s *session) startPlaybackRequest(stream httpserver.Stream, request *httpserver.Request, target frontend.Target) *httpserver.Response {
	config := &s.router.config
	isSteering := target.Resource == hls.SteeringName && config.SteeringTTL > 0
	if target.Resource != hls.MultivariantName && target.Resource != thumbnailName && target.Resource != accessCheckName && !isSteering {
		return frontend.UnknownPathResponse
	}
	var err error
	// Only a verified token may be written into a playlist.
	if target.Token, err = s.router.authorize(target.Token, target.Channel, request.LatestArrival); err != nil {
		return frontend.NewAuthorizationError(err)
	}
	if target.Resource == accessCheckName {
		return s.confirmAccess(stream, target)
	}
	if target.Resource == thumbnailName {
		// A playlist only leads to edges, which check the access again. A thumbnail is the channel's content.
		guard := s.router.newContentGuard(target, request.LatestArrival)
		if refusal := guard.CheckAccess(); refusal != nil {
			return refusal
		}
		stream.SetGuard(guard)
		return s.router.findThumbnail(target.Channel)
	}
	query, _ := url.ParseQuery(request.Query) // Malformed parameters are ignored, like unknown ones.
	isTLS := isClientOnTLS(request, config.IsBehindTLSProxy)
	parsed := playlistRequest{target, query, isTLS, request.AcceptsEncoding("gzip"), shouldSteer(query, request), frontend.IsFFmpeg(request.UserAgent), nil}
	parsed.assignedEdges = s.takeAssignedEdges(&parsed, request.LatestArrival)
	if ladder := config.CachedLadder(target.Channel); len(ladder) > 0 {
		s.recordPlayerReport(target.Channel, cmp.Or(request.CMCD, query.Get("CMCD")), request.LatestArrival)
		return s.router.buildPlaylist(parsed, ladder)
	}
	return s.startLookup(stream, parsed)
}

// startLookup handles a channel that the cache lacks, and so may need a proof of absence.
func (s *session) startLookup(stream httpserver.Stream, request playlistRequest) *httpserver.Response {
	if err := media.ValidateChannelName(request.Channel); err != nil {
		return frontend.NewNotFound(frontend.ReasonNoSuchChannel, err.Error())
	}
	select {
	case s.router.lookupSemaphore <- struct{}{}:
	default:
		return overloadedResponse
	}
	go func() {
		response := s.router.lookUpChannel(request)
		<-s.router.lookupSemaphore
		s.Worker.Post(func() { s.respond(stream, request.Target, response) })
	}()
	return nil
}

func (r *Router) lookUpChannel(request playlistRequest) *httpserver.Response {
	ladder, err := r.config.FindLadder(context.Background(), request.Channel)
	hasChannel := true
	if err == nil && len(ladder) == 0 {
		hasChannel, err = r.config.HasChannel(context.Background(), request.Channel)
	}
	switch {
	case err != nil:
		return frontend.NewRetryLater(frontend.ReasonUnconfirmed,
			fmt.Sprintf("this router does not know the rungs of channel %q: %v", request.Channel, err))
	case !hasChannel:
		return frontend.NewNotFound(frontend.ReasonNoSuchChannel, fmt.Sprintf("channel %q does not exist", request.Channel))
	case request.Resource == accessCheckName:
		return frontend.StaleCatalogResponse // The catalog lacks the channel, and so its access rules.
	case len(ladder) == 0:
		fields := []httpserver.Field{{Name: frontend.ReasonHeader, Value: frontend.ReasonNotLive}}
		if endTime := r.config.GetEndTime(request.Channel); !endTime.IsZero() {
			fields = append(fields, httpserver.Field{Name: "Last-Modified", Value: endTime.UTC().Format(http.TimeFormat)})
		}
		return frontend.NewError(http.StatusNotFound, fmt.Sprintf("channel %q is not broadcasting", request.Channel), fields...)
	default:
		return r.buildPlaylist(request, ladder)
	}
}
