package router

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/delivery/cdn"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/delivery/token"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
)

func TestNamedViewerOfAPrivateChannelGetsNoCDN(t *testing.T) {
	keys, err := token.ParseKeys(strings.Repeat("k", token.MinKeySize))
	require.NoError(t, err)
	signing := secondCDN
	signing.Signer = cdn.HMACSigner{Key: []byte("key")}
	f := newPathwayFixture(t, newTestFleet(2), keys, signing)
	tokenText, err := keys.SignForHolder(token.Holder{ViewerID: "ann"}, "deals", 7, "", 0, time.Now().Add(time.Hour))
	require.NoError(t, err)
	for range 20 {
		uris, _ := f.join(tokenText, "")
		require.Len(t, uris, 2)
		for _, uri := range uris {
			require.Regexp(t, `^https://edge-00./t/`+tokenText, uri)
		}
	}
}

func TestPathwaysOfAPageServeOnlyTheSameViewerWithTheSameAccess(t *testing.T) {
	keys, err := token.ParseKeys(strings.Repeat("k", token.MinKeySize))
	require.NoError(t, err)
	isPublic := false
	keys.IsPublic = func(string) (bool, bool) { return isPublic, true }
	signing := secondCDN
	signing.Signer = cdn.HMACSigner{Key: []byte("key")}
	f := newPathwayFixture(t, newTestFleet(2), keys, signing)
	f.config.WatchPathPrefix = "/watch/"
	f.config.Endpoints = httpserver.Endpoints{"/watch/": func(*httpserver.Request, func(*httpserver.Response)) {}}
	guest, err := keys.Sign("deals", time.Now().Add(time.Hour))
	require.NoError(t, err)
	ann, err := keys.SignForHolder(token.Holder{ViewerID: "ann"}, "deals", 7, "", 0, time.Now().Add(time.Hour))
	require.NoError(t, err)
	for _, pageToken := range []string{guest, ann} {
		connection := &session{handler: &handler{router: f.Router}}
		isPublic = pageToken == ann
		require.True(t, connection.servePageWithPreconnect(nil,
			&httpserver.Request{Method: http.MethodGet, Path: "/watch/deals", Query: "token=" + pageToken, LatestArrival: time.Now()}))
		require.Equal(t, roleCDN, connection.assignment.edges[0].Role)
		isPublic = false
		response := connection.startPlaybackRequest(nil, &httpserver.Request{LatestArrival: time.Now()},
			frontend.Target{Token: ann, Channel: "deals", Resource: hls.MultivariantName})
		require.Equal(t, http.StatusOK, response.Status())
		require.NotContains(t, string(response.Body()[0]), signing.URL)
	}
}

func TestRouterWithAStaleCatalogGivesNoFinalRefusalAndNoUnsignedURL(t *testing.T) {
	keys, err := token.ParseKeys(strings.Repeat("k", token.MinKeySize))
	require.NoError(t, err)
	keys.IsPublic = func(channel string) (bool, bool) { return channel != "private", true }
	f := newPathwayFixture(t, newTestFleet(2), keys, firstCDN)
	f.config.IsSuspended = func(channel string) bool { return channel == "suspended" }
	f.config.GetCatalogConfirmationTime = func() time.Time { return time.Now().Add(-time.Minute) }
	for _, channel := range []string{"private", "suspended"} {
		_, err := f.authorize("", channel, time.Now())
		require.ErrorIs(t, err, token.ErrAccessUnknown, channel)
	}
	tokenText, err := keys.Sign("deals", time.Now().Add(time.Hour))
	require.NoError(t, err)
	uris, _ := f.join(tokenText, "")
	require.Contains(t, uris[0], token.FormatPathPrefix(tokenText))
}
