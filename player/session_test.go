package player_test

import (
	"cmp"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/load/baseline"
	"vaselka/internal/media"
	"vaselka/player"
)

const deadline = 3 * time.Second

type event struct {
	time time.Duration
	run  func()
}

type receivedPart struct {
	position player.Position
	rung     int
}

// session runs one player against a channel, a router and edges in virtual time. It checks the driver's contract,
// and that every displayed frame is decodable and later than the previous one.
type session struct {
	t       require.TestingT
	player  *player.Player
	channel *channel
	now     time.Duration
	events  []event

	roundTrip       time.Duration
	bandwidth       float64
	edgeClockOffset time.Duration
	// upstreamDelay is the time from the writer to every edge, which report it too long by upstreamDelayError.
	// It follows nextUpstreamDelay from the next part on.
	upstreamDelay, nextUpstreamDelay, upstreamDelayError time.Duration
	linkFreeTime                                         time.Duration
	bitrateCeiling                                       int
	// channelCount is 2 once the test has prefetched or changed the channel.
	channelCount      int
	retryAfter        string
	hasConnectionPool bool
	isOffline         bool
	isSuspended       bool
	edges             [2]string
	// remoteRoundTrip, unless it is 0, adds an edge in another region whose round trip is that much longer.
	remoteRoundTrip time.Duration
	cdn             cdnState
	// isWatchedOnEdges makes every edge have viewers of every channel.
	isWatchedOnEdges bool
	// streamQuery follows each URL of a multivariant playlist.
	streamQuery string
	faults      map[string]serverFault
	connections map[player.ConnectionID]*testConnection
	outstanding map[player.RequestID]player.Request
	held        []*heldRequest

	requests []player.Request
	received map[receivedPart]bool
	// bodies holds the responses that are neither decoded nor cancelled.
	bodies       map[player.RequestID]bool
	decoded      map[receivedPart]bool
	initIDs      map[int]uint64
	receiveTime  time.Duration
	intervals    []player.Interval
	cueTimes     map[string][]time.Duration
	cues         []player.Cue
	connectCount int
	// refusedCount of those connections went to a killed server.
	refusedCount int
	timerCount   int

	isChangingChannel bool
	// log is nil unless the session is recorded.
	log *eventLog
}

// newSession returns a session whose player starts with the first call of runFor.
func newSession(t require.TestingT, algorithmName string) *session {
	algorithm, err := baseline.Find(algorithmName)
	require.NoError(t, err)
	return newConfiguredSession(t, player.Config{URL: routerURL, Algorithm: algorithm, Seed: 1}, nil)
}

func newConfiguredSession(t require.TestingT, config player.Config, log *eventLog) *session {
	s := &session{
		t: t, log: log, channel: newChannel(), roundTrip: 50 * time.Millisecond, bandwidth: 20e6, edges: [2]string{primary, backup},
		faults: map[string]serverFault{}, connections: map[player.ConnectionID]*testConnection{},
		outstanding: map[player.RequestID]player.Request{}, received: map[receivedPart]bool{},
		retryAfter: "1", hasConnectionPool: config.HasConnectionPool, cueTimes: map[string][]time.Duration{}, channelCount: 1,
		bodies: map[player.RequestID]bool{}, decoded: map[receivedPart]bool{}, initIDs: map[int]uint64{},
	}
	s.cdn.errorExpiries = map[string]time.Duration{}
	var driver player.Driver = s
	if log != nil {
		driver = recordingDriver{s}
	}
	var err error
	s.player, err = player.New(config, driver)
	require.NoError(t, err)
	s.runAt(0, s.publishPart)
	s.runFor(8*time.Second + 70*time.Millisecond)
	s.runAt(s.now, func() {
		s.player.Start(s.now)
		s.recordCall("load", config.URL)
	})
	return s
}

// publishPart runs at the pace of the host's uplink, which moves the backlog towards channel.targetBacklog.
func (s *session) publishPart() {
	if !s.channel.isStopped {
		s.publish(media.KindPart, partDuration)
	}
	change := min(max(s.channel.targetBacklog-s.channel.backlog, -partDuration/2), partDuration/4)
	upstreamChange := max(s.nextUpstreamDelay-s.upstreamDelay, -partDuration/2)
	s.runAt(s.now+partDuration+change+upstreamChange, func() {
		s.channel.backlog += change
		s.upstreamDelay += upstreamChange
		s.publishPart()
	})
}

func (s *session) publish(kind media.Kind, duration time.Duration) {
	s.channel.append(kind, s.now-sourceDelay-s.upstreamDelay-s.channel.backlog-duration, duration)
	s.serveHeld()
}

func (s *session) runAt(eventTime time.Duration, run func()) {
	index, _ := slices.BinarySearchFunc(s.events, eventTime, func(other event, eventTime time.Duration) int {
		return cmp.Or(cmp.Compare(other.time, eventTime), -1)
	})
	s.events = slices.Insert(s.events, index, event{eventTime, run})
}

