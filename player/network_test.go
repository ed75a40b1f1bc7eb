package player_test

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/player"
)

const (
	router    = "http://router:8080"
	routerURL = router + "/live/demo/index.m3u8"
	primary   = "http://edge-1:8080"
	backup    = "http://edge-2:8080"
	spare     = "http://edge-3:8080"
	remote    = "http://edge-4:8080"

	playlistHold = 400 * time.Millisecond
)

type serverFault int

const (
	faultNone serverFault = iota
	// faultKilled resets and refuses connections.
	faultKilled
	// faultPaused accepts connections and answers nothing.
	faultPaused
	// faultCutOff receives no new part, and so answers playlist requests with 503.
	faultCutOff
	// faultUnknownChannel answers 404.
	faultUnknownChannel
	// faultEndedStream answers 410.
	faultEndedStream
	// faultDraining and faultStarved answer playlist requests with 503: all of them, or every third.
	faultDraining
	faultStarved
	// faultOverloaded refuses playlist requests, and keeps the connection open.
	faultOverloaded
	// faultSlow has each part one part duration late.
	faultSlow
	// faultNotLive answers 404, as for a channel that exists and has no broadcast.
	faultNotLive
	// faultLateSource is faultCutOff at an edge that knows the cause to be upstream.
	faultLateSource
	// faultSilent drops all packets.
	faultSilent
	// faultShed refuses the playlists of all but the two lowest rungs, and never sends their media.
	faultShed
	// faultBusy asks for a pause in answer to every third playlist request, and faultAlwaysBusy to all.
	faultBusy
	faultAlwaysBusy
	// faultSuspended is faultCutOff at an edge that has learned of a suspension.
	faultSuspended
)

type testConnection struct {
	server string
	// isSilenced drops everything, as after a change of address.
	isSilenced bool
}

type heldRequest struct {
	player.Request
	deadline  time.Duration
	byteCount int
}

// Connect implements player.Driver.
func (s *session) Connect(id player.ConnectionID, server string) {
	require.Less(s.t, len(s.connections), player.MaxConnectionCount*s.channelCount)
	s.connections[id] = &testConnection{server: server, isSilenced: s.isOffline || s.faults[server] == faultSilent}
	s.connectCount++
	isRefused := s.faults[server] == faultKilled
	if s.hasConnectionPool {
		s.runAt(s.now, func() { s.handleConnected(id) })
	} else if !isRefused {
		s.deliverAt(s.now+s.roundTrip+2*s.getExtraRoundTrip(server), id, func() { s.handleConnected(id) })
	}
	if isRefused {
		s.refusedCount++
		s.deliverAt(s.now+s.roundTrip, id, func() { s.disconnect(id) })
	}
}

func (s *session) getExtraRoundTrip(server string) time.Duration {
	if server == remote {
		return s.remoteRoundTrip
	}
	return 0
}

func (s *session) disconnect(id player.ConnectionID) {
	s.Close(id)
	s.handleDisconnected(id)
}

// Close implements player.Driver.
func (s *session) Close(id player.ConnectionID) {
	require.Contains(s.t, s.connections, id)
	delete(s.connections, id)
	for requestID, request := range s.outstanding {
		if request.Connection == id {
			delete(s.outstanding, requestID)
		}
	}
}

// Send implements player.Driver.
func (s *session) Send(request player.Request) {
	require.Contains(s.t, s.connections, request.Connection)
	require.Equal(s.t, s.connections[request.Connection].server, request.Source.Server)
	require.Less(s.t, len(s.outstanding), player.MaxRequestCount*s.channelCount)
	s.outstanding[request.ID] = request
	s.requests = append(s.requests, request)
	s.runAt(s.now+s.roundTrip/2+s.getExtraRoundTrip(request.Source.Server), func() {
		s.held = append(s.held, &heldRequest{Request: request, deadline: s.now + playlistHold})
		s.serveHeld()
		s.runAt(s.now+playlistHold, s.serveHeld)
	})
}

// Cancel implements player.Driver.
func (s *session) Cancel(id player.RequestID) {
	if s.bodies[id] {
		delete(s.bodies, id)
		return
	}
	require.Contains(s.t, s.outstanding, id)
	delete(s.outstanding, id)
}

