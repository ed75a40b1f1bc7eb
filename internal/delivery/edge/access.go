package edge

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"vaselka/internal/delivery/frontend"
	"vaselka/internal/transport/httpserver"
)

// The catalog and the window reach an edge on separate paths, and either may be stale. A window is served only for the
// channel that the catalog has under its name, and only while the request's grant holds.

const (
	// deletionBound is the promised time after which no edge serves a deleted channel.
	deletionBound = 2 * time.Second
	// deletionGracePeriod lets the viewers of a deleted channel see its end.
	deletionGracePeriod = 1500 * time.Millisecond
)

var revokedResponse = frontend.NewError(http.StatusForbidden, "the channel needs a playback token, which is missing or has expired")

// CatalogEntry is what an edge knows of a channel name, apart from its media. The zero value means that it knows nothing.
type CatalogEntry struct {
	Exists, IsPublic bool
	// ID is 0 if it is not known.
	ID uint64
	// AbsentAt is a recent time at which no channel had the name, or zero.
	AbsentAt time.Time
}

// channelAccess is a wait list's view of the catalog.
type channelAccess struct {
	// CatalogEntry lags a deletion by deletionGracePeriod.
	CatalogEntry
	listedAt time.Time
	// deletedID stays refused if the catalog becomes stale after the deletion.
	deletedID uint64
}

func (a *channelAccess) update(entry CatalogEntry, now time.Time) {
	if entry.Exists {
		a.CatalogEntry, a.listedAt, a.deletedID = entry, now, 0
	} else if now.Sub(a.listedAt) >= deletionGracePeriod {
		if a.Exists && !entry.AbsentAt.IsZero() {
			a.deletedID = a.ID
		}
		a.CatalogEntry = entry
	}
}

// allowsWindow reports whether the window of the channel with the given ID may be served.
func (a *channelAccess) allowsWindow(channelID uint64) bool {
	return !isOtherChannel(a.ID, channelID) && a.AbsentAt.IsZero() && (channelID == 0 || channelID != a.deletedID)
}

// isCatalogRecent reports that the catalog has every deletion that is older than deletionBound.
func (e *Edge) isCatalogRecent(now time.Time) bool {
	config := e.channels.config
	return config.GetCatalogConfirmationTime == nil || config.isRecent(config.GetCatalogConfirmationTime(), now, deletionBound)
}

// mayHaveMissedDeletion reports that neither the channel's writer nor etcd has answered for deletionBound.
func (e *Edge) mayHaveMissedDeletion(current *snapshot, now time.Time) bool {
	return !e.channels.config.isRecent(current.ConfirmedAt, now, deletionBound) && !e.isCatalogRecent(now)
}

// formatCacheKey separates the cached objects of channels that share a name. Unless the channel is known to exist, the
// key changes every second, so that the edge decides on each object again.
func (e *Edge) formatCacheKey(entry CatalogEntry, now time.Time) string {
	if entry.ID != 0 && e.isCatalogRecent(now) {
		return strconv.FormatUint(entry.ID, 10)
	}
	return fmt.Sprintf("%d-%d", entry.ID, now.Unix())
}

func isOtherChannel(id, otherID uint64) bool { return id != 0 && otherID != 0 && id != otherID }

// requestGrant is the access that a request had when it arrived.
type requestGrant struct {
	channelID uint64
	// tokenExpiry is zero without a valid token.
	tokenExpiry time.Time
}

// extendUntil postpones the token's expiry. A cache shares playlists and started segments among viewers, whom the expiry
// of one token must not delay or interrupt.
func (g requestGrant) extendUntil(end time.Time) requestGrant {
	if !g.tokenExpiry.IsZero() && g.tokenExpiry.Before(end) {
		g.tokenExpiry = end
	}
	return g
}

// checkGrant returns an error response if granted does not hold for the window of the channel with windowID.
func (l *waitList) checkGrant(granted requestGrant, windowID uint64, now time.Time) *httpserver.Response {
	switch {
	case l.shard.edge.tokenKeys == nil || l.access.IsPublic:
		return nil
	case isOtherChannel(granted.channelID, cmp.Or(l.access.ID, windowID)):
		return unconfirmedResponse
	case !now.After(granted.tokenExpiry):
		return nil
	case !l.access.Exists && l.access.AbsentAt.IsZero():
		return unconfirmedResponse
	}
	return revokedResponse
}

func (w *waiter) checkGrant(windowID uint64, now time.Time) *httpserver.Response {
	if w.isPlaylist() || w.isStreaming {
		return w.list.checkGrant(w.grant.extendUntil(now), windowID, now)
	}
	return w.list.checkGrant(w.grant, windowID, now)
}

// grantedPlaylist checks the access again when the playlist is chosen, which a client can put off by not reading.
type grantedPlaylist struct {
	*newestPlaylist
	list  *waitList
	grant requestGrant
}

func (w *waiter) guardPlaylist(playlist *newestPlaylist) httpserver.ResponseSource {
	if w.list.shard.edge.tokenKeys == nil {
		return playlist
	}
	return &grantedPlaylist{playlist, w.list, w.grant.extendUntil(w.arrival.Add(plainHold))}
}

// Response implements httpserver.ResponseSource. It reads the catalog last, so that is no older than the playlist.
func (p *grantedPlaylist) Response() *httpserver.Response {
	response, now := p.newestPlaylist.Response(), time.Now()
	p.list.access.update(p.list.shard.edge.findChannel(p.channel.name), now)
	windowID := p.channel.snapshot.Load().ChannelID
	if !p.list.access.allowsWindow(windowID) {
		return unconfirmedResponse
	}
	return cmp.Or(p.list.checkGrant(p.grant, windowID, now), response)
}
