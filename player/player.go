package player

import "time"

// Config selects a stream and the way to play it.
type Config struct {
	// URL is the multivariant playlist, on a router or an edge.
	URL string
	// Algorithm is one of AlgorithmNames. The default is the first.
	Algorithm string
	// Seed initializes the player's random decisions. Players that may share a link need different seeds.
	Seed uint64
}

// AlgorithmNames returns the valid values of Config.Algorithm.
func AlgorithmNames() []string { return []string{"vaselka"} }

// Player plays one channel.
type Player struct{}

// New returns a player that does nothing until Start.
func New(config Config, driver Driver) (*Player, error) { return &Player{}, nil }

// Start joins the channel.
func (p *Player) Start(now time.Duration) {}

// Stop reports the last interval and closes every connection.
func (p *Player) Stop(now time.Duration) {}

// NextWakeTime returns the time at which HandleTimer is due, or Never. An early call is harmless.
func (p *Player) NextWakeTime() time.Duration { return Never }

// GetStatus reports the intervals up to now, and returns the state of playback.
func (p *Player) GetStatus(now time.Duration) Status { return Status{} }

// HandleTimer lets time pass. The driver first reports the progress of responses that are partly received.
func (p *Player) HandleTimer(now time.Duration) {}

// HandleConnected reports that a connection's handshakes have finished.
func (p *Player) HandleConnected(now time.Duration, connection ConnectionID) {}

// HandleDisconnected reports that a connection failed or was closed by the server, which ends its requests.
func (p *Player) HandleDisconnected(now time.Duration, connection ConnectionID) {}

// HandleHeaders reports a response's status, when its first bytes arrive. A status other than 200 ends the request.
func (p *Player) HandleHeaders(now time.Duration, request RequestID, status int) {}

// HandleProgress reports the number of body bytes received so far. It is cheap and causes no action.
func (p *Player) HandleProgress(now time.Duration, request RequestID, byteCount int) {}

// HandleChunk reports that one more part of a RequestSegment has arrived, after byteCount body bytes in total.
func (p *Player) HandleChunk(now time.Duration, request RequestID, byteCount int) {}

// HandleComplete reports that a media response has ended after byteCount body bytes.
func (p *Player) HandleComplete(now time.Duration, request RequestID, byteCount int) {}

// HandleMultivariant completes a RequestMultivariant.
func (p *Player) HandleMultivariant(now time.Duration, request RequestID, multivariant *Multivariant) {
}

// HandlePlaylist completes a RequestPlaylist.
func (p *Player) HandlePlaylist(now time.Duration, request RequestID, playlist *Playlist) {}

// HandleFailure reports that a stream was reset, or that its body is invalid.
func (p *Player) HandleFailure(now time.Duration, request RequestID) {}
