package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/store/storetest"
)

// These tests give each node a CPU budget, and each channel an encoder and an edge that react to timeouts as the real ones do.

const (
	encoderTimeout, maxEncoderTimeout = 300 * time.Millisecond, 2400 * time.Millisecond
	maxEncoderBacklog                 = 6 * time.Second
	forwardedDuration                 = 5 * time.Second
	// maxPlayingDelay is the age of the newest confirmed part up to which a channel plays.
	maxPlayingDelay = 1500 * time.Millisecond
)

// show is the encoder and the audience of one channel.
type show struct {
	*channel
	viewerCount int
	// target is the origin that the encoder is connected to, and attempt identifies the connection.
	target  int
	attempt int
	// writer is nil until the connection is accepted. forwarder is nil for a direct connection. server is the
	// process to which the hello was sent last.
	server               *process
	writer               *broadcast
	forwarder            *process
	connectedAt, heardAt time.Duration
	timeout              time.Duration
	// captureTimes holds the capture time of each part.
	captureTimes map[media.Position]time.Duration
	// confirmedCapture is the capture time of the newest part that a timely barrier has confirmed.
	confirmedCapture time.Duration
	isSuspended      bool
	// relay is nil unless the show has a child that probes other origins.
	relay *relay
}

type loadedWorld struct {
	*world
	// shows is in descending order of audience.
	shows []*show
	// neededCores is the CPU time per second that each origin uses without a fault.
	neededCores float64
}

func startLoadedWorld(seed uint64, measuresQueueDelay bool) *loadedWorld {
	w := &loadedWorld{world: newWorld(seed)}
	w.measuresQueueDelay = measuresQueueDelay
	w.startShows(maxHostCount, 20+w.random.IntN(10), 1000)
	return w
}

// startShows replaces the world's hosts and channels, and runs it until every show plays.
func (w *loadedWorld) startShows(hostCount, showsPerHost, maxViewerCount int) {
	w.latency, w.faultsEndedAt, w.locatorCount, w.hosts, w.channels = time.Millisecond, 1, maxHostCount, nil, nil
	w.hasSteadyWorkload = true
	for index := range hostCount {
		w.hosts = append(w.hosts, &host{world: w.world, index: index, capacity: 1000, coreCount: 1, fileSystem: storetest.NewFileSystem(), identity: topology.Node{
			Name: fmt.Sprint("origin-", index), Machine: fmt.Sprint("machine-", index), Zone: fmt.Sprint("zone-", index%3),
		}})
	}
	for index := range hostCount * showsPerHost {
		c := newChannel(w.world, fmt.Sprint("channel-", index))
		c.skipsSequences = false
		s := &show{channel: c, viewerCount: maxViewerCount / (index + 1), target: index % hostCount, captureTimes: map[media.Position]time.Duration{}}
		w.channels, w.shows = append(w.channels, c), append(w.shows, s)
		w.schedule(time.Second+w.drawDuration(time.Millisecond, time.Second), func() {
			s.connect()
			s.run()
		})
	}
	for _, h := range w.hosts {
		h.start()
	}
	w.runUntil(3 * time.Second)
	usedTime := w.sumUsedTime()
	w.runUntil(4 * time.Second)
	w.neededCores = (w.sumUsedTime() - usedTime).Seconds() / float64(hostCount)
}

func (w *loadedWorld) sumUsedTime() (sum time.Duration) {
	for _, h := range w.hosts {
		sum += h.process.processor.usedTime
	}
	return sum
}

// setCPUShare gives each origin a multiple of what it needs without a fault.
func (w *loadedWorld) setCPUShare(share float64) {
	for _, h := range w.hosts {
		if h.coreCount = share * w.neededCores; h.process != nil {
			h.process.processor.coreCount = h.coreCount
		}
	}
}

func (w *loadedWorld) killZone() {
	w.hosts[0].kill(false)
	w.hosts[3].kill(false)
}

// measurePlayingShare runs for duration, and returns the share of that time in which the shows played.
func (w *loadedWorld) measurePlayingShare(shows []*show, duration time.Duration) float64 {
	playingCount, sampleCount := 0, 0
	for end := w.now + duration; w.now < end; w.runUntil(w.now + media.PartTarget) {
		for _, s := range shows {
			if sampleCount++; s.isPlaying() {
				playingCount++
			}
		}
	}
	return float64(playingCount) / float64(sampleCount)
}

func (s *show) isPlaying() bool { return s.world.now-s.confirmedCapture < maxPlayingDelay }

func (s *show) drawOtherHost(index int) int {
	hostCount := len(s.world.hosts)
	return (index + 1 + s.world.random.IntN(hostCount-1)) % hostCount
}

