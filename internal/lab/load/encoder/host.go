package encoder

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/network/shaper/tun"
	"vaselka/internal/media"
	"vaselka/internal/origin/native"
	"vaselka/internal/transport/wait"
)

// Protocol is how a host sends its stream.
type Protocol string

// The protocols. A Host sends RTMP and SRT through ffmpeg, and then only one rung. When ffmpeg exits, a new session
// starts at the next address.
const (
	ProtocolNative Protocol = ""
	ProtocolRTMP   Protocol = "rtmp"
	ProtocolSRT    Protocol = "srt"
	// ProtocolWHIP needs the real encoder of package camera.
	ProtocolWHIP Protocol = "whip"
)

// HostConfig configures the synthetic encoder of one channel.
type HostConfig struct {
	Channel   string
	StreamKey string
	// Addresses lists the ingest addresses of origins, and TLSConfig enables TLS to them. The origin that an encoder
	// reaches first becomes its writer, so each channel tries them in its own order.
	Addresses []string
	TLSConfig *tls.Config
	// NearbyAddresses are tried before the other Addresses.
	NearbyAddresses []string
	// FrameRate is in frames/s. The default is DefaultFrameRate.
	FrameRate float64
	// LadderKbps is that of each Session.
	LadderKbps [RungCount]int
	// HasAudio adds a tone to every rung, which costs 11 kbit/s with its sample tables.
	HasAudio bool
	// AnnouncementInterval is the time between deal announcements, or 0 for none.
	AnnouncementInterval time.Duration
	// ExtraSourceDelay is added to IngestDelay. OmitsCaptureTimes leaves the origin to guess that sum.
	ExtraSourceDelay  time.Duration
	OmitsCaptureTimes bool
	// ClockOffset and DriftPPM make the host's clock wrong by a constant and by a rate.
	ClockOffset time.Duration
	DriftPPM    int
	// StartDelay postpones the first session, which sets the phase of its parts relative to other channels.
	StartDelay time.Duration
	// HasUplinkFaults enables Host.SetUplinkStalled and Host.ResetConnection, at the cost of vectored writes.
	HasUplinkFaults bool
	Protocol        Protocol
	// Link, unless it is nil, carries the host's packets.
	Link *tun.Attachment
	// OnAcknowledgement, Recorder and Logger may be nil.
	OnAcknowledgement func(native.Acknowledgement)
	Recorder          *history.Recorder
	Logger            *slog.Logger
}

func (c HostConfig) rankAddresses() []string {
	distant := slices.DeleteFunc(slices.Clone(c.Addresses), func(address string) bool { return slices.Contains(c.NearbyAddresses, address) })
	return append(topology.RankAddresses(c.Channel, c.NearbyAddresses), topology.RankAddresses(c.Channel, distant)...)
}

// Host publishes one channel's frames in real time, each IngestDelay after its capture. Its methods are safe for
// concurrent use.
type Host struct {
	// restart is signalled when config must take effect in a new session.
	restart chan struct{}
	// ffmpegExitCount belongs to the goroutine that calls Run.
	ffmpegExitCount int

	mutex             sync.Mutex
	config            HostConfig
	session           Session
	nextIndex         int
	uplink            *uplink
	isRungStopped     [RungCount]bool
	isRefusalExpected bool
	isStopped         bool
}

// These end a session after RestartSession and StopSession.
var (
	errRestarted = errors.New("session was restarted")
	errStopped   = errors.New("session was stopped")
)

// NewHost returns a Host that is not yet publishing.
func NewHost(config HostConfig) *Host {
	return &Host{config: config, restart: make(chan struct{}, 1), uplink: newUplink(config.Link)}
}

// Run publishes until ctx ends, and then returns nil. It returns an error if the cluster refuses the channel or ends
// its broadcast. It leaves the broadcast open, as a host who loses power would.
func (h *Host) Run(ctx context.Context) error { return h.RunFrom(ctx, time.Now()) }

// RunFrom is Run with StartDelay counted from startTime. Hosts with one startTime keep their relative phases, however
// late their goroutines start.
func (h *Host) RunFrom(ctx context.Context, startTime time.Time) error {
	config := h.Config()
	startTime = startTime.Add(config.StartDelay)
	wait.SleepUntil(ctx, startTime)
	for ; ctx.Err() == nil; startTime = time.Now() {
		err := h.runSession(ctx, startTime)
		if errors.Is(err, errRestarted) || ctx.Err() != nil || native.GetRefusal(err).Reason == native.ReasonTimedOut {
			continue
		}
		if errors.Is(err, errFFmpegExited) {
			h.ffmpegExitCount++
			wait.Sleep(ctx, FFmpegRestartDelay)
			continue
		}
		h.mutex.Lock()
		isRefusalExpected := h.isRefusalExpected
		h.mutex.Unlock()
		if !isRefusalExpected && !errors.Is(err, errStopped) {
			return fmt.Errorf("publish channel %s: %w", config.Channel, err)
		}
		select {
		case <-h.restart:
		case <-ctx.Done():
		}
	}
	return nil
}

