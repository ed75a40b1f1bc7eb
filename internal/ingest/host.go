package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/ingest/classifier"
	"vaselka/internal/ingest/transcoder"
	"vaselka/internal/media"
	"vaselka/internal/origin/native"
)

// reconnectDelay is the queueing delay at which no viewer can see a deal in time. A host who exceeds it for as long again
// is asked to reconnect, which discards the backlog.
const reconnectDelay = 3 * time.Second

// errEndOfBroadcast is returned by a source whose host has ended the show, and will not reconnect.
var errEndOfBroadcast = fmt.Errorf("the host ended the broadcast: %w", io.EOF)

// host is the stream of one authenticated connection. As a frameSource it returns that stream, classified.
type host struct {
	encoder   credentials
	protocol  string
	source    frameSource
	interrupt func()
	// requestReconnect is nil if the protocol has no such request. It may block.
	requestReconnect func()
	// getSendTime is nil, or returns the earliest time by which the encoder is known to have had the frames of the newest read.
	getSendTime func() time.Time
	startTime   time.Time
	// retransmissionWait is the longest time for which SRT waits for a lost packet.
	retransmissionWait time.Duration
	getSettings        func() metadata.ChannelSettings
	// unread holds frames that ReadFrames returns again.
	unread     []media.Frame
	acceptance acceptance
	// isStandby reports that the stream is not on the air, because the channel's other encoder is or should be.
	isStandby atomic.Bool
	// releaseHold, unless it is nil, releases the transcoding capacity that is held until the first keyframe.
	releaseHold func()
	// openTime is when the host connected, if that may be long before publishHost.
	openTime time.Time
	backlog  backlogReader
	input    hostInput
	// nextEndSequence is the result of startEndSequenceRead.
	nextEndSequence <-chan uint64
	// identity is that of the connection's next session.
	identity native.Identity

	mutex         sync.Mutex
	meter         meter
	classifier    classifier.Classifier
	intervals     frameIntervals
	fingerprinter fingerprinter
	// lateSince is when frames began to exceed reconnectDelay, or zero.
	lateSince time.Time
	// encodesLive reports that the encoder's lookahead delays the stream, which it does not for a recording.
	encodesLive bool
	// report holds the fields that describe the transcoder.
	report  status.Ingest
	repairs repairState
}

// publishHost publishes a host's stream until reading or publishing fails.
func (s *Server) publishHost(ctx context.Context, h *host) (err error) {
	h.identity.HostSession = s.describeHostSession()
	defer func() { s.reportSessionEnd(ctx, h, err) }()
	h.getSettings = func() metadata.ChannelSettings { return s.Channels.Cached(h.encoder.channel).Value.Settings }
	h.startTime = time.Now()
	h.isStandby.Store(h.encoder.isBackup)
	h.openTime = cmp.Or(h.openTime, h.startTime)
	h.backlog = backlogReader{liveTime: h.openTime, pauses: &s.pauses}
	h.nextEndSequence = s.startEndSequenceRead(ctx, h.encoder.channel, h.openTime)
	if h.requestReconnect != nil {
		defer context.AfterFunc(s.getDrainContext(), h.requestReconnect)()
	}
	s.hosts.Store(h, nil)
	defer s.hosts.Delete(h)
	defer h.stopReading()
	_, requiresTranscoding := h.source.(keyframeRequester)
	h.classifier.IsRealTime = h.protocol == "whip"
	if s.Transcoders != nil && (requiresTranscoding || !h.getSettings().IsPassThrough) {
		err := s.publishTranscoded(ctx, h)
		if _, isDeclined := errors.AsType[transcodingError](err); !isDeclined {
			return err
		} else if requiresTranscoding {
			refusal := native.NewRefusal(native.ReasonAtCapacity, "the stream cannot be transcoded: %v", err)
			s.RecordRefusal(h.encoder.channel, refusal)
			return refusal
		}
		s.Logger.Info("passing the stream through", "channel", h.encoder.channel, "cause", err)
		h.recordPassThrough(err)
	}
	if s.Transcoders == nil {
		return s.publishSource(ctx, h.encoder, h)
	}
	source := &repairingSource{host: h, config: transcoder.Config{Pool: s.Transcoders, Channel: h.encoder.channel, Logger: s.Logger, OnThumbnail: func([]byte) {}}}
	defer source.stopRepair()
	return s.publishSource(ctx, h.encoder, source)
}

