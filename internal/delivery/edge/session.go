package edge

import (
	"fmt"
	"net/http"
	"time"

	"vaselka/internal/delivery/cmcd"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
)

const (
	// authorizationName is the resource with which a cache checks a token, so that it can leave tokens out of the
	// keys of everything else.
	authorizationName = "authorize"
	// maxAuthorizationLifetime bounds the time for which a cache honors a key that has been removed.
	maxAuthorizationLifetime = time.Minute
)

// session is the state of one connection.
type session struct {
	shard *shard
	// rank is uniform in [0, 1). When the fair bitrate lies between two rungs, the low ranks get the upper one.
	rank float64
	// hasPassedAdmission and reserve are the state of admit. playback is valid while the connection has a slot.
	reserve                     float64
	hasPassedAdmission, hasSlot bool
	playback                    playback
	openedListCount             int
	errors                      frontend.ErrorCounter
	// viewedChannel is that of the last media playlist request. The connection counts as one of its viewers.
	viewedChannel *channel
	viewerID      viewerID
	startupTimer  cmcd.StartupTimer
	// grant is the last token that was verified, so that a viewer's signature is checked once.
	grant grant
}

type grant struct {
	token   string
	channel string
	expiry  time.Time
}

// ServeRequest implements httpserver.Session.
func (s *session) ServeRequest(stream httpserver.Stream, request *httpserver.Request) {
	target, response, isPlayback := s.shard.dispatcher.Dispatch(stream, request)
	if isPlayback {
		response = s.startPlaybackRequest(stream, request, target)
	}
	if response != nil {
		s.shard.requestCounts[otherResource][classifyResponse(response)]++
		s.shard.dispatcher.Respond(stream, response, &s.errors, request.LatestArrival)
	}
}

// startPlaybackRequest returns an immediate response, or nil once a wait list has taken over the stream.
func (s *session) startPlaybackRequest(stream httpserver.Stream, request *httpserver.Request, target frontend.Target) *httpserver.Response {
	channelName, resourceName := target.Channel, target.Resource
	if s.shard.edge.isDraining.Load() {
		return drainingResponse
	}
	if response := s.authorize(target.Token, channelName, request.LatestArrival); response != nil {
		return response
	}
	if resourceName == authorizationName {
		return s.describeAuthorization(request.LatestArrival)
	}
	resource, isValid := hls.ParseResource(resourceName)
	if !isValid {
		return frontend.UnknownPathResponse
	}
	parsedQuery, err := parseQuery(request.Query)
	if err != nil {
		return frontend.NewError(http.StatusBadRequest, err.Error())
	}
	now := request.LatestArrival
	pending := waiter{stream: stream, resource: resource, arrival: now, rangeValue: request.Range, rank: s.rank}
	if !s.admit(!pending.isPlaylist(), &parsedQuery, now) {
		if request.IsTLS {
			return refusedTLSResponse
		}
		return refusedResponse
	}
	list := s.shard.waitLists[channelName]
	if list == nil {
		if err := media.ValidateChannelName(channelName); err != nil {
			return frontend.NewError(http.StatusNotFound, err.Error())
		}
		if list = s.shard.openWaitList(channelName, s); list == nil {
			return overloadedResponse
		}
	}
	if pending.list = list; !pending.isPlaylist() {
		s.recordMediaRequest(list, &resource, request)
	} else if request.AcceptsEncoding("gzip") {
		pending.variant = variantGzip
	}
	var report cmcd.Report
	if request.CMCD != "" || parsedQuery.escapedCMCD != "" {
		report = cmcd.Parse(request.CMCD, parsedQuery.escapedCMCD)
	}
	if report.HasMeasurements {
		if pending.isPlaylist() {
			s.startupTimer.CompleteReport(&report, now)
		}
		s.shard.edge.metrics.observePlayerReport(report)
		list.channel.playerReports.Add(report, now)
	}
	if resource.Kind == hls.ResourcePlaylist {
		s.setViewedChannel(list.channel, viewerID(report.SessionHash))
		pending.variant |= parsedQuery.skipVariant
		if parsedQuery.isBlocking {
			stream.MarkBounded()
			pending.variant, pending.target = pending.variant|variantBlocking, parsedQuery.target
		}
	}
	pending.deadline = request.EarliestArrival.Add(pending.hold(s.shard.stalls.blockingHold()))
	list.add(&pending, now)
	return nil
}

