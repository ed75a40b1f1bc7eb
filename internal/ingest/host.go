package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/ingest/rtmp"
	"vaselka/internal/media"
	"vaselka/internal/origin/packager"
)

// host is the stream of one authenticated connection. As a frameSource it passes that stream through.
type host struct {
	encoder   credentials
	protocol  string
	source    frameSource
	interrupt func()
	// transportDelay is the time for which the protocol holds every frame.
	transportDelay time.Duration
	getSettings    func() metadata.ChannelSettings
	// unread holds frames that ReadFrames returns again.
	unread []media.Frame

	mutex sync.Mutex
	meter meter
	// encodesLive reports that the encoder's lookahead delays the stream, which it does not for a recording.
	encodesLive bool
	// transcoderDelays holds the delays of the transcoder's pictures. report holds the fields that describe it.
	transcoderDelays media.DelayFilter
	report           status.Ingest
}

// publishHost publishes a host's stream until reading or publishing fails.
func (s *Server) publishHost(ctx context.Context, h *host) error {
	h.getSettings = func() metadata.ChannelSettings { return s.Channels.Cached(h.encoder.channel).Value.Settings }
	s.hosts.Store(h, nil)
	defer s.hosts.Delete(h)
	if s.Transcoders != nil && !h.getSettings().IsPassThrough {
		err := s.publishTranscoded(ctx, h)
		if _, isDeclined := errors.AsType[transcodingError](err); !isDeclined {
			return err
		}
		s.Logger.Info("passing the stream through", "channel", h.encoder.channel, "cause", err)
		h.recordPassThrough(err)
	}
	return s.publishSource(ctx, h.encoder, h)
}

func (h *host) Format() media.Format { return h.source.Format() }

func (h *host) Interrupt() { h.interrupt() }

func (h *host) ReadFrames() (frames []media.Frame, err error) {
	if frames, h.unread = h.unread, nil; len(frames) == 0 {
		frames, err = h.readSource()
	}
	if codecError := new(h.Format()).CheckCodecs(); err == nil && codecError != nil {
		err = fmt.Errorf("%w, or let an ingest node transcode it (%s)", codecError, cmp.Or(h.report.Problem, "transcoding is off"))
	}
	return frames, err
}

func (h *host) readSource() ([]media.Frame, error) {
	frames, err := h.source.ReadFrames()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.meter.addFrames(frames, time.Now())
	if conn, isRTMP := h.source.(*rtmp.Conn); isRTMP {
		h.encodesLive = strings.HasPrefix(conn.EncoderName(), "obs-output")
	}
	return frames, err
}

// SourceDelay returns the time from the capture of a frame to its publication.
func (h *host) SourceDelay() media.SourceDelay {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delay, isMeasured := h.meter.captureDelay()
	if !isMeasured {
		if delay = packager.AssumedSourceDelay + h.transportDelay; h.encodesLive {
			delay += h.meter.lookahead()
		}
		delay = cmp.Or(time.Duration(h.getSettings().SourceDelaySeconds*float64(time.Second)), delay)
	}
	return media.SourceDelay{Duration: delay + time.Duration(h.transcoderDelays.Least()), IsMeasured: isMeasured}
}

func (h *host) recordPassThrough(cause error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.transcoderDelays, h.report = (media.DelayFilter{}), (status.Ingest{}); !errors.Is(cause, errOwnLadder) {
		h.report.Problem = "the stream is passed through: " + cause.Error()
	}
}

func (h *host) buildReport() *status.Ingest {
	sourceDelay := h.SourceDelay()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	report := h.report
	report.Protocol, report.HasReordering = h.protocol, h.meter.hasReordering
	report.KeyframeIntervalSeconds, report.LookaheadSeconds = h.meter.keyframeInterval().Seconds(), h.meter.lookahead().Seconds()
	report.UplinkDelaySeconds = h.meter.uplinkDelay.Seconds()
	report.SourceDelaySeconds, report.IsSourceDelayMeasured = sourceDelay.Duration.Seconds(), sourceDelay.IsMeasured
	return &report
}

// FillReport implements status.Source.
func (s *Server) FillReport(report *status.Report) {
	for key := range s.hosts.Range {
		h := key.(*host)
		report.UpdateChannel(h.encoder.channel, func(channel *status.Channel) { channel.Ingest = h.buildReport() })
	}
}
