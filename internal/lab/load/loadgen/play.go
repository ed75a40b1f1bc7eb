package loadgen

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/url"
	"path"
	"slices"
	"time"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/load/baseline"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/lab/load/httpclient"
	"vaselka/internal/lab/load/viewer"
	"vaselka/internal/lab/network/shaper"
	"vaselka/internal/transport/eventloop"
	"vaselka/player"
)

// playStartTimeout is the time without a first frame after which Play fails.
const playStartTimeout = 10 * time.Second

// PlayConfig describes a single viewer.
type PlayConfig struct {
	// URL is a multivariant playlist.
	URL       string
	Algorithm string
	// Duration is 0 to play until the broadcast ends.
	Duration  time.Duration
	UsesHTTP2 bool
	TLSConfig *tls.Config
	// VerifiesMedia requires every frame to be the synthetic encoder's.
	VerifiesMedia bool
	// Output receives one line of statistics per second, and one per cue.
	Output io.Writer
}

// watcher drives one player directly, because it has neither a shaper nor true capture times.
type watcher struct {
	transport
	config    PlayConfig
	player    *player.Player
	startTime time.Time
	// requests holds the state of the outstanding requests.
	requests map[player.RequestID]*watchedRequest

	nextLineTime time.Duration
	// firstInterval and lastInterval are zero before the first frame.
	firstInterval, lastInterval player.Interval
	displayedTime               time.Duration
	err                         error
}

type watchedRequest struct {
	player.Request
	byteCount int
}

// Play watches one channel until its end, config.Duration or the end of ctx.
func Play(ctx context.Context, config PlayConfig) error {
	parsed, err := url.Parse(config.URL)
	if err != nil {
		return err
	}
	algorithm, err := baseline.Find(config.Algorithm)
	if err != nil {
		return err
	}
	w := &watcher{config: config, startTime: time.Now(), requests: map[player.RequestID]*watchedRequest{}, nextLineTime: time.Second}
	if w.player, err = player.New(player.Config{URL: config.URL, Algorithm: algorithm, Seed: rand.Uint64()}, w); err != nil {
		return err
	}
	loop, err := eventloop.New()
	if err != nil {
		return err
	}
	w.transport = transport{
		network: &network{loop: loop, cache: newContentCache(), usesHTTP2: config.UsesHTTP2, tlsConfig: config.TLSConfig, readsSendTimes: true},
		sink:    w,
		channel: &channel{id: encoder.HashChannel(path.Base(path.Dir(parsed.Path)))}, verifiesMedia: config.VerifiesMedia,
	}
	loop.SetSchedule(w)
	w.player.Start(0)
	defer context.AfterFunc(ctx, loop.Stop)()
	if err := loop.Run(); err != nil {
		return err
	}
	if invalidBodies := w.network.traffic.InvalidBodies; len(invalidBodies) > 0 {
		return fmt.Errorf("%d responses are invalid, such as %s", invalidBodies.Count(), slices.Min(slices.Collect(maps.Keys(invalidBodies))))
	}
	return w.err
}

func (w *watcher) time() time.Duration { return w.network.loop.Now().Sub(w.startTime) }

// Timeout implements eventloop.Schedule.
func (w *watcher) Timeout(now time.Time) time.Duration {
	return min(w.player.NextWakeTime(), w.nextLineTime) - now.Sub(w.startTime)
}

// RunUntil implements eventloop.Schedule.
func (w *watcher) RunUntil(time.Time) {
	now := w.time()
	if w.player.NextWakeTime() <= now {
		w.player.HandleTimer(now)
	}
	if now < w.nextLineTime {
		return
	}
	w.nextLineTime = now.Truncate(time.Second) + time.Second
	status := w.player.GetStatus(now)
	w.printStatus(now, status)
	isOver := status.State == player.StateEnded || w.config.Duration > 0 && now >= w.config.Duration
	if w.displayedTime == 0 && (isOver || now >= playStartTimeout) {
		isOver, w.err = true, w.explainFailure(now)
	}
	if isOver {
		w.player.Stop(now)
		w.nextLineTime = shaper.Never
		w.network.loop.Stop()
	}
}

func (w *watcher) explainFailure(now time.Duration) error {
	err := fmt.Errorf("%s showed no frame in %.0f s", w.config.URL, now.Seconds())
	for _, message := range slices.Sorted(maps.Keys(w.network.traffic.Failures)) {
		err = errors.Join(err, errors.New(message))
	}
	return err
}

