package edge

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"time"

	"vaselka/internal/delivery/cdn"
	"vaselka/internal/delivery/cmcd"
	"vaselka/internal/delivery/edge/admission"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/delivery/token"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/clientshare"
	"vaselka/internal/transport/httpserver"
)

const (
	// authorizationName is the resource with which a cache checks a token, so that it can leave tokens out of the
	// keys of everything else.
	authorizationName = "authorize"
	// maxAuthorizationLifetime is the time by which a cache lags a deletion, a change of access or the removal of a key.
	maxAuthorizationLifetime = time.Second
	// cacheKeyHeader holds a value that a cache adds to the keys of the channel's objects.
	cacheKeyHeader = "Vaselka-Cache-Key"
)

// session is the state of one connection.
type session struct {
	shard           *shard
	connection      httpserver.Connection
	viewer          admission.Viewer
	openedListCount int
	errors          frontend.ErrorCounter
	// players starts in initialPlayers, which saves most connections a cache miss per request.
	players        []player
	initialPlayers [1]player
	// playedChannel is that of the last request for media.
	playedChannel *channel
	// isViewing reports that the session is in shard.viewingSessions.
	isViewing bool
	meter     cmcd.Meter
	// grant is the last token that was verified, so that a viewer's signature is checked once.
	grant    grant
	lease    connectionLease
	isClosed bool
}

type grant struct {
	token   string
	channel string
	// tokenExpiry is zero without a valid token, and otherwise equals expiry.
	expiry, tokenExpiry time.Time
	channelID           uint64
	viewer              *namedViewer
	isModerator         bool
}

// isRevokedBy reports that entry belongs to another channel than the grant, or has been made private. A grant for no known
// channel lasts only while the name is known to be unused.
func (g *grant) isRevokedBy(entry CatalogEntry) bool {
	if !entry.Exists {
		return g.channelID == 0 && entry.AbsentAt.IsZero()
	}
	return entry.ID != g.channelID || !entry.IsPublic && g.tokenExpiry.IsZero()
}

// ServeRequest implements httpserver.Session.
func (s *session) ServeRequest(stream httpserver.Stream, request *httpserver.Request) {
	var shared *sharedStream
	var response *httpserver.Response
	switch isShared := strings.HasPrefix(request.Path, cdn.PathPrefix); {
	case !isShared && !mayLeaveCDNPath(request):
		response = unknownCDNPathResponse
	case isShared && request.Method != http.MethodOptions:
		shared, response = s.openSharedStream(stream, request)
		stream = shared
	}
	if response == nil {
		target, dispatched, isPlayback := s.shard.dispatcher.Dispatch(stream, request)
		if response = dispatched; isPlayback {
			response = s.startPlaybackRequest(stream, request, target, shared)
		}
	}
	if response != nil {
		s.shard.requestCounts[otherResource][classifyResponse(response)]++
		s.shard.dispatcher.Respond(stream, response, &s.errors, request.LatestArrival)
	}
}

