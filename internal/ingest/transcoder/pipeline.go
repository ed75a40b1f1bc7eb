package transcoder

import (
	"cmp"
	"context"
	"errors"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"vaselka/internal/ingest/transcoder/pacer"
	"vaselka/internal/media"
)

const (
	// maxQueuedCommandCount exceeds the commands of a replay.
	maxQueuedCommandCount = 2 * maxReplayPictureCount
	// selectionInterval is the interval at which a pipeline adapts to the others on its node.
	selectionInterval = time.Second
)

var errNoAudience = errors.New("a frame precedes the first audience")

// pipeline executes commands with a decoder, an encoder and an audio encoder. It decides nothing about timing, except to skip
// the frames that it is too slow for.
type pipeline struct {
	group        processGroup
	job          *job
	reserved     *reservation
	handleResult func(*result)
	// newestFrameTime is the start time of the newest frame that has arrived.
	newestFrameTime atomic.Int64
	// firstOutputTime is nil until a frame has been encoded. startsStream reports that no earlier pipeline has had an output.
	firstOutputTime atomic.Pointer[time.Time]
	startsStream    bool

	decoder *decoder
	// encoder is nil until the first audience. nextEncoder, unless it is nil, replaces it at the next keyframe.
	encoder, nextEncoder *encoder
	audience             media.Audience
	// selectionTime is when the node last granted an encoding, and withheldRungs are the requested ones that it lacks.
	selectionTime time.Time
	withheldRungs media.RungSet
	// isOverloaded reports that nextEncoder is needed to keep up.
	isOverloaded bool
	governor     governor
	keyframes    pacer.KeyframeSchedule
	shedder      shedder
}

func (p *Pool) newLocalRunner(work *job, reserved *reservation) (runner, error) {
	return func(ctx context.Context, commands <-chan *command, handleResult func(*result)) error {
		running := &pipeline{group: processGroup{pool: p}, job: work, reserved: reserved}
		running.handleResult = func(output *result) {
			if output.Kind == resultEncoded && running.firstOutputTime.Load() == nil {
				running.firstOutputTime.Store(new(time.Now()))
			}
			handleResult(output)
		}
		group := &running.group
		group.ctx, group.fail = context.WithCancelCause(ctx)
		group.tasks.Go(func() { group.measureUsage(reserved) })
		err := running.execute(commands)
		err = cmp.Or(context.Cause(group.ctx), err)
		group.fail(err)
		group.tasks.Wait()
		return err
	}, p.reserve(reserved, p.estimateLadderCores(work))
}

func (p *pipeline) execute(commands <-chan *command) (err error) {
	if p.decoder, err = startDecoder(&p.group, p.job); err != nil {
		return err
	}
	pictures, video, audio := make(chan *command, maxQueuedCommandCount), make(chan *command, maxQueuedCommandCount), make(chan *command, maxAudioFrameCount)
	p.group.tasks.Go(func() { p.distributeCommands(commands, pictures, video, audio) })
	p.group.tasks.Go(func() { p.decoder.writePictures(pictures) })
	var tracks sync.WaitGroup
	for _, encodeTrack := range []func() error{func() error { return p.encodeVideo(video) }, func() error {
		return encodeAudio(&p.group, audio, p.handleResult)
	}} {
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
			next.Frame.planTime = time.Now().Add(p.group.pool.ExtraTimeout - next.Frame.Age)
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
		case next.Audience != nil:
			err = p.setAudience(next.Audience)
		}
		if err != nil {
			return err
		}
	}
	if p.nextEncoder.discard(); p.encoder == nil {
		return nil
	}
	return p.encoder.finish()
}

func (p *pipeline) setAudience(next *audienceCommand) (err error) {
	if p.audience = next.Audience; p.encoder != nil {
		return p.prepareEncoder(time.Now())
	}
	// Admission has reserved the cores for this encoding, so it needs no headroom.
	admitted := encoding{media.RungSet(1<<len(p.job.Rungs) - 1), effortNormal}
	selected := p.selectEncoding(admitted, time.Now())
	if initialRungs := next.InitialRungs&admitted.Rungs | 1; initialRungs != selected.Rungs {
		selected.Rungs, p.selectionTime = initialRungs, time.Time{}
	}
	p.encoder, err = startEncoder(&p.group, p.job, selected, p.handleResult)
	return err
}

func (p *pipeline) selectEncoding(current encoding, now time.Time) encoding {
	selected := p.group.pool.selectEncoding(p.reserved, p.job, p.audience, p.governor.maxEstimate, current)
	p.selectionTime, p.withheldRungs = now, p.audience.Rungs&media.RungSet(1<<len(p.job.Rungs)-1)&^selected.Rungs
	return selected
}

// prepareEncoder starts the process for another encoding ahead of its first frame, so that the change adds no delay.
func (p *pipeline) prepareEncoder(now time.Time) (err error) {
	selected := p.selectEncoding(p.encoder.encoding, now)
	if p.nextEncoder != nil && p.nextEncoder.encoding == selected {
		return nil
	}
	p.nextEncoder.discard()
	if p.nextEncoder = nil; selected != p.encoder.encoding {
		p.nextEncoder, err = startEncoder(&p.group, p.job, selected, p.handleResult)
	}
	return err
}

func (p *pipeline) encodeFrame(frame *frameCommand) error {
	if p.encoder == nil {
		return errNoAudience
	} else if frame.Keyframes != nil {
		p.keyframes, p.startsStream = *frame.Keyframes, !frame.Keyframes.HasStarted
	}
	samples, err := p.decoder.getPicture(frame.PictureID)
	// The start of the first processes keeps no viewer waiting, so it is no reason to skip frames or to lower the effort.
	if startTime := cmp.Or(p.firstOutputTime.Load(), new(time.Now())); p.startsStream && frame.planTime.Before(*startTime) {
		frame.planTime = *startTime
	}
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
	if err := p.adaptEncoder(frame, time.Now()); err != nil {
		return err
	}
	if record, current := p.group.pool.OnEncoded, p.encoder.encoding; record != nil {
		record(efforts[current.Effort].name, bits.OnesCount8(uint8(current.Rungs)), media.TicksToDuration(frame.Duration).Seconds())
	}
	return p.encoder.encodeFrame(frame, samples, &p.keyframes, p.withheldRungs)
}

// adaptEncoder replaces the encoder if frame is the right one for that. The rungs change only where a segment starts, because each
// segment has one init section. An overload lowers the effort at once, unless that keyframe would cut a segment short.
func (p *pipeline) adaptEncoder(frame *frameCommand, now time.Time) error {
	if p.encoder.duration == 0 {
		return nil
	}
	isOverloaded := p.governor.addFrame(frame, p.job.estimateCores(p.group.pool.Encoder, p.encoder.encoding), now)
	if isOverloaded || now.Sub(p.selectionTime) >= selectionInterval {
		if err := p.prepareEncoder(now); err != nil {
			return err
		}
	}
	if p.isOverloaded = p.nextEncoder != nil && (p.isOverloaded || isOverloaded); p.nextEncoder == nil {
		return nil
	}
	isUrgent := p.isOverloaded && p.nextEncoder.encoding.Rungs == p.encoder.encoding.Rungs && frame.StartTime-p.keyframes.SecondStartTime <= media.Timescale/2
	if schedule := p.keyframes; !isUrgent && !schedule.AddFrame(frame.StartTime, frame.Duration, frame.FollowsLoss, false) {
		return nil
	}
	err := p.encoder.finish()
	p.encoder, p.nextEncoder, p.selectionTime = p.nextEncoder, nil, time.Time{}
	p.governor.restartPeriod()
	return err
}
