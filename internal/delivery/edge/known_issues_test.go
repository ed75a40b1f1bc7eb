package edge

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/delivery/cdn"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/delivery/token"
	"vaselka/internal/media"
	"vaselka/internal/transport/httpserver"
)

// The request is that of a CDN which forwards a private path without verifying its signature.
func TestKnownIssuePrivatePathOfACDNOutlastsItsToken(t *testing.T) {
	keys, err := token.ParseKeys(strings.Repeat("k", token.MinKeySize))
	require.NoError(t, err)
	findChannel := func(string) CatalogEntry { return CatalogEntry{Exists: true, ID: testChannelID, RequiresToken: true} }
	runShieldFixture(t, Config{TokenKeys: keys, FindChannel: findChannel}, func(f *fixture) {
		tokenText, err := keys.Sign("shoes", time.Now().Add(time.Minute))
		require.NoError(f, err)
		accessKey, err := keys.DeriveCDNAccessKey(tokenText, "first", "shoes", testChannelID)
		require.NoError(f, err)
		f.get("/t/" + tokenText + listedPartPath)
		f.advanceConfirmed(5 * time.Minute)
		f.session = f.openSession()
		require.Equal(f, http.StatusForbidden, f.getConfirmed("/t/"+tokenText+listedPartPath).response().Status(), "the token has expired")
		stream := f.getThroughCDN(cdn.Prefix{ChannelID: testChannelID, AccessKey: accessKey}.String() + listedPartPath)
		f.confirm()
		require.Equal(f, http.StatusOK, stream.response().Status(), "if the status is 403, make this test assert that")
	})
	t.Skip("expected failure of SECURITY-603: a request without a signature gets a private part, expected 403")
}

func TestKnownIssueEachQueryOfAPartIsCacheable(t *testing.T) {
	runShieldFixture(t, Config{}, func(f *fixture) {
		for nonce := range 3 {
			stream := f.getThroughCDN(sharedPrefix + mediaPath + "107.1.m4s?nonce=" + strconv.Itoa(nonce))
			require.Equal(f, http.StatusOK, stream.response().Status(), "if a query costs the edge no body, make this test assert that")
			require.Equal(f, formatParts("107.1"), stream.body())
			require.Equal(f, mediaLifetime, stream.getField("Cache-Control"))
		}
	})
	t.Skip("expected failure of SECURITY-606: each query gets the part's body, expected a redirect to one URL")
}

// The end is that of a writer of the fifth release, or of a host that has changed the format and has no part yet.
func TestKnownIssueIdleEdgeLacksTheFinalPlaylistOfAnEndWithoutInitSections(t *testing.T) {
	runWithCatalog(t, func(f *fixture, entry *CatalogEntry, _ string) {
		end, lastEntry := f.log.AppendEnd().Header, *entry
		end.InitSections = nil
		f.update(func(view *fanout.View) { *view = fanout.View{IsAbsent: true} })
		f.advance(finalPlaylistDuration)
		*entry = CatalogEntry{AbsentAt: time.Now()}
		f.edge.channels.config.ReadEndSince = func(context.Context, string, uint64, int64) (*media.Header, error) { return &end, nil }
		f.edge.ObserveDeletion(f.Context(), "shoes", lastEntry, 77)
		f.advance(4 * time.Second)
		f.session = f.openSession()
		stream := f.getConfirmed(playlistPath)
		f.advanceConfirmed(200 * time.Millisecond)
		require.Equal(f, http.StatusNotFound, stream.response().Status(), "if the edge has the final playlist, make this test assert that")
	})
	t.Skip("expected failure of STATE-607: the playlist has status 404, expected one with EXT-X-ENDLIST")
}

func TestKnownIssueFullEdgeWithoutASecretRefusesACache(t *testing.T) {
	runFixture(t, Config{MaxViewerCount: 1}, func(f *fixture) {
		f.update(func(view *fanout.View) { view.ChannelID = testChannelID })
		const target = sharedPrefix + mediaPath + "107.1.m4s"
		require.Equal(f, http.StatusOK, f.get(target).response().Status())
		f.session = f.openSession()
		require.Equal(f, frontend.ReasonOverloaded, f.get(target).getField("Vaselka-Reason"), "if the cache's second connection is served, make this test assert that")
	})
	t.Skip("expected failure of PROMISE-602: the cache's second connection is refused, expected the part")
}

func TestKnownIssueLongHoldExceedsTheDeadlineOfP3(t *testing.T) {
	runShieldFixture(t, Config{}, func(f *fixture) {
		stream := f.getThroughCDN(sharedPrefix + "/long-hold/live/shoes/480p.m3u8?_HLS_msn=107&_HLS_part=2")
		f.advanceConfirmed(time.Second)
		require.Nil(f, stream.source, "if the request is answered within 600 ms, make this test assert that")
		f.advanceConfirmed(2100 * time.Millisecond)
		require.Equal(f, http.StatusServiceUnavailable, stream.response().Status())
	})
	t.Skip("expected failure of PROMISE-602: a blocking request has no answer after 1 s, expected one within 600 ms")
}

func TestKnownIssuePlaylistForChromiumsOwnClientLacksCues(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.publishParts(1)
		last := *f.log.Records[len(f.log.Records)-1]
		last.Cues = []media.Cue{{ID: "deal", StartDate: last.CaptureDate}}
		f.setWindow(f.log.Records[:len(f.log.Records)-1], []*media.Record{&last})
		require.Contains(f, f.getConfirmed(playlistPath).body(), `#EXT-X-DATERANGE:ID="deal`)
		stream := f.get(playlistPath, func(request *httpserver.Request) {
			request.AcceptEncoding, request.UserAgent = "identity;q=1, *;q=0", "Mozilla/5.0 Chrome/140.0.0.0"
		})
		f.confirm()
		require.Equal(f, http.StatusOK, stream.response().Status())
		require.NotContains(f, stream.body(), "#EXT-X-DATERANGE", "if the playlist has the cue, make this test assert that")
	})
	t.Skip("expected failure of STATE-606: the playlist lacks a running cue")
}
