package edge

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/delivery/fanout"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/delivery/token"
	"vaselka/internal/transport/httpserver"
)

const listedPartPath = mediaPath + "107.1.m4s"

// runWithCatalog starts with a public channel whose ID is 1. prefix holds a token for it that expires after a minute.
func runWithCatalog(t *testing.T, test func(f *fixture, entry *CatalogEntry, prefix string)) {
	keys, err := token.ParseKeys(strings.Repeat("k", token.MinKeySize))
	require.NoError(t, err)
	entry := CatalogEntry{Exists: true, IsPublic: true, ID: 1}
	keys.IsPublic = func(string) (bool, bool) { return entry.IsPublic, true }
	keys.FindChannelID = func(string, string, int64) (uint64, bool) { return entry.ID, true }
	runFixture(t, Config{TokenKeys: keys, FindChannel: func(string) CatalogEntry { return entry }}, func(f *fixture) {
		signed, err := keys.SignForChannelID("shoes", 1, "", 0, time.Now().Add(time.Minute))
		require.NoError(f, err)
		f.update(func(view *fanout.View) { view.ChannelID = 1 })
		f.requireBody(f.get(listedPartPath), http.StatusOK, formatParts("107.1"))
		test(f, &entry, token.FormatPathPrefix(signed))
	})
}

func TestWindowIsNotServedForASuccessorOfItsChannel(t *testing.T) {
	runWithCatalog(t, func(f *fixture, entry *CatalogEntry, _ string) {
		entry.ID = 2
		part, playlist := f.get(listedPartPath), f.get(playlistPath+"?_HLS_msn=100")
		f.advance(mediaHold)
		require.Equal(f, http.StatusServiceUnavailable, part.response().Status())
		require.Equal(f, http.StatusServiceUnavailable, playlist.response().Status())
	})
}

func TestDeletionInTheCatalogNeedsNoBarrier(t *testing.T) {
	runWithCatalog(t, func(f *fixture, entry *CatalogEntry, prefix string) {
		*entry = CatalogEntry{AbsentAt: time.Now()}
		f.requireBody(f.get(listedPartPath), http.StatusOK, formatParts("107.1"))
		f.advance(deletionGracePeriod)
		stream := f.get(prefix + listedPartPath)
		f.confirm()
		entry.AbsentAt = time.Now()
		f.confirm()
		f.requireResponse(stream, absentChannelResponse)

		*entry = CatalogEntry{}
		f.requireHeld(f.get(prefix + listedPartPath))
		f.update(func(view *fanout.View) { view.ChannelID = 2 }) // An edge without etcd serves a channel that it does not know.
		signed, err := f.edge.tokenKeys.SignForChannelID("shoes", 2, "", 0, time.Now().Add(time.Minute))
		require.NoError(f, err)
		f.requireBody(f.get(token.FormatPathPrefix(signed)+listedPartPath), http.StatusOK, formatParts("107.1"))
		f.requireResponse(f.get(prefix+listedPartPath), unconfirmedResponse)
	})
}

func TestTokenDoesNotPlayASuccessorThatIsBeingDeleted(t *testing.T) {
	runWithCatalog(t, func(f *fixture, entry *CatalogEntry, prefix string) {
		*entry = CatalogEntry{Exists: true, ID: 2}
		f.update(func(view *fanout.View) { view.ChannelID = 2 })
		*entry = CatalogEntry{AbsentAt: time.Now()}
		f.requireResponse(f.get(prefix+listedPartPath), unconfirmedResponse)
		f.requireResponse(f.get(prefix+playlistPath+"?_HLS_msn=100"), unconfirmedResponse)
	})
}

func TestTokenDoesNotPlayASuccessorOfItsChannel(t *testing.T) {
	runWithCatalog(t, func(f *fixture, entry *CatalogEntry, prefix string) {
		held := f.get(prefix + mediaPath + "107.2.m4s")
		*entry = CatalogEntry{Exists: true, ID: 2}
		f.update(func(view *fanout.View) { view.ChannelID = 2 })
		f.publishParts(1)
		f.requireResponse(held, unconfirmedResponse)
		require.Equal(f, http.StatusForbidden, f.get(prefix+listedPartPath).response().Status())
	})
}

func TestHeldRequestsLoseAccessToAPrivateChannel(t *testing.T) {
	runWithCatalog(t, func(f *fixture, entry *CatalogEntry, prefix string) {
		withToken, part, segment := f.get(prefix+mediaPath+"107.2.m4s"), f.get(mediaPath+"107.2.m4s"), f.get(mediaPath+"107.m4s")
		entry.IsPublic = false
		require.Equal(f, http.StatusForbidden, f.get("/live/shoes/authorize").response().Status())
		f.publishParts(1)
		f.requireBody(withToken, http.StatusOK, formatParts("107.2"))
		f.requireResponse(part, revokedResponse)
		require.True(f, segment.isAborted)
		require.Equal(f, formatParts("107.0", "107.1"), segment.body())

		time.Sleep(59 * time.Second)
		expiring := f.get(prefix + mediaPath + "107.3.m4s")
		time.Sleep(2 * time.Second)
		f.publishParts(1)
		f.requireResponse(expiring, revokedResponse)
	})
}

