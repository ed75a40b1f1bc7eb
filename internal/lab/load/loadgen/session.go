package loadgen

import (
	"encoding/binary"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/experiment/report"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/content"
	"vaselka/internal/lab/load/httpclient"
	"vaselka/internal/lab/load/viewer"
	"vaselka/internal/lab/network/shaper"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/prefetch"
	"vaselka/player"
)

// maxInputWait is the time for which a viewer's input may wait for its turn in the loop.
const maxInputWait = media.PartTarget

// session connects a viewer to its transport.
type session struct {
	*viewer.Viewer
	worker    *worker
	transport transport
	// scheduler runs the viewer behind the worker's clock, until wakeTimer or a socket event. It is unused by a viewer
	// on a shared link, whose events must stay in order with those of the others.
	scheduler shaper.Scheduler
	wakeTimer shaper.Timer
	// actionTime is the viewer's NextActionTime as of its suspension.
	actionTime, leaveTime time.Duration
	// runsAhead is off for a recorded session, whose send times must be those of the socket.
	runsAhead bool
	lookahead lookahead
	// isSwipe reports that the viewer has come from another channel.
	isSwipe bool
	// measuresDelay is set for an unshaped viewer. It measures each part from nextPosition on, if its last frame was
	// due at the origin after measurementStart.
	measuresDelay    bool
	measurementStart time.Duration
	nextPosition     player.Position
}

// formatURL returns the multivariant playlist of a channel. Viewers are spread over the routers.
func (c *Config) formatURL(planned scenario.Viewer, channel int) string {
	baseURL := c.PlaybackURLs[planned.Seed%uint64(len(c.PlaybackURLs))]
	if c.findRegion(planned) != nil {
		baseURL = c.listRouterURLs(planned)[0]
	}
	playlistURL := baseURL + hls.PathPrefix + c.Scenario.Channels.FormatName(channel) + "/" + hls.MultivariantName
	query := url.Values{}
	if c.Location != "" {
		query.Set("location", c.Location)
	}
	return strings.TrimSuffix(playlistURL+"?"+query.Encode(), "?")
}

func (c *Config) selectSourceAddress(planned scenario.Viewer) netip.Addr {
	prefix := c.SourcePrefix
	if region := c.findRegion(planned); region != nil && region.SourcePrefix.IsValid() {
		prefix = region.SourcePrefix
	}
	if !prefix.IsValid() {
		return netip.Addr{}
	}
	address := prefix.Masked().Addr().As4()
	binary.BigEndian.PutUint32(address[:], binary.BigEndian.Uint32(address[:])|uint32(planned.Seed)>>prefix.Bits())
	return netip.AddrFrom4(address)
}

func (w *worker) newSession(planned scenario.Session, config viewer.Config) (*session, error) {
	s := &session{worker: w, measuresDelay: config.Path.Trace == nil}
	s.transport = transport{
		network: &w.network, sink: s, aliases: w.config.PlaybackURLs,
		verifiesMedia: true, sourceAddress: w.config.selectSourceAddress(planned.Viewer),
	}
	if s.transport.region = w.config.findRegion(planned.Viewer); s.transport.region != nil {
		s.transport.aliases = w.config.listRouterURLs(planned.Viewer)
	}
	if w.config.packets != nil && config.Path.Trace != nil {
		s.transport.attachment = w.config.packets.Attach(config.Path)
	}
	s.selectChannel(planned, &config)
	if s.transport.isObserver = w.runsProbes || s.transport.recording != nil; !s.transport.isObserver {
		s.transport.discardedShare = 1 - w.config.Scenario.VerifiedShare
	}
	s.runsAhead = config.IsModelled && w.network.usesHTTP2 && config.Path.SharedLink == nil && s.transport.recording == nil
	scheduler := &s.scheduler
	if config.Path.SharedLink != nil {
		scheduler = &w.scheduler
	}
	s.wakeTimer = w.scheduler.NewTimer(s.wake)
	var err error
	s.Viewer, err = viewer.New(scheduler, config, &s.transport, w.result.Viewers)
	return s, err
}

// selectChannel precedes the join and each swipe.
func (s *session) selectChannel(planned scenario.Session, config *viewer.Config) {
	w := s.worker
	s.measurementStart, s.leaveTime, s.nextPosition = config.Join+viewer.JoinGrace, config.Leave, player.Position{}
	if s.transport.selectChannels(&w.config.Scenario.Channels, planned); planned.NextChannel != 0 {
		w.network.traffic.Swipes.PrefetchCount++
	}
	if planned.IsRecorded && w.config.Recorder != nil {
		s.transport.recording, w.network.hasRecordedSessions = w.startRecording(planned, *config), true
		config.OnInterval = s.transport.recording.addInterval
	}
}

func (s *session) swipe(planned scenario.Session, config viewer.Config) error {
	s.selectChannel(planned, &config)
	previous, err := s.Swipe(config)
	s.recordSwipe(previous)
	s.isSwipe = true
	return err
}

func (s *session) recordSwipe(ended report.ViewerResult) {
	if s.isSwipe {
		s.worker.network.traffic.Swipes.AddSession(ended)
	}
}

