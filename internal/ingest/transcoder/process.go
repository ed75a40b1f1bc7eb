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

const (
	// progressTimeout is the time without reading, or without the output that is due, after which ffmpeg is taken to hang.
	progressTimeout = 2 * time.Second
	// pendingTimeout is the time without an output picture after which the pending ones are taken to be undecodable.
	pendingTimeout = 500 * time.Millisecond
	// maxOptionalReplayCount is the number of pictures that a new process decodes again, if the old one could continue.
	maxOptionalReplayCount = 300
)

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
	// inputSize is that of the frames in input, which the history may have evicted.
	inputSize atomic.Int64
	// pictureOutputs signals that a picture was output.
	pictureOutputs chan struct{}

	// The Transcoder's mutex guards the other fields.
	shedder shedder
	// startTime is that of the newest picture at the start. endTime is that of the next process's first keyframe, or 0.
	startTime, endTime                  int64
	isInputClosed, isWaitingForKeyframe bool
	// endsAtLoss reports that the keyframe of endTime needs a new decoder.
	endsAtLoss bool
	// isDecoderInvalid reports fillers after which the host's pictures cannot be decoded.
	isDecoderInvalid bool
}

// addFrame queues the history's newest frame, or ends the process if that needs another.
func (p *process) addFrame(frame *inputFrame) {
	input, requestKeyframe := &p.transcoder.history, p.transcoder.config.RequestKeyframe
	p.isWaitingForKeyframe = p.isWaitingForKeyframe && !frame.isKeyframe
	switch isOutdated := input.format != p.format || !p.accepts(&input.pictures.source); {
	case p.isInputClosed:
		return
	case p.isDecoderInvalid && !frame.isAudio:
		p.stop(errFormatChanged)
	case frame.isKeyframe && (isOutdated || frame.needsNewDecoder || p.needsRefit(input)):
		p.endTime, p.endsAtLoss = frame.time, frame.needsNewDecoder
		p.closeInput()
		return
	case isOutdated && requestKeyframe == nil && (input.canReplay(maxOptionalReplayCount) || input.format.hasSplitPictures != p.format.hasSplitPictures):
		p.stop(errFormatChanged)
	case isOutdated && requestKeyframe != nil && !p.isWaitingForKeyframe:
		p.isWaitingForKeyframe = true
		requestKeyframe()
	case !frame.isAudio && input.isBacklogTooLarge(frame.arrivalTime):
		p.stop(errBehind)
		input.videoOutputTime, input.hasDiscardedPicture = input.decodeTime/ticksPerMillisecond, true
	}
	if frame.isAudio && input.format.audio != p.format.audio {
		return
	}
	if p.queueFrame(frame); frame.isAudio {
		p.queueFiller(input.buildFiller(frame))
	}
}

func (p *process) queueFiller(filler *inputFrame) {
	if filler != nil {
		p.queueFrame(filler)
		p.isDecoderInvalid = p.transcoder.history.pictures.hevcHistory.NeedsNewDecoder()
	}
}

func (p *process) queueFrame(frame *inputFrame) {
	if p.inputSize.Add(int64(len(frame.data))) > 2*maxHistorySize || len(p.input) == cap(p.input) {
		p.stop(errBehind)
	} else {
		p.input <- frame
	}
}

// needsRefit reports whether the ladder has been too large for the source, or has lacked capacity, for refitDelay.
func (p *process) needsRefit(input *history) bool {
	now := input.decodeTime / ticksPerMillisecond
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
			p.inputSize.Add(-int64(len(frame.data)))
			p.waitWhileFull(ctx)
			watchdog := time.AfterFunc(progressTimeout, func() { p.stop(errHung) })
			_, err = stdin.Write(p.marshalFrame(*frame))
			watchdog.Stop()
		case <-ctx.Done():
			return
		}
	}
}

// waitWhileFull returns when ffmpeg needs more input.
func (p *process) waitWhileFull(ctx context.Context) {
	t := p.transcoder
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for p.shedder.isFull(&t.history) {
		t.mutex.Unlock()
		hasOutput := false
		select {
		case _, hasOutput = <-p.pictureOutputs:
		case <-time.After(pendingTimeout):
		case <-ctx.Done():
		}
		if t.mutex.Lock(); !hasOutput {
			p.shedder.pendingTimes = nil
		}
	}
}

// marshalFrame returns nothing for a picture that is neither output nor a reference.
func (p *process) marshalFrame(frame inputFrame) []byte {
	t := p.transcoder
	t.mutex.Lock()
	isOutput := frame.isAudio || frame.isFiller || p.shedder.shouldEncode(&t.history, &frame, time.Now())
	t.mutex.Unlock()
	if !isOutput {
		if frame.time |= decodeOnlyFlag; p.format.videoCodec == media.VideoH264 && !isReference(frame.data) {
			return nil
		}
	} else if !frame.isAudio && !frame.isFiller && p.unansweredCount.Add(1) == maxHeldCount+1 {
		p.outputWatchdog.Reset(progressTimeout)
	}
	return buildCluster(&frame)
}