func TestPublicAuthorizationAlwaysHasALifetime(t *testing.T) {
	runWithCatalog(t, func(f *fixture, _ *CatalogEntry, _ string) {
		f.advance(500 * time.Millisecond)
		require.Equal(f, buildAuthorization("1"), f.get("/live/shoes/authorize").response())
	})
}

func buildAuthorization(cacheKey string) *httpserver.Response {
	return httpserver.NewResponse(http.StatusNoContent, []httpserver.Field{
		frontend.AllowOriginField, {Name: "Cache-Control", Value: "max-age=1"}, {Name: "Vaselka-Cache-Key", Value: cacheKey},
	})
}

func TestCacheKeyIsStableOnlyWhileTheChannelIsKnownToExist(t *testing.T) {
	runWithCatalog(t, func(f *fixture, entry *CatalogEntry, prefix string) {
		confirmedAt := time.Now()
		f.edge.channels.config.GetCatalogConfirmationTime = func() time.Time { return confirmedAt }
		authorize := func() *httpserver.Response {
			return f.get(prefix+"/live/shoes/authorize", sendVerifierSecret(firstSecret)).response()
		}
		require.Equal(f, buildAuthorization("1"), authorize())
		time.Sleep(2010 * time.Millisecond)
		require.Equal(f, buildAuthorization(fmt.Sprint("1-", time.Now().Unix())), authorize())
		*entry, confirmedAt = CatalogEntry{AbsentAt: time.Now()}, time.Now()
		require.Equal(f, buildAuthorization(fmt.Sprint("0-", time.Now().Unix())), authorize())
	})
}

func TestMediaNeedsARecentAnswerFromTheWriterOrFromEtcd(t *testing.T) {
	runWithCatalog(t, func(f *fixture, _ *CatalogEntry, _ string) {
		confirmedAt := time.Now()
		f.edge.channels.config.GetCatalogConfirmationTime = func() time.Time { return confirmedAt }
		f.advance(1900 * time.Millisecond)
		f.requireBody(f.get(listedPartPath), http.StatusOK, formatParts("107.1"))
		f.advance(110 * time.Millisecond)
		refused := f.get(listedPartPath)
		f.advance(mediaHold)
		f.requireResponse(refused, unconfirmedResponse)

		confirmedAt = time.Now()
		f.requireBody(f.get(listedPartPath), http.StatusOK, formatParts("107.1"))
		f.advance(2010 * time.Millisecond)
		held := f.get(listedPartPath)
		f.requireHeld(held)
		f.confirm()
		f.requireBody(held, http.StatusOK, formatParts("107.1"))
	})
}

func TestUnsentPlaylistLosesAccess(t *testing.T) {
	runWithCatalog(t, func(f *fixture, entry *CatalogEntry, prefix string) {
		const path = playlistPath + "?_HLS_msn=100"
		withoutToken, withToken := f.get(path), f.get(prefix+path)
		entry.IsPublic = false
		f.requireResponse(withoutToken, revokedResponse)
		f.requirePlaylist(withToken, "107.1")
		entry.ID = 2
		f.requireResponse(withToken, unconfirmedResponse)
		entry.ID = 1
		time.Sleep(time.Minute)
		f.confirm()
		f.requireResponse(withToken, revokedResponse)
	})
}

// privatePaths has one resource of each kind.
var privatePaths = []string{
	"/live/shoes/index.m3u8", playlistPath, playlistPath + "?_HLS_msn=100", listedPartPath, mediaPath + "106.m4s", mediaPath + "init-0000000000000001.mp4",
}

func TestEdgeWithoutKeysRefusesAPrivateChannel(t *testing.T) {
	for source, entry := range map[string]CatalogEntry{
		"catalog": {Exists: true, ID: 1, RequiresToken: true}, "barrier": {Exists: true, ID: 1, IsPublic: true}, "barrier alone": {},
	} {
		t.Run(source, func(t *testing.T) {
			runFixture(t, Config{FindChannel: func(string) CatalogEntry { return entry }}, func(f *fixture) {
				f.update(func(view *fanout.View) { view.ChannelID, view.RequiresToken = 1, !entry.RequiresToken })
				for _, path := range privatePaths {
					require.Equal(f, http.StatusForbidden, f.get(path).response().Status(), path)
					f.requireResponse(f.get("/t/any"+path), frontend.NoPlaybackKeysResponse)
				}
				if entry.RequiresToken {
					f.requireResponse(f.get("/t/any/live/shoes/authorize"), frontend.NoPlaybackKeysResponse)
				}
			})
		})
	}
}

