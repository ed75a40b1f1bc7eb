package edge

import (
	"slices"
	"sync"
	"time"

	"vaselka/internal/delivery/fanout"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/delivery/token"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
)

// finalPlaylistDuration is the time for which the playlists of any ended broadcast are served.
const finalPlaylistDuration = media.Retention + media.MaxListingDelay

// deletedChannel replaces the window of a channel that was deleted during a broadcast, so that its playlists still end after
// its media has been taken down. They list one gap after the last segment, and no media or cue. It is immutable.
type deletedChannel struct {
	knownAccess
	final *snapshot
	// startTime is when no edge serves the earlier playlists any more, whose newest number is lower.
	startTime time.Time
}

// deletedChannelTable maps names to *deletedChannel. An entry outlasts its channel's subscription.
type deletedChannelTable struct{ entries sync.Map }

// knownAccess is the last rule that an edge knew of the channel with id. A deletion removes it from the catalog and the barriers.
type knownAccess struct {
	id                         uint64
	revision                   int64
	requiresToken, isTakenDown bool
}

// trackDeletion is called with each view of the channel.
func (c *channel) trackDeletion(view fanout.View, table *deletedChannelTable) {
	defer func() {
		c.isPublic.Store(c.access.id != 0 && c.access.id == view.ChannelID && !c.access.requiresToken && !c.access.isTakenDown)
	}()
	if !view.IsDeleted && c.config.FindChannel != nil {
		if entry := c.config.FindChannel(c.name); entry.Exists && entry.ID == view.ChannelID {
			c.access = knownAccess{entry.ID, entry.Revision, entry.RequiresToken || c.config.TokenKeys != nil && !entry.IsPublic, entry.IsTakenDown}
		}
		c.access.requiresToken, c.access.isTakenDown = c.access.requiresToken || c.config.isTokenRequiredByWriter(&view), c.access.isTakenDown || view.IsTakenDown
		return
	}
	last := view.Window.Last()
	if last == nil || last.Kind != media.KindEnd || view.IsUnlisted || c.access.id == 0 || c.access.id != view.ChannelID || c.access.isTakenDown {
		return
	}
	if window := buildFinalWindow(view.Window); window != nil {
		final := newSnapshot(c, fanout.View{Window: window}, &snapshot{})
		name, deleted := c.name, &deletedChannel{c.access, final, time.Now().Add(token.RevocationBound)}
		table.entries.Store(name, deleted)
		time.AfterFunc(finalPlaylistDuration, func() { table.entries.CompareAndDelete(name, deleted) })
		c.access = knownAccess{}
	}
}

// buildFinalWindow returns a gap at the position of window's end record and an end after it, or nil if window has no segment.
func buildFinalWindow(window fanout.Window) fanout.Window {
	last := window.Last()
	for _, source := range slices.Backward(window) {
		if source.Timeline != last.Timeline || len(source.InitSections) == 0 {
			continue
		}
		// The earlier name of the init section is taken down with the media.
		gap := media.Header{
			Timeline: last.Timeline, Position: last.Position, Kind: media.KindGap, TargetDuration: last.TargetDuration,
			MediaTime: last.MediaTime, Duration: media.DurationToTicks(media.PartTarget), CaptureDate: last.CaptureDate,
			DiscontinuityCount: last.DiscontinuityCount, Ladder: source.Ladder, InitID: ^source.InitID, InitSections: source.InitSections,
		}
		end := gap
		end.Kind, end.Index, end.Position, end.Duration, end.InitSections = media.KindEnd, 1, gap.NextPosition(), 0, nil
		return fanout.Window{{Header: gap}, {Header: end}}
	}
	return nil
}

// removeSucceeded lets find see each successor, also one that nobody requests at this edge before it is deleted too.
func (t *deletedChannelTable) removeSucceeded(findChannel func(name string) CatalogEntry) {
	for name := range t.entries.Range {
		t.find(name.(string), findChannel(name.(string)))
	}
}

// find returns nil unless the name's channel was deleted lately. An entry of a successor, which can have the same ID, removes it for good.
func (t *deletedChannelTable) find(name string, entry CatalogEntry) *deletedChannel {
	if value, isFound := t.entries.Load(name); isFound {
		if deleted := value.(*deletedChannel); !entry.Exists || entry.ID == deleted.id && entry.Revision <= deleted.revision {
			return deleted
		}
		t.entries.CompareAndDelete(name, value)
	}
	return nil
}

// wasPublic reports that a request for a deleted channel's final playlist needs no token.
func (e *Edge) wasPublic(name string, entry CatalogEntry) bool {
	// The catalog can lose a channel before its end record arrives. trackDeletion fills the table before it clears isPublic.
	if !entry.AbsentAt.IsZero() {
		if served := e.channels.find(name); served != nil && served.isPublic.Load() {
			return true
		}
	}
	deleted := e.channels.deleted.find(name, entry)
	return deleted != nil && !entry.Exists && !deleted.requiresToken
}

// evaluateAbsentChannel answers a request for a channel that has been confirmed to have no broadcast.
func (w *waiter) evaluateAbsentChannel(now time.Time) outcome {
	edge, name := w.list.shard.edge, w.list.channel.name
	deleted := edge.channels.deleted.find(name, edge.findChannel(name))
	if deleted == nil || isOtherChannel(w.grant.channelID, deleted.id) || deleted.requiresToken && now.After(w.grant.tokenExpiry) {
		return w.fail(absentChannelResponse)
	}
	if w.grant.viewer != nil && w.grant.viewer.isRevoked(edge.tokenKeys, CatalogEntry{}, deleted.id) {
		return w.fail(frontend.ViewerRevokedResponse)
	}
	w.isForDeletedChannel = true
	defer func() { w.isForDeletedChannel = false }()
	set, gap, resource := deleted.final.playlists, deleted.final.Window[0], &w.resource
	switch {
	case gap.Ladder.FindRung(resource.Rung) < 0:
	case resource.Kind == hls.ResourcePlaylist && set.isInStream(w.streamID):
		if now.Before(deleted.startTime) {
			return outcomeHeld
		}
		source := set.useSource(playlistKey{rung: resource.Rung, variant: w.variant &^ variantNextPart, streamID: w.streamID})
		source.once.Do(source.build)
		w.stream.Respond(source.response, httpserver.PriorityHigh)
		return outcomeServed
	case resource.Timeline != gap.Timeline:
	case resource.Kind == hls.ResourceInit && resource.InitID == gap.InitID:
		return w.evaluateInitSection(deleted.final)
	case resource.IsGap && resource.Position == gap.Position:
		return w.evaluateGap(deleted.final)
	}
	return w.fail(absentChannelResponse)
}