// printStatus takes the latency from program dates, so it includes any error of this machine's wall clock.
func (w *watcher) printStatus(now time.Duration, status player.Status) {
	if w.displayedTime == 0 {
		fmt.Fprintf(w.config.Output, "%4.0f s  %s\n", now.Seconds(), status.State)
		return
	}
	last := w.lastInterval
	fmt.Fprintf(w.config.Output,
		"%4.0f s  %-7s  part %v  %4d kbit/s  latency %.2f s  buffer %.2f s  rate %.2f  link %.1f Mbit/s  stalled %.1f s  %s\n",
		now.Seconds(), status.State, last.Position, last.Bitrate/1000,
		w.startTime.Add(now).Sub(last.CaptureDate.Add(last.MediaDuration)).Seconds(), status.Buffer.Seconds(), status.Rate,
		status.Throughput/1e6, w.stallTime(now, status.State).Seconds(), status.Server)
}

// stallTime returns the time without progress since the first frame. An interval is reported only after its end,
// so the time since the last one is a stall only while the player is stalled.
func (w *watcher) stallTime(now time.Duration, state player.State) time.Duration {
	if state != player.StateStalled {
		now = w.lastInterval.End
	}
	return now - w.firstInterval.Start - w.displayedTime
}

func (w *watcher) ReportInterval(interval player.Interval) {
	if w.displayedTime == 0 {
		w.firstInterval = interval
	}
	w.lastInterval = interval
	w.displayedTime += interval.End - interval.Start
}

func (w *watcher) ReportCue(cue player.Cue) {
	fmt.Fprintf(w.config.Output, "%4.0f s  cue %q", w.time().Seconds(), cue.ID)
	for _, attribute := range cue.Attributes {
		fmt.Fprintf(w.config.Output, " %s=%q", attribute.Name, attribute.Value)
	}
	if cue.EndReason != "" {
		fmt.Fprint(w.config.Output, " ended: ", cue.EndReason)
	}
	fmt.Fprintln(w.config.Output)
}

func (w *watcher) Send(request player.Request) {
	w.requests[request.ID] = &watchedRequest{Request: request}
	w.transport.Send(request)
}

func (w *watcher) Cancel(id player.RequestID) {
	delete(w.requests, id)
	w.transport.Cancel(id)
}

func (w *watcher) Close(id player.ConnectionID) {
	maps.DeleteFunc(w.requests, func(_ player.RequestID, request *watchedRequest) bool { return request.Connection == id })
	w.transport.Close(id)
}

// catchUp has nothing to do, because RunUntil precedes every event.
func (w *watcher) catchUp() {}

func (w *watcher) startRead() {}

func (w *watcher) finishEvent() {}

func (w *watcher) isSwiping() bool { return false }

func (w *watcher) observePlaylist(*channel, *player.Playlist) {}

func (w *watcher) cancel(conn httpclient.Conn, d *download) { conn.Cancel(d) }

func (w *watcher) send(conn httpclient.Conn, d *download) { conn.Send(d.name, d) }

func (w *watcher) HandleConnected(id player.ConnectionID) { w.player.HandleConnected(w.time(), id) }

func (w *watcher) HandleDisconnected(id player.ConnectionID) {
	w.Close(id)
	w.player.HandleDisconnected(w.time(), id)
}

func (w *watcher) HandleHeaders(id player.RequestID, status int) {
	w.player.HandleHeaders(w.time(), id, status)
}

func (w *watcher) HandleRefusal(id player.RequestID, status int, reason string) {
	delete(w.requests, id)
	w.player.HandleRefusal(w.time(), id, status, reason)
}

func (w *watcher) HandleBody(id player.RequestID, byteCount int) {
	request := w.requests[id]
	request.byteCount += byteCount
	w.player.HandleProgress(w.time(), id, request.byteCount)
}

func (w *watcher) handlePart(d *download, _ *history.Media) {
	if request := &d.request; request.Kind == player.RequestSegment {
		w.player.HandleChunk(w.time(), request.ID, w.requests[request.ID].byteCount)
	}
}

func (w *watcher) HandleEnd(id player.RequestID, document viewer.Document) {
	request := w.requests[id]
	delete(w.requests, id)
	switch request.Kind {
	case player.RequestMultivariant:
		w.player.HandleMultivariant(w.time(), id, document.Multivariant)
	case player.RequestPlaylist:
		w.player.HandleSendTime(id, document.SendTime)
		w.player.HandleUpstreamDelay(id, document.UpstreamDelay)
		w.player.HandleCDNAdvice(id, document.CDNAdvice)
		w.player.HandleBitrateCeiling(id, document.BitrateCeiling)
		w.player.HandlePlaylist(w.time(), id, document.Playlist)
	default:
		w.player.HandleComplete(w.time(), id, request.byteCount)
	}
}

func (w *watcher) HandleFailure(id player.RequestID) {
	delete(w.requests, id)
	w.player.HandleFailure(w.time(), id)
}
