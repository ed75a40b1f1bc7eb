package router

import (
	"net/http"
	"time"

	"vaselka/internal/delivery/frontend"
	"vaselka/internal/transport/httpserver"
)

// accessCheckName is the resource with which a page that requests no playlists learns of a takedown.
const accessCheckName = "authorize"

var accessConfirmedResponse = httpserver.NewResponse(http.StatusNoContent, []httpserver.Field{frontend.AllowOriginField, frontend.NoStoreField})

// confirmAccess answers an authorized request for accessCheckName. It returns nil once a lookup has taken over the stream.
func (s *session) confirmAccess(stream httpserver.Stream, target frontend.Target) *httpserver.Response {
	switch {
	case !s.router.isCatalogRecent(time.Now()):
		return frontend.StaleCatalogResponse
	case s.router.config.CachedChannelID(target.Channel) == 0:
		return s.startLookup(stream, playlistRequest{Target: target})
	}
	return accessConfirmedResponse
}