func (s *show) run() {
	w := s.world
	w.schedule(media.PartTarget, s.run)
	s.startBarrier()
	p := s.server
	switch b := s.writer; {
	case b != nil && b.isActive() && (b.isSuspended || s.forwarder != nil && w.now-s.connectedAt > forwardedDuration):
		s.target = b.process.index
		s.connect()
	case p == nil, !p.isRunning(), s.forwarder != nil && !s.forwarder.isRunning(), w.now-s.heardAt > s.timeout, b != nil && (!b.isActive() || b.isStalled):
		if w.now-s.heardAt > s.timeout && b == nil {
			s.timeout = min(2*s.timeout, maxEncoderTimeout)
		}
		s.target = s.drawOtherHost(s.target)
		s.connect()
	default:
		s.sendPart(p)
	}
}

// sendPart also stands for the heartbeat, which tells the encoder its timeout.
func (s *show) sendPart(p *process) {
	w, attempt, b, capturedAt := s.world, s.attempt, s.writer, s.world.now
	if forwarder := s.forwarder; forwarder != nil && b != nil {
		forwarder.execute(func() { forwarder.charge(partCost / 2) })
	}
	p.execute(func() {
		if attempt != s.attempt {
			return
		}
		s.heardAt, s.timeout = w.now, min(max(16*p.node.GetAnnouncedDelay(), encoderTimeout), maxEncoderTimeout)
		if b != nil && b.isActive() && !b.isSuspended && w.now-capturedAt < maxEncoderBacklog {
			p.charge(partCost)
			b.last = b.buildRecord()
			s.captureTimes[b.last.Position] = capturedAt
			b.writer.Append(b.last.Record)
		}
	})
}

func (s *show) connect() {
	if s.writer != nil {
		s.writer.isStalled = false
	}
	s.attempt, s.connectedAt = s.attempt+1, s.world.now
	s.writer, s.forwarder, s.heardAt, s.timeout = nil, nil, s.world.now, max(s.timeout, encoderTimeout)
	s.sendHello(s.world.hosts[s.target].process, s.attempt)
}

func (s *show) sendHello(p *process, attempt int) {
	if s.server = p; p != nil {
		p.executeAfter(s.world.latency, func() {
			p.charge(handshakeCost)
			s.acquireWriter(p, attempt)
		})
	}
}

func (s *show) acquireWriter(p *process, attempt int) {
	if attempt != s.attempt {
		return
	}
	request := &partlog.AcquireRequest{Channel: s.name, ChannelID: s.id, ChannelRevision: s.keyRevision}
	p.requests = append(p.requests, request)
	p.node.Acquire(*request, func(writer *partlog.Writer, err error) {
		p.requests = slices.DeleteFunc(p.requests, func(other *partlog.AcquireRequest) bool { return other == request })
		remote, isRemote := errors.AsType[*partlog.RemoteWriterError](err)
		switch {
		case attempt != s.attempt:
		case err == nil:
			s.writer = p.writers[writer]
		case isRemote && s.forwarder == nil:
			s.forwarder = p
			p.charge(handshakeCost)
			s.sendHello(s.world.findHost(remote.NodeName).process, attempt)
		case errors.Is(err, partlog.ErrOverloaded), errors.Is(err, partlog.ErrPending):
			p.executeAfter(0, func() { s.acquireWriter(p, attempt) })
		default:
			s.target = s.drawOtherHost(s.target)
			s.connect()
		}
	})
}

func (s *show) startBarrier() {
	w, startedAt := s.world, s.world.now
	if !s.state.HasWriter() || s.isSuspended && w.drawEvent(0.75) {
		return
	}
	p, check := w.findHost(s.state.WriterName()).process, s.startBarrierCheck()
	if p == nil {
		return
	}
	p.execute(func() {
		p.node.ObserveViewerCount(s.name, s.viewerCount)
		p.node.Confirm(s.name, func(result partlog.Confirmation) {
			p.charge(sendCost)
			check(result)
			s.relay.observeBarrier(startedAt, result)
			if s.isSuspended = result.IsSuspended; result.Status == partlog.BarrierConfirmed && w.now-startedAt < 600*time.Millisecond {
				s.confirmedCapture = max(s.confirmedCapture, s.captureTimes[result.Position])
			}
		})
	})
}

func forEachLoadedWorld(t *testing.T, test func(t *testing.T, w *loadedWorld)) {
	for offset := range max(*seedCount/1000, 1) {
		t.Run(fmt.Sprint("seed=", *firstSeed+offset), func(t *testing.T) {
			t.Parallel()
			test(t, startLoadedWorld(*firstSeed+offset, true))
		})
	}
}

