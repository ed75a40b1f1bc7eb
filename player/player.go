package player

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"time"

	"vaselka/internal/media"
	"vaselka/player/abr"
	"vaselka/player/latency"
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
	// playlist does. A playlist's measured value takes precedence.
	SourceDelay time.Duration
	// DisplayDelay is how far the renderer may trail the playhead, as after a seek. The deadline is that much earlier.
	DisplayDelay time.Duration
	// ResumeBuffer is the media that the renderer needs ahead of the playhead to start, to resume or to end a seek.
	ResumeBuffer time.Duration
}

func (c *Config) validate() error {
	if c.MaxBitrate < 0 || min(c.SourceDelay, c.DisplayDelay, c.ResumeBuffer) < 0 {
		return fmt.Errorf("player.Config: MaxBitrate is %d, SourceDelay %v, DisplayDelay %v and ResumeBuffer %v, expected none below 0",
			c.MaxBitrate, c.SourceDelay, c.DisplayDelay, c.ResumeBuffer)
	}
	return nil
}

// Player plays one channel.
type Player struct {
	driver Driver
	// decoder is nil unless the driver implements Decoder.
	decoder  Decoder
	config   Config
	strategy Strategy
	source   Source
	random   rand.PCG

	state    State
	now      time.Duration
	wakeTime time.Duration

	connections      [MaxConnectionCount]connection
	failover         failover
	failback         failback
	reloads          []reload
	lastConnectionID ConnectionID
	lastRequestID    RequestID
	bitrateCeiling   int
	refusalStatus    int
	roundTrip        roundTripEstimator
	arrivals         arrivals

	multivariant *Multivariant
	bitrates     []float64
	// playlist is the newest media playlist, which belongs to playlistRung.
	playlist     *Playlist
	playlistRung int
	clock        liveClock
	sendClock    sendClock
	pendingCues  []Cue

	queue  []entry
	cursor cursor
	// rung is that of the newest request. nextRung, unless it is noRung, is already chosen for the next segment.
	rung, nextRung  int
	initSections    [media.MaxRungCount]initSection
	absence         absence
	canPredict      bool
	fetchResumeTime time.Duration

	playhead   playhead
	stallCount int

	// playback and fetchState are passed to interfaces, which would move local variables to the heap.
	playback   latency.State
	fetchState abr.State
}

// New returns a player that does nothing until Start.
func New(config Config, driver Driver) (*Player, error) {
	source, err := resolveSource(&url.URL{}, config.URL)
	if err != nil {
		return nil, err
	}
	if err := config.validate(); err != nil {
		return nil, err
	}
	player := &Player{
		driver: driver, source: source, config: config, wakeTime: Never,
	}
	player.decoder, _ = driver.(Decoder)
	player.random.Seed(config.Seed, ^config.Seed)
	if player.strategy, err = buildStrategy(config, rand.New(&player.random)); err != nil {
		return nil, err
	}
	return player, nil
}

// Start joins the channel.
func (p *Player) Start(now time.Duration) {
	p.now, p.failover.nextAttemptTime = now, now
	p.finishEvent(now)
}

// Stop reports the last interval and closes every connection.
func (p *Player) Stop(now time.Duration) {
	now = p.advance(now)
	p.reportInterval(now, p.playheadOffset(now))
	p.closeOthers(0)
	p.state, p.playhead.rate, p.wakeTime = StateEnded, 0, Never
}

// NextWakeTime returns the time at which HandleTimer is due, or Never. An early call is harmless. On a healthy link
// an event always comes first.
func (p *Player) NextWakeTime() time.Duration { return p.wakeTime }

// GetStatus reports the intervals that have ended by now, and returns the state of playback.
func (p *Player) GetStatus(now time.Duration) Status {
	now = p.advance(now)
	status := Status{
		State: p.state, Position: p.playhead.part.Position, Offset: p.playheadOffset(now), Rung: p.playhead.rung,
		Rate: p.playhead.rate, Throughput: p.strategy.Estimator.Throughput(), RefusalStatus: p.refusalStatus,
	}
	if p.state == StatePlaying || p.state == StateStalled {
		playback := p.measurePlayback(now)
		status.Buffer, status.Latency = convertSeconds(playback.Buffer), convertSeconds(playback.Latency)
		status.CaptureDate = time.Unix(0, int64(p.playhead.part.Date+status.Offset))
		status.IsSourceDelayMeasured = p.playlist.isSourceDelayMeasured
	}
	if active := p.findActive(); active != nil {
		status.Server = p.activeSource(active.edgeIndex, 0).Server
	}
	return status
}

// Multivariant returns the ladder that rung indexes refer to, or nil until it has arrived.
func (p *Player) Multivariant() *Multivariant { return p.multivariant }

// advance begins every event. It returns now, or the previous event's time if that is later.
func (p *Player) advance(now time.Duration) time.Duration {
	p.now = max(p.now, now)
	p.advancePlayback(p.now)
	return p.now
}

// finishEvent ends every event handler: it takes the actions that the new state calls for, and computes the wake time.
func (p *Player) finishEvent(now time.Duration) {
	if p.state == StateEnded {
		return
	}
	p.wakeTime = Never
	if p.playlist != nil {
		p.decodePlayable()
		p.controlPlayback(now)
		p.reportCues(now)
	}
	if p.hasFetchedEverything() {
		p.finishPlayback(now)
		return
	}
	p.maintainConnections(now)
	if p.playlist != nil && p.failover.active != 0 {
		p.reviseFetch(now)
		p.fetchMedia(now)
	}
	p.requestPlaylists(now)
}

func (p *Player) hasFetchedEverything() bool {
	return p.playlist != nil && p.playlist.HasEnded &&
		p.playlist.lastPart().Position.IsBefore(p.firstOutstandingPosition())
}

func (p *Player) finishPlayback(now time.Duration) {
	p.closeOthers(0)
	if p.playhead.rate == 0 {
		p.Stop(now)
	} else {
		p.wakeAt(now + p.playlist.partTarget)
	}
}

func (p *Player) wakeAt(wakeTime time.Duration) { p.wakeTime = min(p.wakeTime, wakeTime) }
