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

// revokeByChannelID revokes a viewer of the channel with the ID 1, as a catalog does whose entry for the name is *entry.
func (f *fixture) revokeByChannelID(entry *CatalogEntry, revokedID string) {
	entry.RevocationID++
	f.edge.tokenKeys.IsViewerRevoked = func(_ string, channelID uint64, viewerID string) bool {
		return viewerID == revokedID && (channelID == 1 || channelID == 0 && entry.Exists)
	}
}

func TestQueuedMediaFollowsEveryChangeOfAccess(t *testing.T) {
	for name, change := range map[string]func(*fixture, *CatalogEntry){
		"takedown":              func(_ *fixture, entry *CatalogEntry) { entry.IsTakenDown = true },
		"takedown in a barrier": func(f *fixture, _ *CatalogEntry) { f.update(func(view *fanout.View) { view.IsTakenDown = true }) },
		"revocation":            func(f *fixture, entry *CatalogEntry) { f.revokeByChannelID(entry, "ann") },
		"privacy":               func(_ *fixture, entry *CatalogEntry) { entry.IsPublic = false },
		"deletion":              func(_ *fixture, entry *CatalogEntry) { *entry = CatalogEntry{AbsentAt: time.Now()} },
		"public successor": func(f *fixture, entry *CatalogEntry) {
			entry.ID = 2
			f.update(func(view *fanout.View) { view.ChannelID = 2 })
		},
	} {
		for _, resource := range []string{"107.1.m4s", "106.m4s", "107.m4s"} {
			runWithCatalog(t, func(f *fixture, entry *CatalogEntry, _ string) {
				prefix := ""
				if name == "revocation" {
					prefix = f.signForHolder(token.Holder{ViewerID: "ann"})
				}
				stream := f.get(prefix + mediaPath + resource)
				require.Equal(f, http.StatusOK, stream.response().Status())
				require.Nil(f, stream.guard.CheckAccess())
				change(f, entry)
				f.advanceConfirmed(deletionGracePeriod)
				require.NotNil(f, stream.guard.CheckAccess(), "%s of %s", name, resource)
			})
		}
	}
}

func TestQueuedMediaOutlastsItsTokenAndKeepsItsLease(t *testing.T) {
	runWithCatalog(t, func(f *fixture, entry *CatalogEntry, _ string) {
		entry.IsPublic = false
		ann := f.signForHolder(token.Holder{ViewerID: "ann"})
		var streams []*fakeStream
		for range maxViewerConnectionCount {
			f.session = f.openSession()
			streams = append(streams, f.get(ann+listedPartPath))
		}
		for range 70 {
			f.advanceConfirmed(time.Second)
			for _, stream := range streams {
				require.Nil(f, stream.guard.CheckAccess())
			}
		}
		f.session = f.openSession()
		f.requireResponse(f.get(f.signForHolder(token.Holder{ViewerID: "ann"})+listedPartPath), viewerBudgetResponse)
	})
}

func TestRevocationOutlastsItsChannel(t *testing.T) {
	for _, channelID := range []uint64{0, 1} {
		runWithCatalog(t, func(f *fixture, entry *CatalogEntry, other string) {
			entry.IsPublic = false
			signed, err := f.edge.tokenKeys.SignForHolder(token.Holder{ViewerID: "ann"}, "shoes", channelID, "", 0, time.Now().Add(time.Minute))
			require.NoError(f, err)
			ann := token.FormatPathPrefix(signed)
			f.revokeByChannelID(entry, "ann")
			f.deleteChannel(entry)
			f.update(func(view *fanout.View) { *view = fanout.View{Window: f.log.Records, ChannelID: 1, IsDeleted: true} })
			f.requireBody(f.get(other+listedPartPath), http.StatusOK, formatParts("107.1"))
			f.requireResponse(f.get(ann+listedPartPath), frontend.ViewerRevokedResponse)

			f.update(func(view *fanout.View) { *view = fanout.View{IsAbsent: true} })
			f.advance(deletionGracePeriod)
			f.requireFinalPlaylist(f.getConfirmed(other + playlistPath))
			f.requireResponse(f.getConfirmed(ann+playlistPath), frontend.ViewerRevokedResponse)
		})
	}
}
