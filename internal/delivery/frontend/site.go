package frontend

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"vaselka/internal/delivery/cdn"
	"vaselka/internal/transport/httpserver"
	"vaselka/internal/transport/proxy"
)

// Site says how a server is embedded in an operator's own site. The zero value changes nothing.
type Site struct {
	// TrustedProxies, unless it is empty, has the only peers whose X-Forwarded-Proto counts. X-Forwarded-For always needs that.
	TrustedProxies proxy.Networks
	// PathPrefix is removed from the paths that have it. It starts with a slash, and does not end with one.
	PathPrefix string
	// CORSOrigins, unless it is empty, has the only origins whose pages may read responses. They may send credentials.
	CORSOrigins []string
}

// A page that sends credentials gets no wildcard.
const (
	credentialedRequestFields  = "CMCD-Object, CMCD-Request, CMCD-Session, CMCD-Status, Range, Authorization"
	credentialedResponseFields = "Server-Timing, CMSD-Dynamic, Retry-After, Content-Range, " + ReasonHeader
	// maxCORSHeadCount bounds a worker's cache, which the heads of per-request errors would fill.
	maxCORSHeadCount = 4096
)

// CutPathPrefix returns path without the site's prefix, if it has that.
func (s *Site) CutPathPrefix(path string) string {
	if remainder, hasPrefix := strings.CutPrefix(path, s.PathPrefix); hasPrefix && strings.HasPrefix(remainder, "/") {
		return remainder
	}
	return path
}

// WrapHandler returns a handler that applies the site's rules around inner.
func (s Site) WrapHandler(inner httpserver.Handler) httpserver.Handler {
	if len(s.TrustedProxies) == 0 && s.PathPrefix == "" && len(s.CORSOrigins) == 0 {
		return inner
	}
	return &siteHandler{Handler: inner, Site: s, heads: map[corsHeadKey]*httpserver.Head{}}
}

type siteHandler struct {
	httpserver.Handler
	Site
	heads map[corsHeadKey]*httpserver.Head
}

type corsHeadKey struct {
	head *httpserver.Head
	// originIndex is -1 for an origin that is not listed.
	originIndex int
}

type siteSession struct {
	httpserver.Session
	handler    *siteHandler
	connection *siteConnection
}

// siteConnection has the address of the client of its newest request.
type siteConnection struct {
	httpserver.Connection
	peer, client netip.Addr
}

func (c *siteConnection) ReadPeerAddress() netip.Addr { return c.client }

// OpenSession implements httpserver.Handler.
func (h *siteHandler) OpenSession(connection httpserver.Connection) httpserver.Session {
	peer := connection.ReadPeerAddress()
	wrapped := &siteConnection{connection, peer, peer}
	return &siteSession{h.Handler.OpenSession(wrapped), h, wrapped}
}

// ServeRequest implements httpserver.Session.
func (s *siteSession) ServeRequest(stream httpserver.Stream, request *httpserver.Request) {
	site, connection := &s.handler.Site, s.connection
	if len(site.TrustedProxies) > 0 {
		request.IsForwardedTLS = request.IsForwardedTLS && site.TrustedProxies.Contains(connection.peer)
		connection.client = site.TrustedProxies.FindClient(connection.peer, request.ForwardedFor)
	}
	// A CDN's responses are shared by all origins, and most CDNs ignore Vary.
	if request.Path = site.CutPathPrefix(request.Path); len(site.CORSOrigins) > 0 && !strings.HasPrefix(request.Path, cdn.PathPrefix) {
		stream = &corsStream{Stream: stream, handler: s.handler, originIndex: slices.Index(site.CORSOrigins, request.Origin)}
	}
	s.Session.ServeRequest(stream, request)
}

// corsStream replaces the wildcards in a response's CORS fields.
type corsStream struct {
	httpserver.Stream
	handler     *siteHandler
	originIndex int
}

// Respond implements httpserver.Stream.
func (s *corsStream) Respond(source httpserver.ResponseSource, priority httpserver.Priority) {
	s.Stream.Respond(httpserver.ConvertSource(source, s), priority)
}

// SetGuard implements httpserver.Stream.
func (s *corsStream) SetGuard(guard httpserver.Guard) {
	s.Stream.SetGuard(httpserver.ConvertGuard(guard, s))
}

// Begin implements httpserver.Stream.
func (s *corsStream) Begin(response *httpserver.Response) {
	s.Stream.Begin(s.ConvertResponse(response))
}

// ConvertResponse implements httpserver.ResponseConverter.
func (s *corsStream) ConvertResponse(response *httpserver.Response) *httpserver.Response {
	key, heads := corsHeadKey{response.Head, s.originIndex}, s.handler.heads
	if heads[key] == nil {
		if len(heads) == maxCORSHeadCount {
			clear(heads)
		}
		heads[key] = s.buildHead(response.Head)
	}
	return response.WithHead(heads[key])
}

func (s *corsStream) buildHead(head *httpserver.Head) *httpserver.Head {
	if !slices.Contains(head.Fields(), AllowOriginField) {
		return head
	}
	fields := slices.DeleteFunc(slices.Clone(head.Fields()), func(field httpserver.Field) bool {
		return strings.HasPrefix(field.Name, "Access-Control-") && field.Name != "Access-Control-Max-Age"
	})
	addField := func(name, value string) { fields = append(fields, httpserver.Field{Name: name, Value: value}) }
	if addField("Vary", "Origin"); s.originIndex >= 0 {
		addField("Access-Control-Allow-Origin", s.handler.CORSOrigins[s.originIndex])
		addField("Access-Control-Allow-Credentials", "true")
		if addField("Access-Control-Expose-Headers", credentialedResponseFields); head.Status() == http.StatusNoContent {
			addField("Access-Control-Allow-Headers", credentialedRequestFields)
		}
	}
	return httpserver.NewHead(head.Status(), fields)
}

// FindForwardedClient returns the client of a request from an authenticated proxy, which need not be in Site.TrustedProxies.
func FindForwardedClient(connection httpserver.Connection, request *httpserver.Request) netip.Addr {
	if site, isSite := connection.(*siteConnection); isSite && site.client != site.peer {
		return site.client
	}
	// Only the last entry is the proxy's own.
	lastEntry := request.ForwardedFor[strings.LastIndexByte(request.ForwardedFor, ',')+1:]
	if client, err := netip.ParseAddr(strings.TrimSpace(lastEntry)); err == nil {
		return client
	}
	return connection.ReadPeerAddress()
}
