package edge

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"vaselka/internal/delivery/fanout"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/delivery/token"
	"vaselka/internal/transport/httpserver"
)

// The catalog and the window reach an edge on separate paths, and either may be stale. A window is served only for the
// channel that the catalog has under its name, and only while the request's grant holds. The window's barriers state
// the channel's access rules too, and a restriction applies if either source has it.

// deletionGracePeriod lets the viewers of a deleted channel see its end.
const deletionGracePeriod = 1500 * time.Millisecond

var revokedResponse = frontend.NewError(http.StatusForbidden, "the channel needs a playback token, which is missing or has expired")

// CatalogEntry is what an edge knows of a channel name, apart from its media. The zero value means that it knows nothing.
type CatalogEntry struct {
	Exists, IsPublic bool
	// RequiresToken applies also to an edge without playback keys.
	RequiresToken bool
	// IsTakenDown reports that a moderator has suspended the channel.
	IsTakenDown bool
	// IsNameReused reports that a deleted channel had the name.
	IsNameReused bool
	// RevocationID changes whenever one of the channel's viewers is revoked.
	RevocationID uint64
	// ID is 0 if it is not known.
	ID uint64
	// Revision grows with each write of the entry.
	Revision int64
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

// isCatalogRecent reports that the catalog has every change that is older than token.RevocationBound.
func (e *Edge) isCatalogRecent(now time.Time) bool {
	config := e.channels.config
	return config.GetCatalogConfirmationTime == nil || config.isRecent(config.GetCatalogConfirmationTime(), now, token.RevocationBound)
}

// mayHaveMissedRevocation reports that neither the channel's writer nor etcd has stated the channel's existence and privacy
// within token.RevocationBound. The writer of a deleted channel states neither.
func (e *Edge) mayHaveMissedRevocation(current *snapshot, now time.Time) bool {
	return (current.IsDeleted || !e.channels.config.isRecent(current.ConfirmedAt, now, token.RevocationBound)) && !e.isCatalogRecent(now)
}

// formatCacheKey separates the cached objects of channels that share a name. Unless the catalog is recent and has the
// channel, the key changes every second, and differs for viewers without a valid token. The edge then decides on each
// object again, with the writer's barrier.
func (e *Edge) formatCacheKey(entry CatalogEntry, hasValidToken bool, now time.Time) string {
	switch {
	case entry.ID != 0 && e.isCatalogRecent(now):
		return strconv.FormatUint(entry.ID, 10)
	case hasValidToken:
		return fmt.Sprintf("%d-%d", entry.ID, now.Unix())
	}
	return fmt.Sprintf("%d-%d-public", entry.ID, now.Unix())
}

func isOtherChannel(id, otherID uint64) bool { return id != 0 && otherID != 0 && id != otherID }

// requestGrant is the access that a request had when it arrived.
type requestGrant struct {
	channelID uint64
	// viewer is nil unless the token has a viewer_id.
	viewer *namedViewer
	// tokenExpiry is zero without a valid token.
	tokenExpiry time.Time
	// hasUnverifiableToken reports a token at an edge without playback keys.
	hasUnverifiableToken bool
	// isShared reports a URL that names channelID, under which a cache must never get another channel's content.
	isShared bool
}

// extendUntil postpones the token's expiry. A cache shares playlists and started segments among viewers, whom the expiry
// of one token must not delay or interrupt.
func (g requestGrant) extendUntil(end time.Time) requestGrant {
	if !g.tokenExpiry.IsZero() && g.tokenExpiry.Before(end) {
		g.tokenExpiry = end
	}
	return g
}

// requiresToken reports whether the catalog, the channel's writer or the edge's own settings ask for a token.
func (l *waitList) requiresToken(current *snapshot) bool {
	return l.access.RequiresToken || l.shard.edge.tokenKeys != nil && !l.access.IsPublic ||
		l.channel.config.isTokenRequiredByWriter(&current.View) && !isOtherChannel(l.access.ID, current.ChannelID)
}

func (c *Config) isTokenRequiredByWriter(view *fanout.View) bool {
	return view.RequiresToken || view.IsPrivate && c.TokenKeys != nil
}

// confirmRefusal replaces the response for a restriction that may have been lifted, which another edge would know.
func (e *Edge) confirmRefusal(refusal *httpserver.Response, now time.Time) *httpserver.Response {
	if e.isCatalogRecent(now) {
		return refusal
	}
	return frontend.StaleCatalogResponse
}

// confirmWritersRefusal is confirmRefusal for a restriction that only the barrier of current states.
func (e *Edge) confirmWritersRefusal(refusal *httpserver.Response, current *snapshot, now time.Time) *httpserver.Response {
	if !e.channels.config.isRecent(current.ConfirmedAt, now, token.RevocationBound) || current.WriterLacksEtcd && e.isCatalogRecent(now) {
		return unconfirmedResponse
	}
	return refusal
}

// checkGrant returns an error response if granted does not hold for the window of current.
func (l *waitList) checkGrant(granted requestGrant, current *snapshot, now time.Time) *httpserver.Response {
	switch {
	case granted.isShared && isOtherChannel(granted.channelID, current.ChannelID):
		return unconfirmedResponse
	case l.access.IsTakenDown:
		return frontend.ChannelSuspendedResponse
	case current.IsTakenDown && !isOtherChannel(l.access.ID, current.ChannelID):
		return l.shard.edge.confirmWritersRefusal(frontend.ChannelSuspendedResponse, current, now)
	case granted.viewer != nil && granted.viewer.isRevoked(l.shard.edge.tokenKeys, l.access.CatalogEntry, current.ChannelID):
		return frontend.ViewerRevokedResponse
	case !l.requiresToken(current):
		return nil
	case granted.viewer != nil && l.shard.edge.mayLackRevokedViewer(l.access.CatalogEntry, current, now):
		return unconfirmedResponse
	case granted.hasUnverifiableToken:
		return frontend.NoPlaybackKeysResponse
	case isOtherChannel(granted.channelID, cmp.Or(l.access.ID, current.ChannelID)):
		return unconfirmedResponse
	case granted.channelID == 0 && !granted.tokenExpiry.IsZero() && l.access.IsNameReused:
		return unconfirmedResponse // The token was verified before the catalog had the channel.
	case !now.After(granted.tokenExpiry):
		return nil
	case !l.access.Exists && l.access.AbsentAt.IsZero() && !l.channel.config.isTokenRequiredByWriter(&current.View):
		return unconfirmedResponse
	case l.access.IsPublic:
		return l.shard.edge.confirmWritersRefusal(revokedResponse, current, now)
	}
	return revokedResponse
}

func (w *waiter) checkGrant(current *snapshot, now time.Time) *httpserver.Response {
	if w.isPlaylist() || w.isStreaming {
		return w.list.checkGrant(w.grant.extendUntil(now), current, now)
	}
	return w.list.checkGrant(w.grant, current, now)
}

// grantedPlaylist checks the access again when the playlist is chosen, which a client can put off by not reading.
type grantedPlaylist struct {
	*newestPlaylist
	list  *waitList
	grant requestGrant
}

// guardPlaylist allocates only for a request with a token. The others share one grantedPlaylist per playlist.
func (w *waiter) guardPlaylist(playlist *newestPlaylist) httpserver.ResponseSource {
	list := w.list
	if !w.grant.tokenExpiry.IsZero() || w.grant.hasUnverifiableToken || w.grant.isShared {
		return &grantedPlaylist{playlist, list, w.grant.extendUntil(w.arrival.Add(plainHold))}
	}
	for _, shared := range list.publicPlaylists {
		if shared.newestPlaylist == playlist {
			return shared
		}
	}
	shared := &grantedPlaylist{newestPlaylist: playlist, list: list}
	list.publicPlaylists = append(list.publicPlaylists, shared)
	return shared
}

// Response implements httpserver.ResponseSource. It reads the catalog last, so that is no older than the playlist.
func (p *grantedPlaylist) Response() *httpserver.Response {
	response := p.newestPlaylist.Response()
	return cmp.Or(p.list.recheckGrant(p.grant, time.Now()), response)
}

// recheckGrant is checkGrant for a response that has been queued, with the newest catalog entry and snapshot.
func (l *waitList) recheckGrant(granted requestGrant, now time.Time) *httpserver.Response {
	l.access.update(l.shard.edge.findChannel(l.channel.name), now)
	current := l.channel.snapshot.Load()
	if !l.access.allowsWindow(current.ChannelID) || l.shard.edge.mayHaveMissedRevocation(current, now) {
		return unconfirmedResponse
	}
	return l.checkGrant(granted, current, now)
}

// mediaGuard checks the access while media is sent. A response outlasts its token's expiry, but no change of access.
type mediaGuard struct {
	list  *waitList
	grant requestGrant
	// channelID is that of the window which the media is from.
	channelID uint64
}

// guardMedia allocates only if the list's previous response had another grant.
func (w *waiter) guardMedia() {
	if w.isForDeletedChannel {
		return
	}
	list := w.list
	if guard := (mediaGuard{list, w.grant, w.channelID}); list.lastGuard == nil || *list.lastGuard != guard {
		list.lastGuard = new(guard)
	}
	w.stream.SetGuard(list.lastGuard)
}

// CheckAccess implements httpserver.Guard.
func (g *mediaGuard) CheckAccess() *httpserver.Response {
	now := time.Now()
	// Without etcd, only the subscription confirms the access.
	g.list.lastGuardCheck = now
	if refusal := g.list.recheckGrant(g.grant.extendUntil(now), now); refusal != nil {
		return refusal
	}
	if isOtherChannel(g.channelID, cmp.Or(g.list.access.ID, g.list.channel.snapshot.Load().ChannelID)) {
		return unconfirmedResponse
	}
	return g.grant.viewer.renewLease(now)
}
