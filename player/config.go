package player

import (
	"cmp"
	"fmt"
	"time"
)

// Config selects a stream and the way to play it.
type Config struct {
	// URL is the multivariant playlist, on a router or an edge.
	URL string
	// Algorithm is DefaultAlgorithm if it is nil.
	Algorithm Algorithm
	// Parameters overrides values that ListParameters returns for the algorithm.
	Parameters map[string]float64
	// Seed initializes the player's random decisions. Players that may share a link need different seeds.
	Seed uint64
	// MaxBitrate, unless it is 0, excludes the rungs above that many bit/s, for a small screen or a data saver. The
	// lowest rung is always allowed.
	MaxBitrate int
	// SourceDelay, unless it is 0, is the time from capture to ingest where the application knows it better than the
	// playlist does. A playlist's value takes precedence if it is measured or longer.
	SourceDelay time.Duration
	// DisplayDelay is how far the renderer may trail the playhead, as after a seek. The deadline is that much earlier.
	DisplayDelay time.Duration
	// ResumeBuffer is the media that the renderer needs ahead of the playhead to start, to resume or to end a seek.
	ResumeBuffer time.Duration
	// HasConnectionPool is for a driver that cannot observe handshakes, as in a browser, and so calls HandleConnected
	// at once. Only a response then shows that a server is reachable.
	HasConnectionPool bool
	// SocketsPerServer is the number of connections to one server to which that pool gives separate sockets. The default is 1.
	SocketsPerServer int
}

func (c *Config) validate() error {
	if c.MaxBitrate < 0 || min(c.SourceDelay, c.DisplayDelay, c.ResumeBuffer) < 0 {
		return fmt.Errorf("player.Config: MaxBitrate is %d, SourceDelay %v, DisplayDelay %v and ResumeBuffer %v, expected none below 0",
			c.MaxBitrate, c.SourceDelay, c.DisplayDelay, c.ResumeBuffer)
	}
	if len(c.Parameters) == 0 {
		return nil
	}
	return validateParameters(cmp.Or(c.Algorithm, DefaultAlgorithm), c.Parameters)
}
