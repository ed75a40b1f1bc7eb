package transcoder

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"vaselka/internal/media"
)

// progressTimeout is the time without reading, or without the output that is due, after which ffmpeg is taken to hang.
const progressTimeout = 2 * time.Second

var errHung = fmt.Errorf("ffmpeg has made no progress for %v", progressTimeout)

// process feeds one run of ffmpeg.
type process struct {
	*placement
	format     inputFormat
	transcoder *Transcoder
	// The closing of input lets ffmpeg finish, and the end of ctx kills it.
	input chan *inputFrame
	ctx   context.Context
	stop  context.CancelCauseFunc
	// unansweredCount counts the pictures to encode that were written since the last output. Above maxHeldCount, outputWatchdog
	// runs, because a pipe takes many seconds of a low bitrate before a write blocks.
	unansweredCount atomic.Int64
	outputWatchdog  *time.Timer

	// The Transcoder's mutex guards the other fields.
	shedder shedder
	// startTime is that of the newest picture at the start. endTime is that of the next process's first keyframe, or 0.
	startTime, endTime                  int64
	isInputClosed, isWaitingForKeyframe bool
}

// addFrame queues the history's newest frame, or ends the process if that needs another.
func (p *process) addFrame(frame *inputFrame) {
	input, requestKeyframe := &p.transcoder.history, p.transcoder.config.RequestKeyframe
	p.isWaitingForKeyframe = p.isWaitingForKeyframe && !frame.isKeyframe
	switch isOutdated := input.format != p.format || !p.accepts(&input.pictures.source); {
	case p.isInputClosed:
		return
	case frame.isKeyframe && (isOutdated || p.needsRefit(input, frame.time)):
		p.endTime = frame.time
		p.closeInput()
		return
	case isOutdated && requestKeyframe == nil:
		p.stop(errFormatChanged)
	case isOutdated && !p.isWaitingForKeyframe:
		p.isWaitingForKeyframe = true
		requestKeyframe()
	case input.measureBacklog().isTooLarge():
		p.stop(errBehind)
		input.videoOutputTime, input.hasDiscardedPicture = input.decodeTime/ticksPerMillisecond, true
	}
	if frame.isAudio && input.format.audio != p.format.audio {
		return
	}
	select {
	case p.input <- frame:
	default:
		p.stop(errBehind)
	}
}

// needsRefit reports whether the ladder has been too large for the source, or has lacked capacity, for refitDelay.
func (p *process) needsRefit(input *history, now int64) bool {
	return (input.pictures.source != p.Source || p.problem != "") && now-max(p.startTime, input.sourceChangeTime) >= refitDelay
}

func (p *process) closeInput() {
	if !p.isInputClosed {
		p.isInputClosed = true
		close(p.input)
		time.AfterFunc(progressTimeout, func() { p.stop(errHung) })
	}
}

func (p *process) recordOutput() {
	p.unansweredCount.Store(0)
	p.outputWatchdog.Stop()
}

// execute returns when ffmpeg has exited and every output has been read.
func (p *process) execute() error {
	defer p.stop(nil)
	p.outputWatchdog = time.AfterFunc(progressTimeout, func() {
		if p.unansweredCount.Load() > maxHeldCount {
			p.stop(errHung)
		}
	})
	defer p.outputWatchdog.Stop()
	err := p.run(p.ctx, p.writeInput, newCollector(p).addPacket)
	return cmp.Or(context.Cause(p.ctx), err)
}

// writeInput leaves a failure to the exit status of ffmpeg.
func (p *process) writeInput(ctx context.Context, stdin io.Writer) {
	_, err := stdin.Write(buildStreamHeader(p.format))
	for err == nil {
		select {
		case frame, isOpen := <-p.input:
			if !isOpen {
				return
			}
			watchdog := time.AfterFunc(progressTimeout, func() { p.stop(errHung) })
			_, err = stdin.Write(p.marshalFrame(*frame))
			watchdog.Stop()
		case <-ctx.Done():
			return
		}
	}
}

// marshalFrame returns nothing for a picture that is neither output nor a reference.
func (p *process) marshalFrame(frame inputFrame) []byte {
	t := p.transcoder
	t.mutex.Lock()
	isOutput := frame.isAudio || p.shedder.shouldEncode(&t.history, &frame, time.Now())
	t.mutex.Unlock()
	if !isOutput {
		if frame.time |= decodeOnlyFlag; p.format.videoCodec == media.VideoH264 && !isReference(frame.data) {
			return nil
		}
	} else if !frame.isAudio && p.unansweredCount.Add(1) == maxHeldCount+1 {
		p.outputWatchdog.Reset(progressTimeout)
	}
	return buildCluster(&frame)
}