// admit decides on a playback request. Only one for media takes a slot. A connection is refused at its first request,
// or at the one that needs a slot, and a viewer who is already watching may use the reserve.
func (s *session) admit(isMedia bool, parsedQuery *query, now time.Time) bool {
	if s.hasSlot || s.hasPassedAdmission && !isMedia {
		return true
	}
	if !s.hasPassedAdmission {
		switch {
		case isMedia || parsedQuery.target.Sequence > 0: // Only a playlist on another connection can have named these.
			s.reserve = reconnectionReserve
		case parsedQuery.isSwipe:
			s.reserve = swipeReserve
		}
	}
	admission := s.shard.edge.admission
	if !admission.hasRoom(s.reserve) {
		return false
	}
	if s.hasPassedAdmission = true; isMedia {
		s.reserve = swipeReserve
		admission.acquireSlot(s, now)
	}
	return true
}

// recordMediaRequest notes the rung that the connection plays, and keeps the edge subscribed to it.
func (s *session) recordMediaRequest(list *waitList, resource *hls.Resource, request *httpserver.Request) {
	last := list.channel.snapshot.Load().Window.Last()
	if last == nil {
		return
	}
	rungIndex := last.Ladder.FindRung(resource.Rung)
	if rungIndex < 0 {
		return
	}
	played := &s.playback
	played.lastRequest, played.isHTTP2 = request.LatestArrival, request.IsHTTP2
	switch resource.Kind {
	case hls.ResourcePart:
		played.requestedDuration += media.PartTarget
	case hls.ResourceSegment:
		played.requestedDuration += time.Duration(last.TargetDuration) * time.Second
	default:
		return
	}
	played.ladder, played.rungIndex = last.Ladder, rungIndex
	list.renewRungLease(rungIndex, resource.Position, request.LatestArrival)
}

// authorize returns an error response, or nil if the request may play the channel.
func (s *session) authorize(tokenText, channelName string, now time.Time) *httpserver.Response {
	keys := s.shard.edge.tokenKeys
	if keys == nil || tokenText == s.grant.token && channelName == s.grant.channel && now.Before(s.grant.expiry) {
		return nil
	}
	_, expiry, err := keys.Authorize(tokenText, channelName, now)
	if err != nil {
		return frontend.NewError(http.StatusForbidden, err.Error())
	}
	s.grant = grant{token: tokenText, channel: channelName, expiry: expiry}
	return nil
}

// describeAuthorization answers a request that authorize has accepted. The answer expires with the token.
func (s *session) describeAuthorization(now time.Time) *httpserver.Response {
	lifetime := maxAuthorizationLifetime
	if s.shard.edge.tokenKeys != nil {
		lifetime = min(lifetime, s.grant.expiry.Sub(now))
	}
	return httpserver.NewResponse(http.StatusNoContent, []httpserver.Field{
		frontend.AllowOriginField, {Name: "Cache-Control", Value: fmt.Sprintf("max-age=%d", lifetime/time.Second)},
	})
}

func (s *session) setViewedChannel(viewed *channel, id viewerID) {
	if viewed == s.viewedChannel && id == s.viewerID {
		return
	}
	if s.viewedChannel != nil {
		s.viewedChannel.viewers.add(s.viewerID, -1)
	}
	if viewed != nil {
		viewed.viewers.add(id, 1)
	}
	s.viewedChannel, s.viewerID = viewed, id
}

// Close implements httpserver.Session.
func (s *session) Close() {
	s.setViewedChannel(nil, anonymousViewer)
	s.shard.edge.admission.releaseSlot(s)
}

// IsAdmitted implements httpserver.Session.
func (s *session) IsAdmitted() bool { return s.hasSlot }
