// Package viewer is one measured viewer: a player, the stream-level model of its network, and the accounting of its
// metrics. It has no I/O and no clock, so the simulator and the load generator run the same code.
//
// The owner runs a shaper.Scheduler, and supplies a Transport that reaches the edges without delay. Before it calls
// any method of a Viewer from outside the scheduler, it calls Scheduler.RunUntil with the present time.
package viewer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"vaselka/internal/lab/experiment/report"
	"vaselka/internal/lab/network/ring"
	"vaselka/internal/lab/network/shaper"
	"vaselka/internal/lab/network/trace"
	"vaselka/internal/media"
	"vaselka/internal/transport/prefetch"
	"vaselka/player"
)

// Transport carries a player's requests to the edges; its methods are those of player.Driver. With a network model,
// each request and cancel is made at the time that it would reach the edge. Results come back through the Handle
// methods of Viewer, which an unshaped viewer's transport must not call from within its own methods.
type Transport interface {
	Connect(connection player.ConnectionID, server string)
	Close(connection player.ConnectionID)
	Send(request player.Request)
	Cancel(request player.RequestID)
}

// Config describes one session.
type Config struct {
	Player player.Config
	// Audience names the viewer's audience in the report, and Regions is its report.GroupKey.Regions.
	Audience, Regions string
	// NextURL, unless it is empty, is the channel that follows in the viewer's feed. The player prefetches it.
	NextURL string
	// Join and Leave are the scheduled times, which the metrics count from whenever the session really runs.
	Join, Leave time.Duration
	// Path describes the viewer's network. Its Trace is nil if there is none.
	Path shaper.PathConfig
	// IsModelled applies Path with the stream-level model and TCP. Otherwise the transport's timing is final,
	// because the viewer is unshaped or the packet-level shaper applies Path.
	IsModelled bool
	TCP        shaper.TCPConfig
	// Stream describes the channel to the ceiling. The default is trace.ReferenceStream.
	Stream trace.Stream
	// HasTimeline adds the session's course over time to the result.
	HasTimeline bool
	// OnInterval, if set, receives what the player has displayed.
	OnInterval func(player.Interval)
	isBrowser  bool
}

// maxReceivedPartCount is more than any player buffers. On overflow the oldest part is forgotten.
const maxReceivedPartCount = 512

// receivedPart is the ground truth about media that has reached the player.
type receivedPart struct {
	position    player.Position
	rung        int
	captureTime time.Duration
	// sessionIndex is that of the session which can display the part.
	sessionIndex int
}

// Viewer runs one session, and one more for each swipe. It is not safe for concurrent use.
type Viewer struct {
	config    Config
	scheduler *shaper.Scheduler
	transport Transport
	result    *report.Result
	player    *player.Player
	wakeTimer shaper.Timer
	wakeTime  time.Duration
	isStopped bool

	// path is nil without a network model.
	path        *shaper.Path
	connections []*connection
	responses   []response

	// sessionIndex counts the swipes.
	sessionIndex                   int
	receivedParts, prefetchedParts ring.Queue[receivedPart]
	// pool and pendingInterval are nil except in a modelled browser.
	pool            *connectionPool
	pendingInterval *player.Interval
	meter           meter
	timeline        *timelineRecorder
}

// New returns a viewer that adds its measurements to result. The owner calls Start at Join and Stop at Leave.
func New(scheduler *shaper.Scheduler, config Config, transport Transport, result *report.Result) (*Viewer, error) {
	v := &Viewer{config: config, scheduler: scheduler, transport: transport, result: result, wakeTime: shaper.Never}
	var playerDriver player.Driver = (*driver)(v)
	if config.Player.HasConnectionPool {
		v.pool = newConnectionPool(v)
		playerDriver = v.pool
	}
	var err error
	if v.player, err = player.New(config.Player, playerDriver); err != nil {
		return nil, err
	}
	v.wakeTimer = scheduler.NewTimer(v.wakePlayer)
	if config.IsModelled {
		v.path = shaper.NewPath(config.Path)
	}
	v.meter.initialize(&config, result)
	return v, v.player.Prefetch(scheduler.Now(), config.NextURL)
}

// Start joins the channel.
func (v *Viewer) Start() {
	if v.config.HasTimeline {
		v.timeline = startTimeline(v)
	}
	v.player.Start(v.scheduler.Now())
	v.scheduleWake()
}

// Swipe ends the session as Stop does, and begins that of next, whose URL is the previous NextURL. As on the watch page,
// the player and the network path remain.
func (v *Viewer) Swipe(next Config) (report.ViewerResult, error) {
	v.endSchedule()
	v.sessionIndex++
	err := v.player.ChangeChannel(v.scheduler.Now(), next.Player.URL)
	result := v.finishSession()
	next.Path = v.config.Path
	v.config, v.meter, v.receivedParts, v.prefetchedParts = next, meter{}, v.prefetchedParts, ring.Queue[receivedPart]{}
	v.meter.initialize(&v.config, v.result)
	defer v.scheduleWake()
	return result, errors.Join(err, v.player.Prefetch(v.scheduler.Now(), next.NextURL))
}

