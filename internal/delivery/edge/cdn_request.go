package edge

import (
	"crypto/subtle"
	"net/http"
	"strings"
	"time"

	"vaselka/internal/delivery/cdn"
	"vaselka/internal/delivery/cmcd"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
)

// A request from a cache differs in two independent ways. Its secret exempts the connection from the limits of one viewer.
// A path below cdn.PathPrefix selects the responses that an ordinary cache may share.

// healthPath is the one path outside cdn.PathPrefix that a CDN requests by itself.
const healthPath = "/healthz"

// attemptParameter counts a player's refusals since the last new part, so that its retry finds no cached error.
const attemptParameter = "attempt"

var (
	unknownSecretResponse = frontend.NewError(http.StatusForbidden,
		"this request needs the header field "+cdn.SecretHeader+", with a secret from the edge's --cdn-secret-file")
	unknownCDNPathResponse = frontend.NewError(http.StatusNotFound, "unknown path: expected /cdn/{channel ID}/live/{channel}/, as a router lists it")
	// cachedClipResponse keeps a cache from reading hours of media into its memory, and from sending them after a takedown.
	cachedClipResponse       = frontend.NewError(http.StatusNotFound, "a cache cannot serve "+frontend.ClipName+": request it from a router")
	invalidAccessKeyResponse = frontend.NewError(http.StatusForbidden, "the path's access key is not that of this CDN and channel")
	shieldFullResponse       = frontend.NewRetryLater(frontend.ReasonOverloaded, "this edge lacks the bandwidth or the CPU time for another channel of a CDN")
)

// CDNConfig configures an edge's service to CDNs.
type CDNConfig struct {
	// Secrets authenticates the CDNs. Without any, a CDN's connections are admitted like those of viewers.
	Secrets cdn.Secrets
	// IsShield refuses the playback requests that have no secret, or a path outside cdn.PathPrefix.
	IsShield bool
	// IsClosed reports that the viewers of the named CDN should leave it. It must not block, and may be nil.
	IsClosed func(name string) bool
	// HasOpenCDN reports that routers may send a viewer to a CDN. It must not block, and may be nil.
	HasOpenCDN func() bool
}

// authenticateCache returns the name of the CDN that has sent request, which is empty for a viewer, or an error response.
func (s *session) authenticateCache(request *httpserver.Request, needsSecret bool) (name string, refusal *httpserver.Response) {
	config := &s.shard.edge.channels.config.CDN
	if len(config.Secrets) == 0 || request.CDNSecret == "" && !needsSecret && !config.IsShield {
		return "", nil
	}
	name, isKnown := config.Secrets.FindName(request.CDNSecret)
	if !isKnown {
		return "", unknownSecretResponse
	}
	s.viewer.MarkCache()
	return name, nil
}

// mayLeaveCDNPath reports whether request may have a path outside cdn.PathPrefix. An ordinary cache would keep those responses
// for longer than the bound of a takedown. One that verifies tokens says so with the secret, which its viewers cannot send.
func mayLeaveCDNPath(request *httpserver.Request) bool {
	return request.CDNSecret == "" || request.Path == healthPath ||
		subtle.ConstantTimeCompare([]byte(request.VerifierSecret), []byte(request.CDNSecret)) == 1
}

// isNormalized reports that a cache which decodes and normalizes path before it applies its rules has seen the same path.
func isNormalized(path string) bool {
	return !strings.ContainsAny(path, `%\#`) && !strings.Contains(path, "/.") && !strings.Contains(path, "//")
}

// openSharedStream returns the stream of a request below cdn.PathPrefix, and removes the prefix from request.Path. The
// caller must send the response unless it is nil.
func (s *session) openSharedStream(stream httpserver.Stream, request *httpserver.Request) (*sharedStream, *httpserver.Response) {
	shared := &sharedStream{Stream: stream, shard: s.shard, hasValidator: strings.Contains(request.IfNoneMatch, mediaEntityTag)}
	for parameter := range strings.SplitSeq(request.Query, "&") {
		switch name, value, _ := strings.Cut(parameter, "="); name {
		case attemptParameter:
			shared.hasAttempt = true
		case cdn.ReportParameter:
			shared.report, shared.hasReport = cdn.ParseReport(value), true
		}
	}
	var isValid bool
	var refusal *httpserver.Response
	if shared.cdnName, refusal = s.authenticateCache(request, true); refusal != nil {
		return shared, refusal
	}
	shared.prefix, request.Path, isValid = cdn.CutPrefix(request.Path)
	// A token in the path would be cached beyond its expiry, and the other endpoints must stay as private as the edge is.
	if path, _ := frontend.CutLongHoldPrefix(request.Path); !isValid || !isNormalized(path) ||
		!strings.HasPrefix(path, hls.PathPrefix) && !strings.HasPrefix(path, frontend.ReplayPathPrefix) {
		return shared, unknownCDNPathResponse
	}
	// This project's players, which send attemptParameter, repeat a playlist's query by themselves.
	if shared.needsVariables = shared.prefix.HasSignedQuery && !shared.hasAttempt; shared.needsVariables && request.AcceptsEncoding("gzip") {
		shared.needsGzip, request.AcceptEncoding = true, ""
	}
	return shared, nil
}

