package player

import (
	"cmp"
	"math/rand/v2"
	"net/url"
	"time"

	"vaselka/internal/media"
	"vaselka/player/abr"
	"vaselka/player/latency"
)

// DefaultSourceDelay is the default of Config.SourceDelay.
const DefaultSourceDelay = 300 * time.Millisecond

// Config selects a stream and the way to play it.
type Config struct {
	// URL is the multivariant playlist, on a router or an edge.
	URL string
	// Algorithm is one of AlgorithmNames. The default is the first.
	Algorithm string
	// Parameters overrides values that ListParameters returns for the algorithm.
	Parameters map[string]float64
	// Seed initializes the player's random decisions. Players that may share a link need different seeds.
	Seed uint64
	// SourceDelay is the time from a frame's capture to its arrival at the origin. The player cannot observe it
	// without trusting two wall clocks, and adds it to the latency that it does observe.
	SourceDelay time.Duration
}

// Player plays one channel.
type Player struct {
	driver      Driver
	strategy    strategy
	source      Source
	sourceDelay time.Duration
	random      rand.PCG

	state    State
	now      time.Duration
	wakeTime time.Duration

	connections      [MaxConnectionCount]connection
	failover         failover
	failback         failback
	reloads          []reload
	lastConnectionID ConnectionID
	lastRequestID    RequestID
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
	player := &Player{
		driver: driver, source: source, sourceDelay: cmp.Or(config.SourceDelay, DefaultSourceDelay), wakeTime: Never,
	}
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
		Rate: p.playhead.rate, Throughput: p.strategy.estimator.Throughput(), RefusalStatus: p.refusalStatus,
	}
	if p.state == StatePlaying || p.state == StateStalled {
		playback := p.measurePlayback(now)
		status.Buffer, status.Latency = convertSeconds(playback.Buffer), convertSeconds(playback.Latency)
	}
	if active := p.findActive(); active != nil {
		status.Server = p.activeSource(active.edgeIndex, 0).Server
	}
	return status
}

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