func (s *session) setFault(server string, fault serverFault) {
	s.faults[server] = fault
	for _, id := range slices.Sorted(maps.Keys(s.connections)) {
		if fault == faultKilled && s.connections[id].server == server {
			s.deliverAt(s.now+s.roundTrip/2, id, func() { s.disconnect(id) })
		}
	}
}

func (s *session) silenceConnections() {
	for _, connection := range s.connections {
		connection.isSilenced = true
	}
}

func (s *session) deliverAt(arrivalTime time.Duration, id player.ConnectionID, handle func()) {
	s.runAt(arrivalTime, func() {
		if connection := s.connections[id]; connection != nil && !connection.isSilenced {
			handle()
		}
	})
}

// serveHeld answers playlists before media, as an edge does.
func (s *session) serveHeld() {
	for _, isPlaylistPass := range []bool{true, false} {
		s.held = slices.DeleteFunc(s.held, func(request *heldRequest) bool {
			_, isOutstanding := s.outstanding[request.ID]
			return !isOutstanding || ((request.Kind == player.RequestPlaylist) == isPlaylistPass && s.serve(request))
		})
	}
}

// serve reports whether the request is finished.
func (s *session) serve(request *heldRequest) bool {
	fault := s.faults[request.Source.Server]
	switch {
	case fault == faultPaused || fault == faultKilled || fault == faultSilent:
		return false
	case fault == faultShed && request.Rung > 1 && request.Kind != player.RequestMultivariant && request.Kind != player.RequestInit:
		if request.Kind != player.RequestPlaylist {
			return false
		}
		s.refuse(request, http.StatusServiceUnavailable)
	case s.serveCDNError(request, s.now >= request.deadline && !s.channel.hasReached(request.Position)):
	case fault == faultUnknownChannel || fault == faultNotLive:
		s.refuse(request, http.StatusNotFound)
	case fault == faultEndedStream:
		s.refuse(request, http.StatusGone)
	case request.Kind == player.RequestMultivariant && fault == faultOverloaded:
		s.refuse(request, http.StatusServiceUnavailable)
	case request.Source.Query == "swipe=connect", request.Source.Query == "swipe=if-watched" && !s.isWatchedOnEdges:
		s.refuse(request, http.StatusNoContent)
	case request.Kind == player.RequestMultivariant:
		s.serveMultivariant(request)
	case request.Kind == player.RequestInit:
		s.respond(request, 700, true, func() { s.completeBody(request.ID, 700) })
	case request.Kind == player.RequestPlaylist && (fault == faultDraining || fault == faultOverloaded || fault == faultAlwaysBusy ||
		(fault == faultStarved || fault == faultBusy) && request.ID%3 == 0):
		s.refuse(request, http.StatusServiceUnavailable)
	case fault == faultSlow && !request.Position.IsBefore(s.channel.last().Position):
		return false
	case fault != faultCutOff && fault != faultLateSource && fault != faultSuspended && s.channel.hasReached(request.Position):
		if request.Kind != player.RequestPlaylist {
			return s.serveMedia(request) || s.serve(request)
		}
		s.servePlaylist(request)
	case request.Kind == player.RequestPlaylist && s.now >= request.deadline:
		s.refuse(request, http.StatusServiceUnavailable)
	default:
		return false
	}
	return true
}

func (s *session) serveMultivariant(request *heldRequest) {
	directory := request.Source.Directory
	directories := []string{formatDirectory(s.edges[0], directory), formatDirectory(s.edges[1], directory)}
	if s.remoteRoundTrip > 0 {
		directories = append(directories, formatDirectory(remote, directory))
	}
	text := hls.BuildMultivariantPlaylist(s.channel.last().Ladder, directories...).Render()
	text = bytes.ReplaceAll(text, []byte(".m3u8"), []byte(".m3u8"+s.streamQuery))
	s.respond(request, 400, true, func() { s.handlePlaylist(request.Request, text) })
}

func (s *session) servePlaylist(request *heldRequest) {
	records := s.selectCachedRecords(request, s.channel.records)
	if s.faults[request.Source.Server] == faultSlow {
		records = records[:len(records)-1]
	}
	built := hls.BuildCompactMediaPlaylist(records, request.Source.Name)
	if built == nil {
		s.refuse(request, http.StatusNotFound)
		return
	}
	render := built.Render
	if request.IsDelta {
		render = built.RenderDelta
	}
	if next, isNext := hls.BuildNextPart(records); request.AcceptsNextPart && isNext && next.Position == request.Position {
		if _, size := s.channel.findPart(records[len(records)-1].Timeline, next.Position, request.Source.Name); size > 0 {
			render = next.Render
		}
	}
	s.respond(request, 500, true, func() { s.handlePlaylist(request.Request, render()) })
}

