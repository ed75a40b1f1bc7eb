package player

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Player plays one channel at a time, and may prefetch another.
type Player struct {
	driver Driver
	// decoder is nil unless the driver implements Decoder.
	decoder          Decoder
	config           Config
	random           *rand.Rand
	lastConnectionID ConnectionID
	lastRequestID    RequestID

	current session
	// nextSource is the channel of Prefetch, or nil.
	nextSource      *Source
	route           route
	edges           knownEdges
	idleConnections []idleConnection
	// needsRouter keeps the router's connection for a viewer whose channels have not all been on its edge.
	needsRouter bool
}

// New returns a player that does nothing until Start.
func New(config Config, driver Driver) (*Player, error) {
	source, err := parseSource(config.URL)
	if err != nil {
		return nil, err
	}
	if err := config.validate(); err != nil {
		return nil, err
	}
	p := &Player{driver: driver, config: config, random: rand.New(rand.NewPCG(config.Seed, ^config.Seed))}
	p.decoder, _ = driver.(Decoder)
	p.current = p.newSession(source)
	return p, nil
}

func (p *Player) newSession(source *Source) session {
	return session{
		Player: p, source: source, strategy: p.config.newStrategy(p.random), wakeTime: Never,
		nextRung: noRung, cursor: cursor{rung: noRung},
	}
}

// Start joins the channel.
func (p *Player) Start(now time.Duration) { p.current.start(now) }

// Stop reports the last interval and closes every connection.
func (p *Player) Stop(now time.Duration) {
	p.clearRoute()
	p.nextSource = nil
	p.current.stop(now)
	p.closeIdleConnections(func(idleConnection) bool { return true })
}

// NextWakeTime returns the time at which HandleTimer is due, or Never. An early call is harmless. On a healthy link
// an event always comes first.
func (p *Player) NextWakeTime() time.Duration { return p.current.wakeTime }

// GetStatus reports the intervals that have ended by now, and returns the state of playback.
func (p *Player) GetStatus(now time.Duration) Status { return p.current.readStatus(now) }

// Multivariant returns the ladder that rung indexes refer to, or nil until it has arrived.
func (p *Player) Multivariant() *Multivariant { return p.current.multivariant }

// SetMaxBitrate changes Config.MaxBitrate from the next segment on. It causes no action.
func (p *Player) SetMaxBitrate(bitrate int) { p.config.MaxBitrate = max(0, bitrate) }

// HandleTimer lets time pass. The driver first reports the progress of responses that are partly received.
func (p *Player) HandleTimer(now time.Duration) { p.current.handleTimer(now) }

// HandleConnected reports that a connection's handshakes have finished.
func (p *Player) HandleConnected(now time.Duration, connection ConnectionID) {
	for index := range p.idleConnections {
		if idle := &p.idleConnections[index]; idle.id == connection {
			idle.isConnected = true
		}
	}
	p.current.handleConnected(now, connection)
}

// HandleDisconnected reports that a connection failed or was closed by the server, which ends its requests.
func (p *Player) HandleDisconnected(now time.Duration, connection ConnectionID) {
	p.idleConnections = slices.DeleteFunc(p.idleConnections, func(idle idleConnection) bool { return idle.id == connection })
	p.current.recordDisconnection(now, connection)
	p.HandleTimer(now)
}

// HandleResponse reports a response's status and header fields, when its first bytes arrive. getField returns a field's
// values joined by commas. It stands for HandleHeaders or HandleRefusal, and for the methods that report one field.
func (p *Player) HandleResponse(now time.Duration, request RequestID, status int, getField func(name string) string) {
	if status != statusOK {
		p.current.handleRefusal(now, request, refusal{status, getField("Vaselka-Reason"), getField("Retry-After")})
		return
	}
	p.HandleHeaders(now, request, status)
	p.HandleSendTime(request, ParseSendTime(getField("Server-Timing")))
	p.HandleUpstreamDelay(request, ParseUpstreamDelay(getField("Server-Timing")))
	p.HandleCDNAdvice(request, ParseCDNAdvice(getField("Server-Timing")))
	p.HandleBitrateCeiling(request, ParseBitrateCeiling(getField("CMSD-Dynamic")))
}

// HandleHeaders reports a response's status, when its first bytes arrive. For a status other than 200, it is
// HandleRefusal without a reason.
func (p *Player) HandleHeaders(now time.Duration, request RequestID, status int) {
	if status == statusOK {
		p.current.handleHeaders(now, request)
	} else {
		p.HandleRefusal(now, request, status, "")
	}
}

// HandleRefusal ends a request whose status is not 200. reason is the response's Vaselka-Reason field, which tells
// an edge that is draining or overloaded from one that waits for the source. It assumes a Retry-After of 1 s.
func (p *Player) HandleRefusal(now time.Duration, request RequestID, status int, reason string) {
	p.current.handleRefusal(now, request, refusal{status: status, reason: reason})
}

// HandleFailure reports that a stream was reset, or that its body is invalid.
func (p *Player) HandleFailure(now time.Duration, request RequestID) {
	p.HandleRefusal(now, request, statusReset, "")
}

// HandleProgress reports the number of body bytes received by now, which may precede the previous event's time. It
// is cheap and causes no action.
func (p *Player) HandleProgress(now time.Duration, request RequestID, byteCount int) {
	p.current.handleProgress(now, request, byteCount)
}

// HandleChunk reports that one more part of a RequestSegment has arrived, after byteCount body bytes in total.
func (p *Player) HandleChunk(now time.Duration, request RequestID, byteCount int) {
	p.current.handleChunk(now, request, byteCount)
}

// HandleComplete reports that a media response has ended after byteCount body bytes.
func (p *Player) HandleComplete(now time.Duration, request RequestID, byteCount int) {
	p.current.handleComplete(now, request, byteCount)
}

// HandleMultivariant completes a RequestMultivariant.
func (p *Player) HandleMultivariant(now time.Duration, request RequestID, multivariant *Multivariant) {
	p.current.handleMultivariant(now, request, multivariant)
}

// HandleSendTime reports the result of ParseSendTime for a RequestPlaylist, before HandlePlaylist. Without it, the
// player takes a late edge for a congested link, and lowers its bitrate. It causes no action.
func (p *Player) HandleSendTime(request RequestID, sendTime time.Duration) {
	p.current.handleSendTime(request, sendTime)
}

// HandleUpstreamDelay reports the result of ParseUpstreamDelay for a RequestPlaylist, before HandlePlaylist. Without it,
// the player understates its latency by that delay. It causes no action.
func (p *Player) HandleUpstreamDelay(request RequestID, delay time.Duration) {
	p.current.handleUpstreamDelay(request, delay)
}

// HandleBitrateCeiling reports the result of ParseBitrateCeiling for a RequestPlaylist, before HandlePlaylist. The
// ceiling applies from the next segment, until a playlist arrives without it. It causes no action.
func (p *Player) HandleBitrateCeiling(request RequestID, bitrate int) {
	p.current.handleBitrateCeiling(request, bitrate)
}

// HandlePlaylist completes a RequestPlaylist.
func (p *Player) HandlePlaylist(now time.Duration, request RequestID, playlist *Playlist) {
	p.current.handlePlaylist(now, request, playlist)
}
