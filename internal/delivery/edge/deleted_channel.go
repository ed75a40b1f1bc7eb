package edge

import (
	"context"
	"slices"
	"sync"
	"time"

	"vaselka/internal/delivery/fanout"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/delivery/token"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
	"vaselka/internal/transport/wait"
)

// finalPlaylistDuration is the time for which the playlists of any ended broadcast are served.
const finalPlaylistDuration = media.Retention + media.MaxListingDelay

// endPollInterval exceeds the usual delay of an end record, and allows three reads before the writer's release removes the end from etcd.
const endPollInterval = 300 * time.Millisecond

// deletedChannel replaces the window of a channel that was deleted during a broadcast, so that its playlists still end after
// its media has been taken down. They list one gap after the last segment, and no media or cue. It is immutable.
type deletedChannel struct {
	knownAccess
	// final is nil at an edge that did not have the window. startLookup then replaces the entry, and does not block. Both are nil if there is no end.
	final       *snapshot
	startLookup func()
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

// unendedBroadcast is what a final playlist needs besides the end record.
type unendedBroadcast struct {
	knownAccess
	// source has the numbers, the ladder and the init sections of a segment's first record.
	source media.Header
}

// trackDeletion is called with each view of the channel.
func (c *channel) trackDeletion(view fanout.View, table *deletedChannelTable) {
	defer func() {
		if c.deletedEntry.Load() != nil {
			c.access = c.applyLaterRestrictions(c.access)
		}
		c.isPublic.Store(c.access.id != 0 && c.access.id == view.ChannelID && !c.access.requiresToken && !c.access.isTakenDown)
		c.trackUnended(view)
	}()
	if !view.IsDeleted && c.config.FindChannel != nil {
		if entry := c.config.FindChannel(c.name); entry.Exists && entry.ID == view.ChannelID {
			c.access = c.config.convertEntry(entry)
		}
		c.access.requiresToken, c.access.isTakenDown = c.access.requiresToken || c.config.isTokenRequiredByWriter(&view), c.access.isTakenDown || view.IsTakenDown
		return
	}
	c.access = c.applyLaterRestrictions(c.access)
	last := view.Window.Last()
	if last == nil || last.Kind != media.KindEnd || view.IsUnlisted || c.access.id == 0 || c.access.id != view.ChannelID || c.access.isTakenDown {
		return
	}
	if source := findInitSource(view.Window); source != nil {
		table.add(c, c.access, buildFinalWindow(&source.Header, &last.Header))
		c.access = knownAccess{}
	}
}

func (c *Config) convertEntry(entry CatalogEntry) knownAccess {
	return knownAccess{entry.ID, entry.Revision, entry.RequiresToken || c.TokenKeys != nil && !entry.IsPublic, entry.IsTakenDown}
}

// applyLaterRestrictions adds those of the catalog's last entry. An edge that is cut off from its parents has had no view since they were made.
func (c *channel) applyLaterRestrictions(access knownAccess) knownAccess {
	var entry CatalogEntry
	if c.config.FindChannel != nil {
		entry = c.config.FindChannel(c.name)
	}
	if deleted := c.deletedEntry.Load(); deleted != nil && entry.ID != access.id {
		entry = *deleted
	}
	if later := c.config.convertEntry(entry); entry.Exists && later.id == access.id && later.revision >= access.revision {
		access.requiresToken, access.isTakenDown = access.requiresToken || later.requiresToken, access.isTakenDown || later.isTakenDown
	}
	return access
}

// trackUnended allocates only when the access rule or the init sections change.
func (c *channel) trackUnended(view fanout.View) {
	last, known := view.Window.Last(), c.unended.Load()
	if last == nil {
		return
	}
	source := findInitSource(view.Window)
	switch {
	case source == nil || last.Kind == media.KindEnd || c.access.id == 0 || c.access.id != view.ChannelID:
		c.unended.Store(nil)
	case known == nil || known.knownAccess != c.access || known.source.Timeline != source.Timeline || known.source.InitID != source.InitID:
		c.unended.Store(&unendedBroadcast{c.access, source.Header})
	}
}

// ObserveDeletion is called with the last entry of a channel that the catalog has lost at revision, and does not block. The writer serves the end record for only a second,
// so an edge that is cut off from it meanwhile takes the end from etcd.
func (e *Edge) ObserveDeletion(ctx context.Context, name string, entry CatalogEntry, revision int64) {
	served := e.channels.find(name)
	if e.prepareEndLookup(ctx, name, entry, revision); served == nil {
		return
	}
	served.deletedEntry.Store(&entry)
	if last := served.config.convertEntry(entry); last.requiresToken || last.isTakenDown {
		served.isPublic.Store(false)
	}
	if served.unended.Load() == nil {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(ctx, finalPlaylistDuration)
		defer cancel()
		for wait.Sleep(ctx, endPollInterval) {
			unended := served.unended.Load()
			if unended == nil {
				return
			}
			access := served.applyLaterRestrictions(unended.knownAccess)
			if access.isTakenDown {
				return
			}
			end, isPending, err := served.config.ReadEnd(ctx, name, unended.id)
			if end != nil && served.unended.Load() != nil {
				e.channels.deleted.add(served, access, buildFinalWindow(&unended.source, end))
			}
			if !isPending && err == nil {
				return
			}
		}
	}()
}

// prepareEndLookup lets the first request read the end from etcd's history, so that a deletion costs idle edges no read.
func (e *Edge) prepareEndLookup(ctx context.Context, name string, entry CatalogEntry, revision int64) {
	table, config := &e.channels.deleted, e.channels.config
	access := config.convertEntry(entry)
	if served := e.channels.find(name); served != nil {
		if unended := served.unended.Load(); unended != nil && unended.id == access.id {
			access.requiresToken, access.isTakenDown = access.requiresToken || unended.requiresToken, access.isTakenDown || unended.isTakenDown
		}
	}
	if table.find(name, entry) != nil || access.isTakenDown || config.ReadEndSince == nil {
		return
	}
	expiryTime := time.Now().Add(finalPlaylistDuration)
	pending := &deletedChannel{knownAccess: access, startTime: time.Now().Add(token.RevocationBound)}
	replacePending := func() {
		end, err := config.ReadEndSince(ctx, name, entry.ID, revision)
		for err != nil && wait.Sleep(ctx, endPollInterval) && table.find(name, CatalogEntry{}) == pending {
			end, err = config.ReadEndSince(ctx, name, entry.ID, revision)
		}
		deleted := &deletedChannel{knownAccess: access, startTime: pending.startTime}
		if end != nil && len(end.InitSections) > 0 {
			deleted.final = newSnapshot(newChannel(name, config), fanout.View{Window: buildFinalWindow(end, end)}, &snapshot{})
		}
		if table.entries.CompareAndSwap(name, pending, deleted) {
			table.removeAfter(time.Until(expiryTime), name, deleted)
		}
	}
	pending.startLookup = sync.OnceFunc(func() { go replacePending() })
	if _, isKnown := table.entries.LoadOrStore(name, pending); !isKnown {
		table.removeAfter(finalPlaylistDuration, name, pending)
	}
}

func (t *deletedChannelTable) add(owner *channel, access knownAccess, window fanout.Window) {
	final := newSnapshot(owner, fanout.View{Window: window}, &snapshot{})
	name, deleted := owner.name, &deletedChannel{knownAccess: access, final: final, startTime: time.Now().Add(token.RevocationBound)}
	t.entries.Store(name, deleted)
	t.removeAfter(finalPlaylistDuration, name, deleted)
}

func (t *deletedChannelTable) removeAfter(delay time.Duration, name string, deleted *deletedChannel) {
	time.AfterFunc(delay, func() { t.entries.CompareAndDelete(name, deleted) })
}

// findInitSource returns the newest record of the window's last timeline that has init sections, or nil.
func findInitSource(window fanout.Window) *media.Record {
	for _, source := range slices.Backward(window) {
		if source.Timeline == window.Last().Timeline && len(source.InitSections) > 0 {
			return source
		}
	}
	return nil
}

// buildFinalWindow returns a gap at the position of the end record last, with the rungs of source, and an end after it.
func buildFinalWindow(source, last *media.Header) fanout.Window {
	// The earlier name of the init section is taken down with the media.
	gap := media.Header{
		Timeline: last.Timeline, Position: last.Position, Kind: media.KindGap, TargetDuration: last.TargetDuration,
		MediaTime: last.MediaTime, Duration: media.DurationToTicks(media.PartTarget), CaptureDate: last.CaptureDate,
		Ladder: source.Ladder, InitID: ^source.InitID, InitSections: source.InitSections,
		// Index 0 makes the gap a timeline's start, where an odd count would lower EXT-X-DISCONTINUITY-SEQUENCE by 1.
		DiscontinuityCount: media.CalculateFirstDiscontinuityCount(last.DiscontinuityCount, false),
	}
	end := gap
	end.Kind, end.Index, end.Position, end.Duration, end.InitSections = media.KindEnd, 1, gap.NextPosition(), 0, nil
	return fanout.Window{{Header: gap}, {Header: end}}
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
	if deleted.final == nil {
		if kind := w.resource.Kind; deleted.startLookup == nil || kind != hls.ResourcePlaylist && kind != hls.ResourceInit && !w.resource.IsGap {
			return w.fail(absentChannelResponse)
		}
		deleted.startLookup()
		return outcomeHeld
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