func (h *host) Format() media.Format { return h.input.format }

func (h *host) getHost() *host { return h }

func (h *host) ReadFrames() (frames []media.Frame, err error) {
	if frames, h.unread = h.unread, nil; len(frames) == 0 {
		frames, err = h.readSource()
	}
	if codecError := new(h.Format()).CheckCodecs(); err == nil && codecError != nil {
		err = fmt.Errorf("%w, or let an ingest node transcode it (%s)", codecError, cmp.Or(h.report.Problem, "transcoding is off"))
	}
	return frames, err
}

func (h *host) requestReconnectIfLate(now time.Time) {
	switch {
	case h.classifier.QueueDelay() <= reconnectDelay:
		h.lateSince = time.Time{}
	case h.lateSince.IsZero():
		h.lateSince = now
	case now.Sub(h.lateSince) > reconnectDelay && h.requestReconnect != nil:
		go h.requestReconnect()
		h.requestReconnect = nil
	}
}

// calculateDeclaredDelay returns the time from capture to arrival for a stream without a clock. The caller holds the mutex.
func (h *host) calculateDeclaredDelay() time.Duration {
	delay := media.AssumedSourceDelay
	if h.encodesLive {
		delay += h.meter.lookahead()
	}
	return cmp.Or(time.Duration(h.getSettings().SourceDelaySeconds*float64(time.Second)), delay)
}

func (h *host) isSourceDelayMeasured() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.classifier.SelectSourceDelay().IsMeasured
}

func (h *host) recordPassThrough(cause error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.report = (status.Ingest{}); !errors.Is(cause, errOwnLadder) {
		h.report.Problem = "the stream is passed through: " + cause.Error()
		h.report.IsFormatUnsupported = transcoder.IsCausedByFormat(cause)
	}
}

func (h *host) buildReport() *status.Ingest {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.classifier.DeclaredDelay = h.calculateDeclaredDelay()
	report, sourceDelay := h.report, h.classifier.SelectSourceDelay()
	report.Protocol, report.HasReordering = h.protocol, h.meter.hasReordering
	report.KeyframeIntervalSeconds, report.LookaheadSeconds = h.meter.keyframeInterval().Seconds(), h.meter.lookahead().Seconds()
	report.FrameAgeSeconds = min(time.Since(h.classifier.ArrivalTime()), time.Since(h.startTime)).Seconds()
	if count, lossTime := h.classifier.CountLosses(); count > 0 {
		report.LossCount, report.LossAgeSeconds = count, time.Since(lossTime).Seconds()
	}
	report.UplinkDelaySeconds, report.SRTLatencySeconds = h.classifier.QueueDelay().Seconds(), h.retransmissionWait.Seconds()
	report.SourceDelaySeconds, report.IsSourceDelayMeasured = sourceDelay.Duration.Seconds()+report.TranscoderDelaySeconds, sourceDelay.IsMeasured
	if !report.IsTranscoded {
		report.Incompatibility = describeIncompatibility(&h.input.declared)
	}
	h.repairs.fillReport(&report)
	h.intervals.fillReport(&report, h.backlog.pauses)
	return &report
}

// FillReport implements status.Source. Of a channel's hosts, it reports a standby, and the one that the writer accepted last.
func (s *Server) FillReport(report *status.Report) {
	selected := map[string]*host{}
	for key := range s.hosts.Range {
		h := key.(*host)
		if h.isStandby.Load() {
			report.UpdateChannel(h.encoder.channel, func(channel *status.Channel) { channel.StandbyIngest = h.buildReport() })
		} else if other := selected[h.encoder.channel]; other == nil || h.acceptance.getAcceptedTime().After(other.acceptance.getAcceptedTime()) {
			selected[h.encoder.channel] = h
		}
	}
	for _, h := range selected {
		report.UpdateChannel(h.encoder.channel, func(channel *status.Channel) { channel.Ingest = h.buildReport() })
	}
	// This follows the hosts, so that a report without a disconnected host has the cause.
	report.IsIsolated = s.CheckIsolation() != nil
}