// serveMedia sends one part, and reports whether that finishes the request.
func (s *session) serveMedia(request *heldRequest) bool {
	record, size := s.channel.findPart(request.Timeline, request.Position, request.Source.Name)
	byteCount, rung := request.byteCount+size, request.Rung
	switch {
	case size == 0 && request.byteCount == 0:
		s.refuse(request, http.StatusNotFound)
	case size == 0:
		s.respond(request, 0, true, func() { s.handleComplete(request.ID, byteCount) })
	default:
		isChunk := request.Kind == player.RequestSegment
		s.respond(request, size, !isChunk, func() {
			s.received[receivedPart{record.Position, rung}], s.receiveTime = true, s.now
			if isChunk {
				s.player.HandleChunk(s.now, request.ID, byteCount)
			} else {
				s.completeBody(request.ID, byteCount)
			}
		})
		request.byteCount, request.Position = byteCount, media.Position{Sequence: record.Sequence, Part: record.Part + 1}
		return !isChunk || (record.EndsSegment && s.serveMedia(request))
	}
	return true
}

func (s *session) completeBody(id player.RequestID, byteCount int) {
	s.bodies[id] = true
	s.handleComplete(id, byteCount)
}

func (s *session) refuse(request *heldRequest, status int) {
	reason := map[serverFault]string{
		faultDraining: "draining", faultStarved: "overloaded", faultOverloaded: "overloaded", faultNotLive: "not-live",
		faultCutOff: "unconfirmed", faultShed: "rung-shed", faultBusy: "busy", faultAlwaysBusy: "busy", faultSuspended: "suspended",
	}[s.faults[request.Source.Server]]
	s.deliverResponseAt(max(s.now+s.roundTrip/2, s.linkFreeTime), request, true, func() {
		s.handleResponse(request.ID, status, map[string]string{"Vaselka-Reason": cmp.Or(reason, "not-ready"), "Retry-After": s.retryAfter})
	})
}

// respond sends size bytes over a link that carries one response at a time.
func (s *session) respond(request *heldRequest, size int, isLast bool, complete func()) {
	firstByteTime := max(s.now+s.roundTrip/2, s.linkFreeTime)
	s.linkFreeTime = firstByteTime + time.Duration(float64(8*size)/s.bandwidth*float64(time.Second))
	delay := s.getCDNDelay(request.Request)
	if request.byteCount == 0 {
		fields := map[string]string{"Server-Timing": fmt.Sprint("sent;dur=", (s.now + s.edgeClockOffset).Milliseconds(), s.formatCDNAdvice(request))}
		if delay := s.upstreamDelay + s.upstreamDelayError; delay > 0 {
			fields["Server-Timing"] += fmt.Sprint(", upstream;dur=", delay.Milliseconds())
		}
		if s.bitrateCeiling > 0 {
			fields["CMSD-Dynamic"] = fmt.Sprint(`"edge";mb=`, s.bitrateCeiling/1000)
		} else if s.faults[request.Source.Server] == faultShed {
			fields["CMSD-Dynamic"] = `"edge";mb=1000`
		}
		s.deliverResponseAt(firstByteTime+delay, request, false, func() { s.handleResponse(request.ID, http.StatusOK, fields) })
	}
	const stepSize = 8000
	for sentSize := 1; sentSize < size; sentSize += stepSize {
		byteCount := request.byteCount + sentSize
		arrivalTime := firstByteTime + (s.linkFreeTime-firstByteTime)*time.Duration(sentSize)/time.Duration(size)
		s.deliverAt(arrivalTime+delay, request.Connection, func() { s.handleProgress(request.ID, byteCount) })
	}
	s.deliverResponseAt(s.linkFreeTime+delay, request, isLast, complete)
}

func (s *session) deliverResponseAt(arrivalTime time.Duration, request *heldRequest, isLast bool, handle func()) {
	s.deliverAt(arrivalTime, request.Connection, func() {
		if _, isOutstanding := s.outstanding[request.ID]; isOutstanding {
			if isLast {
				delete(s.outstanding, request.ID)
			}
			handle()
		}
	})
}