func (s *session) runFor(duration time.Duration) {
	for endTime := s.now + duration; s.now < endTime; {
		next := s.events[0]
		switch wakeTime := s.player.NextWakeTime(); {
		case wakeTime < min(next.time, endTime) && !s.isSuspended:
			s.now = max(s.now, wakeTime)
			s.timerCount++
			s.player.HandleTimer(s.now)
			s.recordCall("handleTimer")
			require.Greater(s.t, s.player.NextWakeTime(), s.now)
		case next.time < endTime:
			s.now, s.events = next.time, s.events[1:]
			next.run()
		default:
			s.now = endTime
		}
	}
	if !s.isSuspended {
		s.getStatus()
	}
}

// runUntilPart runs until the channel's next part has the given index.
func (s *session) runUntilPart(partIndex int) {
	for s.channel.next.Part != partIndex {
		s.runFor(partDuration)
	}
}

// runAbsence publishes gapCount gap segments in place of the host's media, which resumes after a discontinuity.
func (s *session) runAbsence(gapCount int) {
	s.channel.isStopped = true
	s.channel.endSegment()
	for range gapCount {
		s.runFor(time.Second)
		s.publish(media.KindGap, time.Second)
	}
	s.channel.next.DiscontinuityCount++
	s.channel.isStopped = false
}

func (s *session) getStatus() player.Status { return s.player.GetStatus(s.now) }

// changeChannel resets the decoder. Every channel of the test has the same records.
func (s *session) changeChannel(url string) {
	s.isChangingChannel, s.channelCount = true, 2
	s.decoded, s.initIDs = map[receivedPart]bool{}, map[int]uint64{}
	require.NoError(s.t, s.player.ChangeChannel(s.now, url))
	s.recordCall("load", url)
	s.isChangingChannel, s.intervals = false, nil
}

func (s *session) prefetch(url string) {
	s.channelCount = 2
	require.NoError(s.t, s.player.Prefetch(s.now, url))
	s.recordCall("prefetch", url)
}

// Decode implements player.Decoder.
func (s *session) Decode(body player.Media) {
	require.True(s.t, s.bodies[body.Request] || body.Kind == player.RequestSegment, "request %d has no body", body.Request)
	delete(s.bodies, body.Request)
	if body.Kind == player.RequestInit {
		s.initIDs[body.Rung] = body.Part.InitID
		return
	}
	part := receivedPart{body.Part.Position, body.Rung}
	require.True(s.t, s.received[part], "decoded %v before it arrived", part)
	require.Equal(s.t, body.Part.InitID, s.initIDs[body.Rung], "init section of %v", part)
	require.Equal(s.t, s.channel.records[s.channel.findIndex(part.position)].InitID, body.Part.InitID, "InitID of %v", part)
	if index := s.channel.findIndex(part.position); part.position.Part == 0 && !s.channel.records[index].Parts[0].IsIndependent {
		require.True(s.t, s.decoded[receivedPart{s.channel.records[index-1].Position, body.Rung}], "decoded %v without its reference", part)
	}
	s.decoded[part] = true
}

// ReportInterval implements player.Driver.
func (s *session) ReportInterval(interval player.Interval) {
	if s.isChangingChannel {
		return
	}
	for part := range interval.Position.Part + 1 {
		reference := receivedPart{player.Position{Sequence: interval.Position.Sequence, Part: part}, interval.Rung}
		require.True(s.t, s.decoded[reference], "displayed %v without %v", interval.Position, reference)
	}
	if len(s.intervals) > 0 {
		previous := s.intervals[len(s.intervals)-1]
		require.GreaterOrEqual(s.t, interval.Start, previous.End)
		require.GreaterOrEqual(s.t, s.captureTime(interval), s.captureTime(previous)+previous.MediaDuration)
	}
	s.intervals = append(s.intervals, interval)
}

// ReportCue implements player.Driver.
func (s *session) ReportCue(cue player.Cue) {
	s.cueTimes[cue.ID], s.cues = append(s.cueTimes[cue.ID], s.now), append(s.cues, cue)
}

func (s *session) captureTime(interval player.Interval) time.Duration {
	return s.channel.captureTimes[interval.Position] + interval.Offset
}

// latency returns the true latency of the newest interval.
func (s *session) latency() time.Duration {
	last := s.intervals[len(s.intervals)-1]
	return last.Start - s.captureTime(last)
}

// requireReach runs for duration, and requires that all but allowedMiss of the media published meanwhile is
// displayed within the deadline.
func (s *session) requireReach(duration, allowedMiss time.Duration) {
	firstIndex := len(s.channel.records)
	s.runFor(duration)
	missed := map[player.Position]time.Duration{}
	for _, record := range s.channel.records[firstIndex:] {
		if record.Kind == media.KindPart {
			missed[record.Position] = media.TicksToDuration(record.Duration)
		}
	}
	require.NotEmpty(s.t, missed)
	s.runFor(deadline)
	for _, interval := range s.intervals {
		if interval.End-s.captureTime(interval)-interval.MediaDuration <= deadline {
			missed[interval.Position] -= interval.MediaDuration
		}
	}
	var total time.Duration
	for _, remainder := range missed {
		total += max(0, remainder)
	}
	require.LessOrEqual(s.t, total, allowedMiss, "missed media")
}