func TestMostWatchedChannelsPlayWithHalfOfTheCPU(t *testing.T) {
	t.Parallel()
	forEachLoadedWorld(t, func(t *testing.T, w *loadedWorld) {
		w.setCPUShare(0.5)
		w.runUntil(w.now + 6*time.Second)
		require.GreaterOrEqual(t, w.measurePlayingShare(w.shows[:2*maxHostCount], 8*time.Second), 0.95)
		unexplained := slices.DeleteFunc(slices.Clone(w.shows), func(s *show) bool { return s.isPlaying() || s.isSuspended })
		require.Less(t, len(unexplained), len(w.shows)/5, "only channels that are resuming neither play nor give a reason")
		require.Equal(t, len(w.shows), w.countTakeovers()-w.outcomes["takeover: stores"], "no channel changes its first writer")
		require.Less(t, w.outcomes["takeover: stores"], len(w.shows)/20)
	})
}

func TestMarginalChannelsAreNotSuspendedRepeatedly(t *testing.T) {
	t.Parallel()
	forEachLoadedWorld(t, func(t *testing.T, w *loadedWorld) {
		w.setCPUShare(0.75)
		w.runUntil(w.now + 10*time.Second)
		previousCount := w.outcomes[suspendedOutcome]
		require.Greater(t, previousCount, len(w.shows)/5)
		require.Greater(t, w.measurePlayingShare(w.shows, 15*time.Second), 0.6)
		require.Less(t, w.outcomes[suspendedOutcome]-previousCount, len(w.shows)/5)
	})
}

func TestClusterRecoversFromAnyOverload(t *testing.T) {
	t.Parallel()
	forEachLoadedWorld(t, func(t *testing.T, w *loadedWorld) {
		share := w.drawDuration(10*time.Millisecond, 900*time.Millisecond).Seconds()
		duration, losesZone := w.drawDuration(2*time.Second, 20*time.Second), w.drawEvent(0.5)
		t.Logf("%d channels have %.2f of their CPU time for %v; a zone is lost: %t", len(w.shows), share, duration, losesZone)
		if w.setCPUShare(share); losesZone {
			w.schedule(time.Duration(w.random.Int64N(int64(duration))), w.killZone)
		}
		w.runUntil(w.now + duration)
		w.setCPUShare(3) // A survivor may have taken over as many channels as it had.
		for _, h := range w.hosts {
			h.start()
		}
		w.runUntil(w.now + 10*time.Second)
		require.InDelta(t, 1, w.measurePlayingShare(w.shows, 2*time.Second), 0)
	})
}

// measureSurvivorsAfterZoneLoss kills a zone, and returns the playing share of the shows whose writer is in another.
func (w *loadedWorld) measureSurvivorsAfterZoneLoss() float64 {
	w.setCPUShare(1.8) // The mean survivor takes on half as many channels again, and the unluckiest more.
	w.killZone()
	survivors := slices.DeleteFunc(slices.Clone(w.shows), func(s *show) bool { return w.findHost(s.state.WriterName()).process == nil })
	return w.measurePlayingShare(survivors, 5*time.Second)
}

// With these seeds, one survivor gets up to twice its channels. See journal/bugs/hang-601-zone-loss-saturates-one-survivor.md.
func TestSurvivorPassesItsExcessOfTakeoversOn(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{7913073932, 7913073991, 7913074129, 7913074137} {
		require.InDelta(t, 1, startLoadedWorld(seed, true).measureSurvivorsAfterZoneLoss(), 0, "seed %d", seed)
	}
}

func TestZoneLossStopsNoChannelWhoseWriterSurvives(t *testing.T) {
	t.Parallel()
	forEachLoadedWorld(t, func(t *testing.T, w *loadedWorld) {
		require.InDelta(t, 1, w.measureSurvivorsAfterZoneLoss(), 0)
		require.GreaterOrEqual(t, w.measurePlayingShare(w.shows, 3*time.Second), 0.85)
	})
}

// The tests above would also pass in a model that cannot be overloaded.
func TestModelCollapsesWithoutQueueDelays(t *testing.T) {
	t.Parallel()
	w := startLoadedWorld(1, false)
	w.setCPUShare(0.5)
	w.runUntil(w.now + 6*time.Second)
	require.Less(t, w.measurePlayingShare(w.shows[:2*maxHostCount], 4*time.Second), 0.05)

}

func TestStarvedOriginHandsOverItsMostWatchedChannelsFirst(t *testing.T) {
	t.Parallel()
	forEachLoadedWorld(t, func(t *testing.T, w *loadedWorld) {
		w.setCPUShare(3)
		w.runUntil(w.now + partlog.HoldDownPeriod)
		starved := w.findHost(w.shows[0].state.WriterName())
		ownShows := slices.DeleteFunc(slices.Clone(w.shows), func(s *show) bool { return s.state.WriterName() != starved.identity.Name })
		starved.process.processor.coreCount = 0.5 * w.neededCores
		w.runUntil(w.now + 3*time.Second)
		require.NotEqual(t, starved.identity.Name, w.shows[0].state.WriterName())
		w.runUntil(w.now + time.Second)
		require.GreaterOrEqual(t, w.measurePlayingShare(ownShows, 6*time.Second), 0.9)
	})
}