func TestBarrierMakesAChannelPrivateAtAnEdgeWithAStaleCatalog(t *testing.T) {
	runWithCatalog(t, func(f *fixture, _ *CatalogEntry, prefix string) {
		held, streaming, unsent := f.get(mediaPath+"107.2.m4s"), f.get(mediaPath+"107.m4s"), f.get(playlistPath+"?_HLS_msn=100")
		f.update(func(view *fanout.View) { view.RequiresToken = true })
		f.requireResponse(held, revokedResponse)
		f.requireResponse(unsent, revokedResponse)
		require.True(f, streaming.isAborted)
		for _, path := range privatePaths {
			f.requireResponse(f.get(path), revokedResponse)
		}
		f.requireBody(f.get(prefix+listedPartPath), http.StatusOK, formatParts("107.1"))
	})
}

func TestBarrierOfADeletedChannelDoesNotReplaceTheCatalog(t *testing.T) {
	runWithCatalog(t, func(f *fixture, _ *CatalogEntry, _ string) {
		f.update(func(view *fanout.View) { view.IsDeleted = true })
		f.requireBody(f.get(listedPartPath), http.StatusOK, formatParts("107.1"))
		f.edge.channels.config.GetCatalogConfirmationTime = func() time.Time { return time.Now().Add(-time.Minute) }
		f.requireHeld(f.get(listedPartPath))
	})
}

func TestCacheKeyOfAStaleCatalogSeparatesViewersWithoutATokenFromTheOthers(t *testing.T) {
	runWithCatalog(t, func(f *fixture, _ *CatalogEntry, _ string) {
		f.edge.channels.config.GetCatalogConfirmationTime = func() time.Time { return time.Now().Add(-time.Minute) }
		for _, prefix := range []string{"", "/t/invalid"} {
			require.Equal(f, buildAuthorization(fmt.Sprint("1-", time.Now().Unix(), "-public")), f.get(prefix+"/live/shoes/authorize").response())
		}
	})
}

func TestWritersPrivacyAppliesAtAnEdgeWithKeys(t *testing.T) {
	runWithCatalog(t, func(f *fixture, _ *CatalogEntry, prefix string) {
		f.update(func(view *fanout.View) { view.IsPrivate = true })
		f.requireResponse(f.get(listedPartPath), revokedResponse)
		f.requireBody(f.get(prefix+listedPartPath), http.StatusOK, formatParts("107.1"))
	})
	runFixture(t, Config{}, func(f *fixture) {
		f.update(func(view *fanout.View) { view.IsPrivate = true })
		f.requireBody(f.get(listedPartPath), http.StatusOK, formatParts("107.1"))
	})
}

func TestRestrictionThatMayHaveBeenLiftedIsNoFinalRefusal(t *testing.T) {
	runWithCatalog(t, func(f *fixture, entry *CatalogEntry, _ string) {
		f.update(func(view *fanout.View) { view.RequiresToken, view.WriterLacksEtcd = true, true })
		f.requireResponse(f.get(listedPartPath), unconfirmedResponse)

		ann := f.signForHolder(token.Holder{ViewerID: "ann"})
		entry.IsPublic = false
		f.revokeByChannelID(entry, "ann")
		f.edge.channels.config.GetCatalogConfirmationTime = func() time.Time { return time.Now().Add(-time.Minute) }
		for _, prefix := range []string{"", ann} {
			f.requireResponse(f.get(prefix+listedPartPath), frontend.StaleCatalogResponse)
		}
		require.Equal(f, http.StatusForbidden, f.get(ann+"x"+listedPartPath).response().Status(), "a page must still renew an invalid token")
	})
}

func TestTokenThatPrecedesTheCatalogDoesNotPlayAReusedName(t *testing.T) {
	runWithCatalog(t, func(f *fixture, entry *CatalogEntry, _ string) {
		signed, err := f.edge.tokenKeys.Sign("shoes", time.Now().Add(time.Minute))
		require.NoError(f, err)
		*entry = CatalogEntry{AbsentAt: time.Now()}
		held := f.get(token.FormatPathPrefix(signed) + mediaPath + "107.2.m4s")
		*entry = CatalogEntry{Exists: true, ID: 2, IsNameReused: true}
		f.update(func(view *fanout.View) { view.ChannelID = 2 })
		f.publishParts(1)
		f.requireResponse(held, unconfirmedResponse)
	})
}

func TestRestrictionOfOnlyAStaleBarrierIsNoFinalRefusal(t *testing.T) {
	for name, restrict := range map[string]func(*fanout.View){
		"takedown": func(view *fanout.View) { view.IsTakenDown = true },
		"privacy":  func(view *fanout.View) { view.RequiresToken = true },
	} {
		runWithCatalog(t, func(f *fixture, _ *CatalogEntry, _ string) {
			f.update(restrict)
			require.Equal(f, http.StatusForbidden, f.getConfirmed(listedPartPath).response().Status(), name)
			f.advance(token.RevocationBound + httpserver.TickInterval)
			f.requireResponse(f.get(listedPartPath), unconfirmedResponse)
			f.update(func(view *fanout.View) { view.WriterLacksEtcd = true })
			f.confirm()
			f.requireResponse(f.get(listedPartPath), unconfirmedResponse)
		})
	}
}
