package simulate

import (
	"net/http"
	"slices"
	"time"

	"vaselka/internal/lab/load/viewer"
	"vaselka/internal/lab/network/shaper"
	"vaselka/internal/transport/eventloop"
	"vaselka/player"
)

// mediaHold is how long the real edge holds a request for a part that does not exist yet.
const mediaHold = 4 * time.Second

// heldRequest waits for a part, or for its deadline.
type heldRequest struct {
	id         player.RequestID
	connection player.ConnectionID
	kind       player.RequestKind
	isDelta    bool
	rungIndex  int
	partIndex  int
	// The edge does not know of the request before readTime.
	readTime, deadline time.Duration
}

// virtualEdge is one viewer's transport. It stands for the router and the edges, which only jitter delays.
type virtualEdge struct {
	// sentByteCount is the size of the parts that have been answered.
	sentByteCount int
	scheduler     *shaper.Scheduler
	catalog       *catalog
	channel       *channel
	viewer        *viewer.Viewer
	held          []heldRequest
	timer         shaper.Timer
	jitter        *jitter
	// newestIndex is the newest part that the edge has released to this viewer.
	newestIndex int
}

func (e *virtualEdge) Connect(connection player.ConnectionID, _ string) {
	e.viewer.HandleConnected(connection)
}

func (e *virtualEdge) Close(connection player.ConnectionID) {
	e.held = slices.DeleteFunc(e.held, func(request heldRequest) bool { return request.connection == connection })
}

func (e *virtualEdge) Cancel(id player.RequestID) {
	e.held = slices.DeleteFunc(e.held, func(request heldRequest) bool { return request.id == id })
}

func (e *virtualEdge) Send(request player.Request) {
	now := e.scheduler.Now()
	held := heldRequest{
		id: request.ID, connection: request.Connection, kind: request.Kind, rungIndex: request.Rung, isDelta: request.IsDelta,
		partIndex: getPartIndex(request.Position), readTime: e.jitter.drawReadTime(now), deadline: now + mediaHold,
	}
	switch request.Kind {
	case player.RequestMultivariant:
		e.respond(request.ID, e.catalog.multivariant.size, viewer.Document{Multivariant: e.catalog.multivariant.value})
		return
	case player.RequestInit:
		e.respond(request.ID, initSectionSize, viewer.Document{})
		return
	case player.RequestPlaylist:
		if held.deadline = now + eventloop.DefaultBudget; !request.IsBlocking || held.partIndex < 0 {
			held.partIndex = 0
		}
	case player.RequestPart, player.RequestSegment:
		if request.Kind == player.RequestSegment {
			held.partIndex = getPartIndex(player.Position{Sequence: request.Position.Sequence})
		}
		if request.Position.Part >= segmentPartCount || held.partIndex < max(0, e.channel.findNewestPart(now)-historyPartCount) {
			e.viewer.HandleHeaders(request.ID, http.StatusNotFound)
			return
		}
	}
	if !e.serve(&held) {
		e.held = append(e.held, held)
		e.scheduleTimer()
	}
}

func (e *virtualEdge) respond(id player.RequestID, size int, document viewer.Document) {
	e.viewer.HandleHeaders(id, http.StatusOK)
	e.viewer.HandleBody(id, size)
	e.viewer.HandleEnd(id, document)
}

// serve writes what exists of the response, and reports whether the request is finished.
func (e *virtualEdge) serve(request *heldRequest) bool {
	now := e.scheduler.Now()
	if now < request.readTime {
		return false
	}
	for e.releaseTime(e.newestIndex+1) <= now {
		e.newestIndex++
	}
	for ; request.partIndex <= e.newestIndex; request.partIndex++ {
		if request.kind == player.RequestPlaylist {
			playlists := e.catalog.playlists
			if request.isDelta {
				playlists = e.catalog.deltas
			}
			playlist := playlists[e.newestIndex]()
			_, clientDelay := e.jitter.partDelays(e.newestIndex)
			e.respond(request.id, playlist.size, viewer.Document{Playlist: playlist.value, SendTime: -clientDelay})
			return true
		}
		isPart := request.kind == player.RequestPart
		if isPart || request.partIndex%segmentPartCount == 0 {
			e.viewer.HandleHeaders(request.id, http.StatusOK)
		}
		size := e.channel.partSize(request.rungIndex, request.partIndex)
		e.sentByteCount += size
		e.viewer.HandleBody(request.id, size)
		e.viewer.HandlePartEnd(request.id, e.channel.captureTime(request.partIndex))
		if isPart || request.partIndex%segmentPartCount == segmentPartCount-1 {
			e.viewer.HandleEnd(request.id, viewer.Document{})
			return true
		}
		request.deadline = now + mediaHold
	}
	if now >= request.deadline {
		e.viewer.HandleHeaders(request.id, http.StatusServiceUnavailable)
	}
	return now >= request.deadline
}

func (e *virtualEdge) releaseTime(partIndex int) time.Duration {
	edgeDelay, clientDelay := e.jitter.partDelays(partIndex)
	return e.channel.publicationTime(partIndex) + edgeDelay + clientDelay
}

// serveHeld answers playlists before media, as the real edge does.
func (e *virtualEdge) serveHeld() {
	for _, isPlaylistPass := range [...]bool{true, false} {
		keptCount := 0
		for index := range e.held {
			if request := &e.held[index]; (request.kind == player.RequestPlaylist) != isPlaylistPass || !e.serve(request) {
				e.held[keptCount] = *request
				keptCount++
			}
		}
		e.held = e.held[:keptCount]
	}
	e.scheduleTimer()
}

func (e *virtualEdge) scheduleTimer() {
	dueTime := shaper.Never
	for _, request := range e.held {
		releaseTime := e.releaseTime(request.partIndex)
		if request.partIndex > e.newestIndex {
			releaseTime = max(releaseTime, e.releaseTime(e.newestIndex+1)) // Parts are released in order.
		}
		dueTime = min(dueTime, max(request.readTime, min(request.deadline, releaseTime)))
	}
	e.timer.Set(dueTime)
}
