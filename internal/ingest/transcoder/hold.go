package transcoder

import (
	"context"
	"slices"

	"vaselka/internal/media/bitstream"
	"vaselka/internal/transport/wire"
)

// HoldCapacity keeps other channels from the capacity without which a stream of the given picture size would be refused,
// until release is called. That is the lowest rung on this node, or else the whole ladder on another.
func HoldCapacity(ctx context.Context, config Config, width, height int) (release func(), _ error) {
	if len(config.Ladder) == 0 {
		config.Ladder = DefaultLadder
	}
	source := sourceFormat{PictureFormat: bitstream.PictureFormat{Width: width, Height: height, PixelAspectRatio: 1}}
	if err := source.validate(); err != nil {
		return nil, err
	}
	rungs := fitLadder(config.Ladder, source.displaySize())
	release, localError := config.Pool.holdJob(&job{Channel: config.Channel, Source: source, Rungs: rungs[:1]})
	if localError == nil {
		return release, nil
	}
	placed := config.Pool.placeOnPeer(ctx, job{Channel: config.Channel, Source: source, Rungs: rungs, IsHold: true})
	if placed == nil {
		return nil, localError
	}
	ctx, cancel := context.WithCancel(ctx)
	// If that node fails, the stream's placement tries the others.
	go func() { _ = placed.run(ctx, nil, func(*result) {}) }()
	return cancel, nil
}

func (p *Pool) holdJob(work *job) (release func(), _ error) {
	if err := p.checkExecutable(); err != nil {
		return nil, err
	}
	held := &reservation{channel: work.Channel, estimatedCores: p.estimateLadderCores(work)}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.checkCapacity(held.channel, held.estimatedCores); err != nil {
		return nil, err
	}
	p.holds = append(p.holds, held)
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.holds = slices.DeleteFunc(p.holds, func(other *reservation) bool { return other == held })
	}, nil
}

// serveHold holds capacity for another node, until that closes conn.
func (p *Pool) serveHold(conn *wire.Conn, work *job) error {
	release, err := p.holdJob(work)
	if err != nil {
		return err
	}
	defer release()
	_ = conn.Send(messageAcceptance) // Receive reports a failure.
	_, err = conn.Receive()
	return err
}
