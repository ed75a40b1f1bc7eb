package edge

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/delivery/fanout"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/delivery/token"
)

func (f *fixture) signForHolder(holder token.Holder) (prefix string) {
	signed, err := f.edge.tokenKeys.SignForHolder(holder, "shoes", 1, "", 0, time.Now().Add(time.Minute))
	require.NoError(f, err)
	return token.FormatPathPrefix(signed)
}

func TestTakedownFromEitherSourceEndsHeldRequests(t *testing.T) {
	for _, isInCatalog := range []bool{true, false} {
		runWithCatalog(t, func(f *fixture, entry *CatalogEntry, prefix string) {
			moderator := f.signForHolder(token.Holder{Scope: token.ScopeModerator})
			setTakenDown := func(isTakenDown bool) {
				entry.IsTakenDown = isTakenDown && isInCatalog
				f.update(func(view *fanout.View) { view.IsTakenDown = isTakenDown && !isInCatalog })
			}
			part, segment := f.get(prefix+mediaPath+"107.2.m4s"), f.get(mediaPath+"107.m4s")
			setTakenDown(true)
			f.requireResponse(part, frontend.ChannelSuspendedResponse)
			require.True(f, segment.isAborted)
			for _, path := range []string{listedPartPath, prefix + playlistPath, moderator + listedPartPath} {
				f.requireResponse(f.get(path), frontend.ChannelSuspendedResponse)
			}
			setTakenDown(false)
			f.requireBody(f.get(listedPartPath), http.StatusOK, formatParts("107.1"))
		})
	}
}

func TestRevokedViewerLosesAVerifiedTokenAndHeldRequests(t *testing.T) {
	runWithCatalog(t, func(f *fixture, entry *CatalogEntry, _ string) {
		revokedID, lookupCount := "", 0
		f.edge.tokenKeys.IsViewerRevoked = func(_ string, _ uint64, viewerID string) bool { lookupCount++; return viewerID == revokedID }
		ann, bob := f.signForHolder(token.Holder{ViewerID: "ann"}), f.signForHolder(token.Holder{ViewerID: "bob"})
		other, held := f.get(bob+mediaPath+"107.2.m4s"), f.get(ann+mediaPath+"107.2.m4s")
		revokedID, entry.RevocationID = "ann", 7
		f.requireResponse(f.get(ann+listedPartPath), frontend.ViewerRevokedResponse)
		f.publishParts(1)
		f.requireResponse(held, frontend.ViewerRevokedResponse)
		f.requireBody(other, http.StatusOK, formatParts("107.2"))

		f.requireBody(f.get(bob+listedPartPath), http.StatusOK, formatParts("107.1"))
		lookupCount = 0
		f.requireBody(f.get(bob+listedPartPath), http.StatusOK, formatParts("107.1"))
		require.Zero(f, lookupCount, "a viewer is looked up once per revocation")
	})
}

func TestStaleCatalogServesNamedViewersOnlyWhileTheWriterHasNoOtherRevocation(t *testing.T) {
	runWithCatalog(t, func(f *fixture, entry *CatalogEntry, anonymous string) {
		entry.IsPublic = false
		f.edge.channels.config.GetCatalogConfirmationTime = func() time.Time { return time.Now().Add(-time.Minute) }
		ann, bob := f.signForHolder(token.Holder{ViewerID: "ann"}), f.signForHolder(token.Holder{ViewerID: "bob"})
		const authorizationPath = "/live/shoes/" + authorizationName
		f.confirm()
		f.requireBody(f.get(ann+listedPartPath), http.StatusOK, formatParts("107.1"))
		require.Equal(f, f.get(bob+authorizationPath).response(), f.get(ann+authorizationPath).response())

		f.update(func(view *fanout.View) { view.RevocationID = 7 })
		f.requireResponse(f.get(ann+listedPartPath), unconfirmedResponse)
		require.NotEqual(f, f.get(bob+authorizationPath).response(), f.get(ann+authorizationPath).response(), "a cache shares no object")
		f.requireBody(f.get(anonymous+listedPartPath), http.StatusOK, formatParts("107.1"))
	})
}

func TestConnectionsOfANamedViewerShareABudget(t *testing.T) {
	runWithCatalog(t, func(f *fixture, _ *CatalogEntry, _ string) {
		ann, bob := f.signForHolder(token.Holder{ViewerID: "ann"}), f.signForHolder(token.Holder{ViewerID: "bob"})
		requestOnNewConnection := func(prefix string) int {
			f.session = f.openSession()
			return f.get(prefix + listedPartPath).response().Status()
		}
		for range maxViewerConnectionCount {
			require.Equal(f, http.StatusOK, requestOnNewConnection(ann))
		}
		last := f.session
		require.Equal(f, http.StatusTooManyRequests, requestOnNewConnection(ann))
		require.Equal(f, http.StatusOK, requestOnNewConnection(bob))
		last.Close()
		require.Equal(f, http.StatusOK, requestOnNewConnection(ann))
		require.Equal(f, http.StatusTooManyRequests, requestOnNewConnection(ann))
		f.advanceConfirmed(leaseDuration + time.Second)
		require.Equal(f, http.StatusOK, requestOnNewConnection(ann), "idle connections do not count")
	})
}