// HasStarted reports that the player has finished its first interval of the session.
func (v *Viewer) HasStarted() bool { return v.meter.hasStarted }

// Stop closes the connections, and returns the session's measurements after adding them to the result. A call
// before Config.Leave, when a run is interrupted, shortens the schedule. Later events are ignored.
func (v *Viewer) Stop() report.ViewerResult {
	v.endSchedule()
	v.player.Stop(v.scheduler.Now())
	v.isStopped, v.responses = true, nil
	v.wakeTimer.Set(shaper.Never)
	return v.finishSession()
}

func (v *Viewer) endSchedule() {
	v.meter.session.end = max(v.config.Join, min(v.config.Leave, v.scheduler.Now()))
}

func (v *Viewer) finishSession() report.ViewerResult {
	v.renderInBrowser(nil)
	if v.timeline != nil {
		v.result.AddTimeline(v.timeline.stop())
		v.timeline = nil
	}
	return v.meter.finish(v.config.computeCeiling(v.meter.session.end))
}

// GetStatus returns the player's state. Its Latency is the true one, or 0 before the first frame.
func (v *Viewer) GetStatus() player.Status {
	now := v.scheduler.Now()
	status := v.player.GetStatus(now)
	v.scheduleWake()
	switch {
	case !v.meter.hasStarted:
		status.Latency = 0
	case status.State == player.StatePlaying && now-v.meter.displayEnd <= 2*media.PartTarget:
		status.Latency = v.meter.displayEnd - v.meter.captureEnd // The current interval is not reported yet.
	default:
		status.Latency = now - v.meter.captureEnd
	}
	return status
}

// maxDeferral bounds the error of NextActionTime when the RTT falls.
const maxDeferral = 30 * time.Millisecond

// NextActionTime returns the earliest time at which a viewer that has a scheduler to itself can connect, send or
// cancel. What the player does takes the uplink's delay to reach the transport, so the owner may let timers
// accumulate for that long, and run them together while the viewer is in the processor's cache.
func (v *Viewer) NextActionTime() time.Duration {
	timerTime := v.scheduler.NextTime()
	if v.path == nil || timerTime == shaper.Never {
		return timerTime
	}
	actionTime := timerTime + min(v.path.UplinkDelay(), maxDeferral)
	for _, c := range v.connections {
		if c.state == stateUndialed {
			return timerTime
		}
		actionTime = min(actionTime, c.model.NextRequestTime())
	}
	return actionTime
}

// IsConnecting reports that a connection is in its modelled or its real handshake.
func (v *Viewer) IsConnecting() bool {
	return slices.ContainsFunc(v.connections, func(c *connection) bool { return c.state < stateConnected })
}

// Prefetch starts to load the viewer's state into the processor's cache, in breadth-first order.
func (v *Viewer) Prefetch() {
	prefetch.LoadValue(v)
	prefetch.LoadSlice(v.connections)
	prefetch.LoadValue(v.player)
	prefetch.LoadValue(v.path)
	prefetch.LoadSlice(v.responses)
	v.receivedParts.Prefetch()
	for _, c := range v.connections {
		prefetch.LoadValue(c)
		prefetch.LoadValue(c.model)
		prefetch.LoadSlice(c.deliveries)
		c.uplinkMessages.Prefetch()
	}
	if v.path != nil {
		v.path.Prefetch()
		for _, c := range v.connections {
			c.model.Prefetch()
		}
	}
}

func (v *Viewer) wakePlayer() {
	v.wakeTime = shaper.Never
	v.player.HandleTimer(v.scheduler.Now())
	v.scheduleWake()
}

func (v *Viewer) scheduleWake() {
	if wakeTime := v.player.NextWakeTime(); wakeTime != v.wakeTime && !v.isStopped {
		v.wakeTime = wakeTime
		v.wakeTimer.Set(wakeTime)
	}
}

func (v *Viewer) recordPart(part receivedPart) {
	parts := &v.receivedParts
	if part.sessionIndex < v.sessionIndex {
		return
	} else if part.sessionIndex > v.sessionIndex {
		parts = &v.prefetchedParts
	}
	if parts.Len() == maxReceivedPartCount {
		parts.Pop()
	}
	parts.Push(part)
}

// recordInterval measures what the player claims to have displayed against what it has received.
func (v *Viewer) recordInterval(interval *player.Interval) {
	if v.config.OnInterval != nil {
		v.config.OnInterval(*interval)
	}
	for v.receivedParts.Len() > 0 && v.receivedParts.At(0).position.IsBefore(interval.Position) {
		v.receivedParts.Pop()
	}
	for index := range v.receivedParts.Len() {
		if part := v.receivedParts.At(index); part.position == interval.Position && part.rung == interval.Rung {
			captureTime := part.captureTime + interval.Offset
			v.meter.addPlayback(span{interval.Start, interval.End},
				span{captureTime, captureTime + interval.MediaDuration}, interval.Bitrate)
			return
		}
	}
	v.meter.addViolation(interval.Start, fmt.Sprintf("displayed part %v of rung %d, which it had not received", interval.Position, interval.Rung))
}
