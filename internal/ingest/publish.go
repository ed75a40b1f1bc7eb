package ingest

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/ingest/normalizer"
	"vaselka/internal/media"
	"vaselka/internal/origin/native"
)

// frameSource is the demultiplexer of an adapter's protocol. normalizer.Normalizer.Add says what it may return.
type frameSource interface {
	ReadFrames() ([]media.Frame, error)
	// Format describes the frames read so far. Its tracks are in any order, and have no names.
	Format() media.Format
}

// hostSource is the stream of a host, as it arrives or after transcoding.
type hostSource interface {
	frameSource
	// SourceDelay returns the time from the capture of a frame to its return by ReadFrames.
	SourceDelay() media.SourceDelay
	// Interrupt makes a ReadFrames fail that waits for a silent host.
	Interrupt()
}

// publishSource publishes source until reading or publishing fails. Each of its formats is one session.
func (s *Server) publishSource(ctx context.Context, encoder credentials, source hostSource) error {
	stream := &publishedStream{normalizer: normalizer.New(), config: native.PublisherConfig{
		Channel:     encoder.channel,
		StreamKey:   encoder.streamKey,
		TLSConfig:   s.PeerTLSConfig,
		Logger:      s.Logger,
		ListOrigins: func() []topology.Node { return s.listOrigins(encoder.channel) },
	}}
	return stream.run(ctx, source)
}

// publishedStream drives a normalizer, and publishes its sessions.
type publishedStream struct {
	config native.PublisherConfig

	mutex       sync.Mutex
	normalizer  *normalizer.Normalizer
	sourceDelay media.SourceDelay
	// publisher is nil until the first session starts.
	publisher *native.Publisher
	// err is the first failure to normalize or publish.
	err error
}

func (p *publishedStream) run(ctx context.Context, source hostSource) error {
	stopTicks := p.startTicks(ctx, source)
	err := p.copyFrames(ctx, source)
	stopTicks()
	if flushError := p.publishResult(ctx, func(time.Time) error { return p.normalizer.Flush() }); errors.Is(err, io.EOF) {
		err = cmp.Or(flushError, err)
	}
	// A disconnect does not end the broadcast: RTMP and HTTP cannot tell a host who leaves from one who will reconnect.
	return cmp.Or(p.closeSession(ctx), err)
}

func (p *publishedStream) copyFrames(ctx context.Context, source hostSource) error {
	for {
		frames, err := source.ReadFrames()
		if err != nil {
			return err
		}
		err = p.publishResult(ctx, func(now time.Time) error {
			p.sourceDelay = source.SourceDelay()
			return p.normalizer.Add(source.Format(), frames, now)
		})
		if err != nil {
			return err
		}
	}
}

// startTicks lets the normalizer hold a still picture while the source is silent. It also releases a silent source
// whose session is over, such as the dead connection of a host who has reconnected.
func (p *publishedStream) startTicks(ctx context.Context, source hostSource) (stop func()) {
	stopped := make(chan struct{})
	go func() {
		for ticks := time.Tick(normalizer.TickInterval); ; {
			select {
			case <-ticks:
				_ = p.publishResult(ctx, func(now time.Time) error { // The next frame, or closeSession, reports the failure.
					if p.publisher != nil && p.publisher.Err() != nil {
						source.Interrupt()
					}
					return p.normalizer.Tick(now)
				})
			case <-stopped:
				return
			}
		}
	}()
	return func() { stopped <- struct{}{} }
}

// publishResult runs an operation of the normalizer, and publishes its output.
func (p *publishedStream) publishResult(ctx context.Context, operation func(now time.Time) error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.err == nil {
		p.err = operation(time.Now())
	}
	for _, output := range p.normalizer.TakeOutputs() {
		if p.err == nil && output.Format != nil {
			p.err = p.startSession(ctx, *output.Format)
		}
		if p.err == nil {
			p.publisher.SetSourceDelay(p.sourceDelay)
			p.err = p.publisher.WriteFramesAt(output.Frames, output.LiveTime)
		}
	}
	return p.err
}

func (p *publishedStream) startSession(ctx context.Context, format media.Format) (err error) {
	if err := p.closeSession(ctx); err != nil {
		return err
	}
	p.config.Logger.Info("encoder probed", "channel", p.config.Channel, "ladder", format.Ladder(), "keyframe_interval", format.KeyframeInterval)
	p.config.Format = format
	p.publisher, err = native.NewPublisher(p.config)
	return err
}

// closeSession waits for the commit of the current session's frames, and returns the origin's refusal if there is one.
func (p *publishedStream) closeSession(ctx context.Context) error {
	if p.publisher == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, adapterFlushTimeout)
	defer cancel()
	if refusal, isRefusal := errors.AsType[*native.Refusal](p.publisher.Close(ctx)); isRefusal {
		return refusal
	}
	return nil
}