// runSession sends frame 0 at startTime. Pacing uses its monotonic reading, which Session.StartTime does not carry.
func (h *Host) runSession(ctx context.Context, startTime time.Time) error {
	config, session, uplink := h.startSession(startTime)
	if err := session.validate(); err != nil {
		return err
	}
	publisher, err := h.startPublisher(ctx, config, session, uplink)
	if err != nil {
		return err
	}
	defer publisher.Abort()

	timer := time.NewTimer(0)
	defer timer.Stop()
	for index := 0; ; index++ {
		select {
		case <-timer.C:
		case <-h.restart:
			<-timer.C // The next session's first frame is captured after this one's last frame has ended.
			return errRestarted
		case <-ctx.Done():
			return ctx.Err()
		}
		if index%session.KeyframeInterval == 0 {
			sent := history.Sent{Channel: config.Channel, Session: session.ID, FrameCount: index + session.KeyframeInterval, HasAudio: config.HasAudio}
			if config.OmitsCaptureTimes || config.Protocol != ProtocolNative {
				sent.HiddenDelay = config.ExtraSourceDelay
			}
			config.Recorder.Record(history.Event{Sent: &sent})
		}
		if err := h.publishFrames(publisher, index, &config); err != nil {
			return err
		}
		timer.Reset(session.CaptureTime(index+1).Sub(session.StartTime) - time.Since(startTime))
	}
}

// framePublisher is the sending side of one session.
type framePublisher interface {
	WriteFrames(frames ...media.Frame) error
	WriteCue(cue media.Cue, decodeTime int64) error
	Abort()
}

func (h *Host) startPublisher(ctx context.Context, config HostConfig, session Session, uplink *uplink) (framePublisher, error) {
	if config.Protocol != ProtocolNative {
		return startFFmpegPublisher(ctx, config, config.rankAddresses()[h.ffmpegExitCount%len(config.Addresses)], uplink)
	}
	publisherConfig := native.PublisherConfig{
		Channel: config.Channel, StreamKey: config.StreamKey, TLSConfig: config.TLSConfig,
		Addresses: config.rankAddresses(),
		Format:    session.Format(), SessionID: session.ID, OnAcknowledgement: config.OnAcknowledgement, Logger: config.Logger,
	}
	if config.HasAudio {
		addAudioTrack(&publisherConfig.Format)
	}
	if config.HasUplinkFaults || config.Link != nil {
		publisherConfig.Dial = uplink.dial
	}
	return native.NewPublisher(publisherConfig)
}

func (h *Host) startSession(startTime time.Time) (HostConfig, Session, *uplink) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	frameRate := cmp.Or(h.config.FrameRate, DefaultFrameRate)
	if h.config.Protocol != ProtocolNative {
		frameRate = ffmpegFrameRate
	}
	captureTime := history.Now().Add(-IngestDelay - h.config.ExtraSourceDelay - time.Since(startTime))
	h.session = NewSession(h.config.Channel, rand.Uint64()|1, time.UnixMicro(int64(captureTime)))
	h.session.SetFrameRate(frameRate)
	h.session.AnnouncementInterval = int(h.config.AnnouncementInterval.Seconds() * frameRate)
	h.session.DriftPPM, h.session.LadderKbps = h.config.DriftPPM, h.config.LadderKbps
	h.nextIndex, h.isRefusalExpected = 0, false
	return h.config, h.session, h.uplink
}

// publishFrames sends the frame with the given index on every rung, after its cue if it announces a deal.
func (h *Host) publishFrames(publisher framePublisher, index int, config *HostConfig) error {
	h.mutex.Lock()
	session, isStopped, isRungStopped, hasAudio := h.session, h.isStopped, h.isRungStopped, h.config.HasAudio
	h.nextIndex = index + 1
	h.mutex.Unlock()
	if isStopped {
		return errStopped
	}

	if session.IsAnnouncement(index) {
		dealNumber := index / session.AnnouncementInterval
		cue := media.Cue{
			ID:         fmt.Sprintf("deal-%x-%d", uint32(session.ID), dealNumber),
			Attributes: []media.CueAttribute{{Name: "TITLE", Value: fmt.Sprintf("Flash deal %d", dealNumber)}},
		}
		if err := publisher.WriteCue(cue, int64(index)*int64(session.FrameDuration)); err != nil {
			return err
		}
	}
	frames := make([]media.Frame, 0, RungCount)
	for rungIndex, isStopped := range isRungStopped {
		if !isStopped {
			frame := session.BuildFrame(rungIndex, index)
			if !config.OmitsCaptureTimes {
				frame.CaptureTime = session.StartTime.Add(session.mediaTime(index) + config.ClockOffset)
			}
			frames = append(frames, frame)
		}
	}
	if hasAudio && len(frames) > 0 {
		// A part is cut at its last video frame, so its audio goes first.
		frames = append(session.buildAudioFrames(index), frames...)
	}
	return publisher.WriteFrames(frames...)
}

// Config returns the configuration of the newest session.
func (h *Host) Config() HostConfig {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.config
}

// Session returns the current session, which is the zero value before Run has started one.
func (h *Host) Session() Session {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.session
}
