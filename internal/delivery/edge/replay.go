package edge

import (
	"path"
	"slices"
	"time"

	"vaselka/internal/delivery/frontend"
	"vaselka/internal/transport/clientshare"
	"vaselka/internal/transport/httpserver"
)

// startReplayRequest takes a request that authorizeRequest has accepted. It returns an immediate response, or nil once the replay worker has the stream.
func (s *session) startReplayRequest(stream httpserver.Stream, request *httpserver.Request, target frontend.Target, shared *sharedStream,
	entry CatalogEntry,
) *httpserver.Response {
	if s.shard.replay == nil {
		return frontend.NoArchiveResponse
	}
	if (shared != nil || request.CDNSecret != "") && path.Base(target.Resource) == frontend.ClipName {
		return cachedClipResponse
	}
	if shared != nil {
		shared.isMedia, shared.isReusable = slices.Contains([]string{".m4s", ".mp4", ".jpg", ".vtt"}, path.Ext(target.Resource)), true
	}
	parsed, copied := frontend.NewReplayRequest(request, target, entry.ID), *request
	parsed.Client = s.identifyClient(request)
	// A recording has no writer whose barriers state the channel's privacy, so only a recent catalog allows it.
	// A download outlasts its token's expiry, but no change of access.
	parsed.CheckAccess = func() *httpserver.Response {
		if !s.shard.edge.isCatalogRecent(time.Now()) {
			return frontend.StaleCatalogResponse
		}
		current := s.shard.edge.findChannel(target.Channel)
		switch {
		case !current.Exists && !current.AbsentAt.IsZero():
			return frontend.NoSuchChannelResponse
		case current.ID == 0 || current.ID != entry.ID:
			return frontend.StaleCatalogResponse
		}
		granted, refusal := s.authorizeRequest(&copied, target, shared, current)
		if refusal != nil {
			return refusal
		}
		return granted.viewer.renewLease(time.Now())
	}
	if refusal := parsed.CheckAccess(); refusal != nil {
		return refusal
	}
	return s.shard.replay.ServeRequest(stream, parsed)
}

// identifyClient returns the client whose share request uses. A verifying cache names its viewer, whose clip it pipes.
func (s *session) identifyClient(request *httpserver.Request) clientshare.Client {
	address := s.connection.ReadPeerAddress()
	if _, isVerifier := s.shard.edge.channels.config.CDN.Secrets.FindName(request.VerifierSecret); isVerifier {
		address = frontend.FindForwardedClient(s.connection, request)
	}
	return clientshare.Client{Source: clientshare.IdentifySource(address), Connection: s}
}

// readWorkerLink returns the link with one worker's share of its rate.
func (e *Edge) readWorkerLink() httpserver.Link {
	link := e.admission.Status().Link
	link.PacingBitrate /= float64(len(e.shards))
	return link
}
