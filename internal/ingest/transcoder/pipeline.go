package transcoder

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"vaselka/internal/ingest/transcoder/pacer"
)

// maxQueuedCommandCount exceeds the commands of a replay.
const maxQueuedCommandCount = 2 * maxReplayPictureCount

// pipeline executes commands with a decoder, an encoder and an audio encoder. It decides nothing about timing, except to skip
// the frames that it is too slow for.
type pipeline struct {
	group        processGroup
	job          *job
	handleResult func(*result)
	// newestFrameTime is the start time of the newest frame that has arrived.
	newestFrameTime atomic.Int64

	decoder *decoder
	// nextEncoder, unless it is nil, replaces encoder at the next keyframe.
	encoder, nextEncoder *encoder
	keyframes            pacer.KeyframeSchedule
	shedder              shedder
}

func (p *Pool) newLocalRunner(work *job, reserved *reservation) (runner, error) {
	return func(ctx context.Context, commands <-chan *command, handleResult func(*result)) error {
		running := &pipeline{group: processGroup{pool: p}, job: work, handleResult: handleResult}
		group := &running.group
		group.ctx, group.fail = context.WithCancelCause(ctx)
		group.tasks.Go(func() { group.measureUsage(reserved) })
		err := running.execute(commands)
		err = cmp.Or(context.Cause(group.ctx), err)
		group.fail(err)
		group.tasks.Wait()
		return err
	}, p.reserve(reserved, work.estimateCores())
}

func (p *pipeline) execute(commands <-chan *command) (err error) {
	if p.decoder, err = startDecoder(&p.group, p.job); err != nil {
		return err
	} else if p.encoder, err = startEncoder(&p.group, p.job, p.job.Rungs, p.handleResult); err != nil {
		return err
	}
	pictures, video, audio := make(chan *command, maxQueuedCommandCount), make(chan *command, maxQueuedCommandCount), make(chan *command, maxAudioFrameCount)
	p.group.tasks.Go(func() { p.distributeCommands(commands, pictures, video, audio) })
	p.group.tasks.Go(func() { p.decoder.writePictures(pictures) })
	var tracks sync.WaitGroup
	for _, encodeTrack := range []func() error{func() error { return p.encodeVideo(video) }, func() error { return encodeAudio(&p.group, audio, p.handleResult) }} {
		tracks.Go(func() {
			if err := encodeTrack(); err != nil {
				p.group.fail(err)
			}
		})
	}
	tracks.Wait()
	return nil
}

// distributeCommands takes commands without waiting for any process, so that it knows for how long each frame has waited.
func (p *pipeline) distributeCommands(commands <-chan *command, pictures, video, audio chan<- *command) {
	defer func() { close(pictures); close(video); close(audio) }()
	send := func(queue chan<- *command, next *command) {
		select {
		case queue <- next:
		case <-p.group.ctx.Done():
		}
	}
	for {
		var next *command
		select {
		case next = <-commands:
		case <-p.group.ctx.Done():
		}
		switch {
		case next == nil:
			return
		case next.Audio != nil:
			send(audio, next)
		case next.Picture != nil:
			if send(pictures, next); next.Picture.IsHeld {
				send(video, &command{Picture: next.Picture})
			}
		case next.Frame != nil:
			next.Frame.planTime = time.Now().Add(-next.Frame.Age)
			p.newestFrameTime.Store(next.Frame.StartTime)
			fallthrough
		default:
			send(video, next)
		}
	}
}

func (p *pipeline) encodeVideo(commands <-chan *command) (err error) {
	for next := range commands {
		switch {
		case next.Picture != nil:
			p.decoder.expectPicture(next.Picture)
		case next.Frame != nil:
			err = p.encodeFrame(next.Frame)
		default:
			err = p.prepareEncoder(next.Rungs)
		}
		if err != nil {
			return err
		}
	}
	return p.encoder.finish()
}

// prepareEncoder starts the process ahead of its first frame, so that the change adds no delay.
func (p *pipeline) prepareEncoder(rungs []rung) (err error) {
	if err := validateRungs(rungs, p.job.topRung().pictureSize); err != nil {
		return err
	}
	if p.nextEncoder != nil {
		if err := p.nextEncoder.finish(); err != nil {
			return err
		}
	}
	p.nextEncoder, err = startEncoder(&p.group, p.job, rungs, p.handleResult)
	return err
}

func (p *pipeline) encodeFrame(frame *frameCommand) error {
	if frame.Keyframes != nil {
		p.keyframes = *frame.Keyframes
	}
	samples, err := p.decoder.getPicture(frame.PictureID)
	switch {
	case err != nil:
		return err
	case samples == nil:
		p.handleResult(&result{Kind: resultUndecodable, Index: frame.Index})
		return nil
	case !p.shedder.shouldEncode(frame, p.newestFrameTime.Load(), time.Now()):
		p.handleResult(&result{Kind: resultSkipped, Index: frame.Index})
		return nil
	}
	if schedule := p.keyframes; p.nextEncoder != nil && (p.encoder.duration == 0 || schedule.AddFrame(frame.StartTime, frame.Duration, frame.FollowsLoss, false)) {
		if err := p.encoder.finish(); err != nil {
			return err
		}
		p.encoder, p.nextEncoder = p.nextEncoder, nil
	}
	return p.encoder.encodeFrame(frame, samples, &p.keyframes)
}
