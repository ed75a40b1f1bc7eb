package ingest

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/ingest/muxer"
	"vaselka/internal/media"
	"vaselka/internal/origin/native"
)

// frameSource is the demultiplexer of an adapter's protocol. classifier.Classifier.Add says what it may return.
type frameSource interface {
	ReadFrames() ([]media.Frame, error)
	// Format describes the frames read so far. Its tracks are in any order, and have no names.
	Format() media.Format
}

// hostSource is the classified stream of a host, before or after transcoding.
type hostSource interface {
	frameSource
	getHost() *host
}

// publishSource publishes source until reading or publishing fails. Each of its formats is one session.
func (s *Server) publishSource(ctx context.Context, encoder credentials, source hostSource) error {
	stream := &publishedStream{host: source.getHost(), checkIsolation: s.CheckIsolation, config: s.buildPublisherConfig(encoder)}
	if transcoded, isTranscoded := source.(*transcodedSource); isTranscoded {
		stream.config.OnAudience = transcoded.transcoder.SetAudience
	}
	err := stream.run(ctx, source)
	if errors.Is(err, native.ErrRegionIsolated) {
		s.isolation.regionCutOffTime.Store(new(time.Now()))
	}
	return err
}

func (s *Server) buildPublisherConfig(encoder credentials) native.PublisherConfig {
	return native.PublisherConfig{
		Channel:            encoder.channel,
		StreamKey:          encoder.streamKey,
		Region:             s.Self.Region,
		IsBackup:           encoder.isBackup,
		HasDates:           true,
		PeerDialer:         s.PeerDialer,
		Logger:             s.Logger,
		OnAcknowledgement:  func(native.Acknowledgement) { s.isolation.hasContact.Store(true) },
		ListOrigins:        func() []topology.Node { return s.listOrigins(encoder.channel) },
		ListDistantOrigins: func() []topology.Node { return s.listDistantOrigins(encoder.channel) },
	}
}

// publishedStream drives a muxer, and publishes its sessions.
type publishedStream struct {
	config         native.PublisherConfig
	checkIsolation func() error
	host           *host

	mutex sync.Mutex
	muxer muxer.Muxer
	// publisher is nil until the first session starts.
	publisher        *native.Publisher
	hasSessionOutput bool
	// err is the first failure to multiplex or publish.
	err error
}

func (p *publishedStream) run(ctx context.Context, source hostSource) error {
	stopTicks := p.startTicks(ctx)
	err := p.copyFrames(ctx, source)
	stopTicks()
	err = cmp.Or(p.err, err) // A failure of a tick interrupts the read.
	if flushError := p.publishResult(ctx, func(time.Time) error { return p.muxer.Flush() }); errors.Is(err, io.EOF) {
		err = cmp.Or(flushError, err)
	}
	// A disconnect does not end the broadcast: RTMP and HTTP cannot tell a host who leaves from one who will reconnect.
	return cmp.Or(p.closeSession(ctx, err), err)
}

func (p *publishedStream) copyFrames(ctx context.Context, source hostSource) error {
	for {
		frames, err := source.ReadFrames()
		if err != nil {
			return err
		}
		err = p.publishResult(ctx, func(now time.Time) error {
			return p.muxer.Add(source.Format(), frames, now)
		})
		if err != nil {
			return err
		}
	}
}

// startTicks drives the muxer's timeouts. It also releases a silent source whose session is over, such as the dead
// connection of a host who has reconnected.
func (p *publishedStream) startTicks(ctx context.Context) (stop func()) {
	stopped := make(chan struct{})
	go func() {
		for ticks := time.Tick(muxer.TickInterval); ; {
			select {
			case <-ticks:
				if p.publishResult(ctx, p.handleTick) != nil {
					p.host.interrupt()
				}
			case <-stopped:
				return
			}
		}
	}()
	return func() { stopped <- struct{}{} }
}

func (p *publishedStream) handleTick(now time.Time) error {
	if p.publisher == nil {
		return p.muxer.Tick(now)
	}
	statistics := p.publisher.Statistics()
	p.host.acceptance.setAccepted(statistics.Address != "", now)
	p.host.isStandby.Store(statistics.IsStandby || statistics.ConnectionCount == 0 && p.host.isStandby.Load())
	if err := p.checkIsolation(); err != nil {
		p.publisher.Abort() // Waiting for commits would only delay the host's move.
		return err
	}
	if session, isWHIP := p.host.source.(*whipSession); isWHIP {
		session.recordProgress(p.publisher)
	}
	return cmp.Or(p.publisher.Err(), p.muxer.Tick(now))
}

// publishResult runs an operation of the muxer, and publishes its output.
func (p *publishedStream) publishResult(ctx context.Context, operation func(now time.Time) error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.err == nil {
		p.err = operation(time.Now())
	}
	if repair := p.muxer.TakeRepair(); repair.Cause != "" {
		p.host.repairs.addRequest(repairRequest{repair, p.config.Format.Ladder()})
	}
	for _, output := range p.muxer.TakeOutputs() {
		if p.err == nil && output.Format != nil {
			p.err, p.hasSessionOutput = p.startSession(ctx, *output.Format), false
		} else if p.err == nil {
			newest := &output.Frames[len(output.Frames)-1]
			p.publisher.SetSourceDelay(media.SourceDelay{Duration: time.Since(newest.CaptureTime), IsMeasured: p.host.isSourceDelayMeasured()})
			p.publisher.AddSignature(p.host.takeSignature(newest, !p.hasSessionOutput))
			p.hasSessionOutput = true
			p.host.intervals.recordOutput()
			p.err = p.publisher.WriteFrames(output.Frames...)
		}
	}
	return p.err
}

func (p *publishedStream) startSession(ctx context.Context, format media.Format) (err error) {
	if err := p.closeSession(ctx, nil); err != nil {
		return err
	}
	p.config.Logger.Info("encoder probed", "channel", p.config.Channel, "ladder", format.Ladder(), "keyframe_interval", format.KeyframeInterval)
	p.config.Format, p.config.Identity, p.config.OpenTime = format, p.host.identity, p.host.openTime
	p.config.NextEndSequence = cmp.Or(p.config.NextEndSequence, <-p.host.nextEndSequence)
	p.publisher, err = native.NewPublisher(p.config)
	return err
}

// closeSession waits for the commit of the current session's frames, and returns the origin's refusal if there is one.
// cause ended the stream, or is nil if another session follows.
func (p *publishedStream) closeSession(ctx context.Context, cause error) error {
	if p.publisher == nil {
		return nil
	}
	defer func() { p.host.identity = p.publisher.GetIdentity() }()
	finish, timeout := p.publisher.Close, closeTimeout
	endsBroadcast := errors.Is(cause, errEndOfBroadcast)
	if cause == nil {
		finish = p.publisher.CloseForNextFormat
	} else if endsBroadcast {
		finish, timeout = p.publisher.End, adapterSilenceTimeout // No later session would repeat the end.
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := finish(ctx)
	if _, isRefusal := errors.AsType[*native.Refusal](err); isRefusal || endsBroadcast && err != nil {
		return native.GetRefusal(err)
	}
	return nil
}