// startPlaybackRequest returns an immediate response, or nil once a wait list has taken over the stream. shared is
// stream for a request below cdn.PathPrefix, and otherwise nil.
func (s *session) startPlaybackRequest(stream httpserver.Stream, request *httpserver.Request, target frontend.Target, shared *sharedStream) *httpserver.Response {
	channelName, resourceName := target.Channel, target.Resource
	if s.shard.edge.isDraining.Load() {
		return drainingResponse
	}
	if resourceName == authorizationName {
		s.grant = grant{} // The rest of a public grant would round down to a lifetime of 0.
	}
	entry := s.shard.edge.findChannel(channelName)
	granted, response := s.authorizeRequest(request, target, shared, entry)
	if response != nil {
		return response
	}
	if refusal := granted.viewer.renewLease(request.LatestArrival); refusal != nil {
		return refusal
	}
	if resourceName == authorizationName {
		// A cache that verifies tokens must still fetch a deleted channel's last playlist.
		if !entry.AbsentAt.IsZero() && request.VerifierSecret == "" {
			return frontend.NoSuchChannelResponse
		}
		return s.describeAuthorization(entry, request.LatestArrival)
	}
	if target.IsReplay {
		return s.startReplayRequest(stream, request, target, shared, entry)
	}
	resource, isValid := hls.ParseResource(resourceName)
	if !isValid {
		return frontend.UnknownPathResponse
	}
	parsedQuery, err := parseQuery(request.Query)
	if err != nil {
		return frontend.NewError(http.StatusBadRequest, err.Error())
	}
	if resource.Kind == hls.ResourceMultivariant && parsedQuery.preparesSwipe() {
		return s.shard.edge.prepareSwipe(channelName, parsedQuery.swipeValue, shared != nil, request.LatestArrival)
	}
	if resource.Kind == hls.ResourcePlaylist && parsedQuery.isBlocking && !target.IsLongHold {
		stream.MarkBounded()
	}
	if shared != nil {
		shared.classifyRequest(resource.Kind, parsedQuery.isBlocking)
	} else if parsedQuery.isShortIdle {
		s.connection.ShortenIdleTimeout()
	}
	now := request.LatestArrival
	pending := waiter{stream: stream, resource: resource, arrival: now, rangeValue: request.Range, viewer: &s.viewer, entitlement: s.viewer.Entitlement}
	// Varnish ends a streamed response as if it were complete when its fetch fails.
	pending.isHead, pending.needsLength = request.Method == http.MethodHead, request.IsHTTP10 || shared != nil
	isMedia := !pending.isPlaylist() && !pending.isHead
	refusal := closingRefusedResponse
	if request.IsTLS || request.IsHTTP2 {
		refusal = refusedResponse
	}
	if !s.viewer.Admit(selectPriority(isMedia, &parsedQuery), isMedia) {
		return refusal
	}
	if isMedia && !s.viewer.IsEstablished() {
		pending.refusal = refusal
	}
	if s.viewer.IsCache() && !s.shard.admitCacheChannel(channelName, now) {
		return shieldFullResponse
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
	if pending.list = list; isMedia {
		s.recordMediaRequest(list, &resource, now)
	} else if request.AcceptsEncoding("gzip") {
		pending.variant = variantGzip
	}
	if s.viewer.IsCache() || shared != nil {
		list.channel.cacheIdleTime.Store(int64(now.Sub(list.channel.createdAt) + idleChannelTimeout))
	}
	var report cmcd.Report
	if shared != nil {
		s.recordSharedRequest(shared, list.channel, parsedQuery.escapedCMCD, now)
	} else if request.CMCD != "" || parsedQuery.escapedCMCD != "" {
		report = cmcd.Parse(request.CMCD, parsedQuery.escapedCMCD)
	}
	if report.HasMeasurements {
		if s.meter.LimitReport(&report, now); pending.isPlaylist() {
			s.meter.MeasureStartup(&report, now)
		}
		s.shard.edge.metrics.observePlayerReport(report)
		if report.HasStalled = report.HasStalled && s.viewer.AcceptStall(now.Sub(s.shard.edge.startTime)); report.HasStalled || report.HasMissedTime() {
			report.Source = clientshare.IdentifySource(s.connection.ReadPeerAddress())
		}
		list.channel.playerReports.Add(report, now)
	}
	if resource.Kind == hls.ResourcePlaylist {
		if parsedQuery.isCounted {
			report.SessionHash = uint64(countedViewer)
		}
		if shared == nil {
			s.recordPlaylistRequest(list.channel, viewerID(report.SessionHash), now)
		}
		pending.variant, pending.streamID = pending.variant|parsedQuery.skipVariant, parsedQuery.streamID
		if parsedQuery.isBlocking {
			pending.variant, pending.target = pending.variant|variantBlocking, parsedQuery.target
		} else if frontend.IsChromiumMediaLoader(request) {
			pending.variant |= variantUndated
		}
	} else if resource.Kind == hls.ResourceMultivariant && frontend.IsFFmpeg(request.UserAgent) && (shared == nil || !shared.isReusable) {
		pending.variant |= variantWithoutSubtitles
	}
	pending.deadline = request.EarliestArrival.Add(pending.hold(s.shard.stalls.blockingHold()))
	if pending.grant = granted; target.IsLongHold && pending.variant&variantBlocking != 0 {
		pending.deadline = request.EarliestArrival.Add(longHold)
	}
	list.access.update(entry, now)
	list.add(&pending, now)
	return nil
}

// selectPriority returns the priority of a connection that starts with the given request.
func selectPriority(isMedia bool, parsedQuery *query) admission.Priority {
	switch {
	case parsedQuery.isSwipe:
		return admission.PriorityPlaying
	case isMedia || parsedQuery.target.Sequence > 0: // Only a playlist on another connection can have named these.
		return admission.PriorityFailover
	}
	return admission.PriorityNew
}

// recordMediaRequest notes the rung that the connection plays, and keeps the edge subscribed to it.
func (s *session) recordMediaRequest(list *waitList, resource *hls.Resource, now time.Time) {
	s.playedChannel, s.viewer.IsChannelStalled = list.channel, &list.isStalled
	current := list.channel.snapshot.Load()
	if last := current.Window.Last(); last != nil && resource.Kind != hls.ResourceInit {
		if rungIndex := last.Ladder.FindRung(resource.Rung); rungIndex >= 0 {
			s.viewer.SetRung(current.ladder, rungIndex, now.Sub(s.shard.edge.startTime))
			list.renewRungLease(&s.viewer, rungIndex, resource.Position, now)
		}
	}
}

// authorize returns an error response, or nil if the request may play the channel.
func (s *session) authorize(tokenText, channelName string, entry CatalogEntry, now time.Time) *httpserver.Response {
	keys := s.shard.edge.tokenKeys
	if keys == nil && entry.RequiresToken {
		return s.describeRefusal(token.RefuseWithoutKeys(tokenText), now)
	}
	if keys == nil || tokenText == s.grant.token && channelName == s.grant.channel && now.Before(s.grant.expiry) && !s.grant.isRevokedBy(entry) {
		return nil
	}
	granted, err := keys.Authorize(tokenText, channelName, now)
	if err != nil {
		return s.describeRefusal(err, now)
	}
	s.grant = grant{token: tokenText, channel: channelName, expiry: granted.Expiry, channelID: cmp.Or(granted.ChannelID, entry.ID)}
	if granted.VerifiedToken != "" {
		s.grant.tokenExpiry, s.grant.isModerator = granted.Expiry, granted.IsModerator()
	}
	if granted.ViewerID != "" {
		s.grant.viewer = &namedViewer{id: granted.ViewerID, channel: channelName, session: s}
	}
	return nil
}

func (s *session) describeRefusal(err error, now time.Time) *httpserver.Response {
	if token.IsLiftable(err) {
		return s.shard.edge.confirmRefusal(frontend.NewAuthorizationError(err), now)
	}
	return frontend.NewAuthorizationError(err)
}

// describeAuthorization answers a request that authorize has accepted. The answer expires with the token.
func (s *session) describeAuthorization(entry CatalogEntry, now time.Time) *httpserver.Response {
	lifetime := maxAuthorizationLifetime
	if s.shard.edge.tokenKeys != nil {
		lifetime = min(lifetime, s.grant.expiry.Sub(now))
	}
	cacheKey := s.shard.edge.formatCacheKey(entry, !s.grant.tokenExpiry.IsZero(), now) + s.formatViewerCacheKey(entry, now)
	return httpserver.NewResponse(http.StatusNoContent, []httpserver.Field{
		frontend.AllowOriginField, {Name: "Cache-Control", Value: fmt.Sprintf("max-age=%d", lifetime/time.Second)},
		{Name: cacheKeyHeader, Value: cacheKey},
	})
}

// Close implements httpserver.Session.
func (s *session) Close() {
	s.removePlayers(func(player) bool { return true })
	s.viewer.Close()
	s.releaseLease()
	s.isClosed = true
}

// IsAdmitted implements httpserver.Session.
func (s *session) IsAdmitted() bool { return s.viewer.IsPlaying() || s.viewer.IsCache() }