// wake runs the model when its timer is due, so that the timer delay covers every action of a viewer. It first reads input
// that has waited for maxInputWait, which the player would take for silence. In an ordinary burst, that would only delay the other timers.
func (s *session) wake() {
	w := s.worker
	if w.selectSession(nil); s.actionTime > w.now {
		// Only a write is due, which needs none of the viewer's state.
		s.lookahead.flush()
		s.wakeTimer.Set(s.actionTime)
		return
	}
	if w.selectSession(s); s.runsAhead {
		if inputStart, hasInput := s.transport.findQueuedInput(); hasInput && w.now-inputStart.Sub(w.config.StartTime) >= maxInputWait {
			s.transport.handleQueuedInput()
		}
	}
	s.catchUp()
}

// startRead gives the model its input at the time that it arrived, however long it has waited for the loop.
func (s *session) startRead() {
	eventTime := s.worker.network.loop.EventTime().Sub(s.worker.config.StartTime)
	s.worker.inputDelays.add(eventTime, s.worker.now, socketDelayResolution)
	if !s.runsAhead {
		s.catchUp()
		return
	}
	s.worker.selectSession(s)
	s.scheduler.RunUntil(eventTime)
}

// catchUp must precede every use of the viewer.
func (s *session) catchUp() {
	s.worker.selectSession(s)
	s.scheduler.RunUntil(s.worker.now)
}

func (s *session) prefetch() {
	prefetch.LoadValue(s)
	prefetch.LoadSlice(s.transport.downloads)
	prefetch.LoadSlice(s.transport.connections)
	prefetch.LoadValue(s.transport.channel)
	s.scheduler.Prefetch()
	s.Prefetch()
	for _, d := range s.transport.downloads {
		prefetch.LoadValue(d)
	}
	for _, d := range s.transport.downloads {
		prefetch.LoadSlice(d.name)
	}
}

func (s *session) finishEvent() { s.worker.selectSession(nil) }

// suspend follows the last of the events that the session handles together.
func (s *session) suspend() {
	if s.runsAhead {
		s.scheduler.RunUntil(s.worker.now)
		s.runAhead()
	}
	if s.actionTime = shaper.Never; s.scheduler.NextTime() != shaper.Never {
		s.actionTime = s.NextActionTime()
	}
	s.wakeTimer.Set(min(s.actionTime, s.lookahead.nextFlushTime()))
}

func (s *session) send(conn httpclient.Conn, d *download) {
	switch d.sendTime = max(s.worker.now, s.scheduler.Now()); {
	case s.runsAhead && d.isHeld():
		s.lookahead.queueHeld(conn, d)
		conn.SendLater(d.name, d)
	case s.runsAhead:
		s.lookahead.queue(conn, d.sendTime)
		conn.SendLater(d.name, d)
	case d.record != nil:
		conn.SendLater(d.name, d)
		conn.Flush()
	default:
		conn.Send(d.name, d)
	}
}

func (s *session) cancel(conn httpclient.Conn, d *download) {
	if s.runsAhead {
		s.lookahead.queue(conn, s.scheduler.Now())
		conn.CancelLater(d)
	} else {
		conn.Cancel(d)
	}
}

func (s *session) isSwiping() bool { return s.isSwipe && !s.HasStarted() }

func (w *worker) startRecording(planned scenario.Session, config viewer.Config) *recording {
	const ordinalBitCount = 20
	isShaped := config.Path.Trace != nil
	started := &recording{
		recorder: w.config.Recorder, viewerID: uint64(planned.Slot)<<ordinalBitCount | uint64(planned.Ordinal),
		channel: w.config.Scenario.Channels.FormatName(planned.Channel), startTime: history.ConvertTime(w.config.StartTime),
		hasLinkDelay: isShaped && !config.IsModelled,
	}
	isDefaultPlayer := config.Player.Algorithm == nil || config.Player.Algorithm == player.DefaultAlgorithm
	isPromisedNetwork := !isShaped || w.config.Population.IsReferenceMix() && config.Path.SharedLink == nil
	started.recorder.Record(history.Event{Viewer: &history.Viewer{
		ID: started.viewerID, Client: "player", Loop: w.number, LeaveTime: started.startTime.Add(config.Leave), IsShaped: isShaped,
		// Probes would flatter the median.
		IsQualityPromised: isDefaultPlayer && isPromisedNetwork && !w.runsProbes,
	}})
	return started
}

func (s *session) handlePart(d *download, part *history.Media) {
	w, position := s.worker, d.request.Position
	ingestTime := content.GetIngestTime(part).Sub(w.config.StartTime) + d.channel.extraSourceDelay
	if ingestTime > d.sendTime && s.transport.attachment == nil {
		w.result.SocketDelays.add(ingestTime, w.now, socketDelayResolution)
	}
	if s.measuresDelay && d.channel == s.transport.channel && !d.request.IsPrefetch &&
		!position.IsBefore(s.nextPosition) && ingestTime > s.measurementStart {
		s.nextPosition = player.Position{Sequence: position.Sequence, Part: position.Part + 1}
		arrival := w.network.loop.LatestArrival()
		if arrival.IsZero() {
			arrival = time.Now()
		}
		w.result.DeliveryDelays.add(ingestTime, arrival.Sub(w.config.StartTime), delayResolution)
	}
	s.HandlePartEnd(d.request.ID, content.GetCaptureTime(part).Sub(w.config.StartTime))
}