// authorizeModerator is authorizeRequest for a channel that is taken down.
func (s *session) authorizeModerator(request *httpserver.Request, target frontend.Target, shared *sharedStream, entry CatalogEntry) (requestGrant, *httpserver.Response) {
	entry.IsTakenDown = false
	granted, refusal := s.authorizeRequest(request, target, shared, entry)
	switch {
	case refusal != nil:
	case !s.shard.edge.isCatalogRecent(request.LatestArrival):
		refusal = frontend.StaleCatalogResponse // The suspension may have been lifted, which another edge would know.
	case !target.IsReplay || shared != nil || !s.grant.isModerator:
		refusal = frontend.ChannelSuspendedResponse
	}
	return granted, refusal
}

// authorizeRequest returns the access of a playback request, or an error response. shared may be nil.
func (s *session) authorizeRequest(request *httpserver.Request, target frontend.Target, shared *sharedStream, entry CatalogEntry) (requestGrant, *httpserver.Response) {
	if entry.IsTakenDown {
		return s.authorizeModerator(request, target, shared, entry)
	}
	keys, now := s.shard.edge.tokenKeys, request.LatestArrival
	switch {
	case shared == nil:
		if _, refusal := s.authenticateCache(request, false); refusal != nil {
			return requestGrant{}, refusal
		}
		// A cache would keep the response for longer than the bound of a takedown.
		if s.shard.edge.channels.config.CDN.IsShield {
			return requestGrant{}, unknownCDNPathResponse
		}
	case isOtherChannel(shared.prefix.ChannelID, entry.ID) && s.shard.edge.isCatalogRecent(now):
		return requestGrant{}, endedStreamResponse
	case shared.prefix.AccessKey == "":
	case keys == nil:
		return requestGrant{}, frontend.NoPlaybackKeysResponse
	case shared.cdnName == "":
		return requestGrant{}, unknownSecretResponse
	case !keys.VerifyCDNAccessKey(shared.prefix.AccessKey, shared.cdnName, target.Channel, shared.prefix.ChannelID):
		return requestGrant{}, invalidAccessKeyResponse
	default:
		return requestGrant{channelID: shared.prefix.ChannelID, tokenExpiry: now.Add(time.Minute), isShared: true}, nil
	}
	if refusal := s.authorize(target.Token, target.Channel, entry, now); refusal != nil {
		if target.IsReplay || refusal == frontend.ViewerRevokedResponse || !s.shard.edge.wasPublic(target.Channel, entry) {
			if shared != nil && target.Resource == authorizationName && refusal.Status() == http.StatusForbidden {
				refusal = frontend.TokenRequiredResponse
			}
			return requestGrant{}, refusal
		}
		s.grant = grant{expiry: now}
	}
	if shared != nil {
		return requestGrant{channelID: shared.prefix.ChannelID, isShared: true}, nil
	}
	if s.grant.viewer != nil && s.grant.viewer.isRevoked(keys, entry, s.grant.channelID) {
		return requestGrant{}, s.shard.edge.confirmRefusal(frontend.ViewerRevokedResponse, now)
	}
	return requestGrant{channelID: s.grant.channelID, viewer: s.grant.viewer, tokenExpiry: s.grant.tokenExpiry, hasUnverifiableToken: keys == nil && target.Token != ""}, nil
}

// countChargedLists returns the channels that count against maxChannelsPerConnection.
func (s *session) countChargedLists() int {
	if s.viewer.IsCache() {
		return 0
	}
	return s.openedListCount
}

// admitCacheChannel reports whether a cache may request the named channel. A full edge keeps serving those that caches play.
func (s *shard) admitCacheChannel(name string, now time.Time) bool {
	if s.edge.admission.Status().CacheLoad <= 1 {
		return true
	}
	served := s.edge.channels.find(name)
	return served != nil && served.isPlayedByCache(now)
}

// recordSharedRequest counts the report of a request below cdn.PathPrefix. CMCD without a report is ignored: it belongs
// to whichever viewer happened to miss the cache.
func (s *session) recordSharedRequest(shared *sharedStream, served *channel, escapedCMCD string, now time.Time) {
	counters := s.shard.edge.metrics.cdns[shared.cdnName]
	counters.requests.Inc()
	if shared.channel, shared.arrivalPosition = served, served.snapshot.Load().getLastPosition(); !shared.hasReport {
		return
	}
	counters.viewingSeconds.Add(shared.report.ViewingTime.Seconds())
	served.cdnAudience.Add(shared.report, now.Sub(served.createdAt))
	if report := cmcd.Parse("", escapedCMCD); report.HasMeasurements {
		s.shard.edge.metrics.observePlayerReport(report)
		// All viewers have the cache's address, so stalls cannot be limited by their source. Their missed time counts.
		report.HasStalled = false
		served.playerReports.Add(report, now)
		counters.timedSeconds.Add(report.WatchedTime.Seconds())
		counters.onTimeSeconds.Add(report.OnTime.Seconds())
	}
}
