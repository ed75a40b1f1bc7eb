// Package transcoder turns a host's single rendition into a ladder, with an ffmpeg process on this node or another. A
// process that exits, hangs or no longer fits the stream is replaced, and the next one continues its output.
package transcoder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"vaselka/internal/media"
	"vaselka/internal/transport/wait"
)

const (
	// maxFailureCount is the number of consecutive processes that may fail without a picture.
	maxFailureCount = 3
	// A transcoder may start maxStartCount processes at once, and startRate per second after that.
	maxStartCount = 20
	startRate     = 0.25
	// maxReplayCount is the number of pictures that a new process decodes again, if the host can send a keyframe instead.
	maxReplayCount = 90
	// After another node's process has failed, capacity is sought every placementInterval: for passThroughDelay, or for
	// placementTimeout if the alternative is to refuse the host.
	placementInterval = 200 * time.Millisecond
	passThroughDelay  = 3 * time.Second
	placementTimeout  = 30 * time.Second
	// refitDelay is the milliseconds for which a ladder outlasts its source's size, which spares an adapting source discontinuities.
	refitDelay = 60_000
)

var (
	errFormatChanged = errors.New("the input's format changed")
	errBehind        = errors.New("ffmpeg outputs no pictures, or cannot decode in real time")
)

// formatError reports a source that no node transcodes.
type formatError struct{ error }

// IsCausedByFormat reports whether transcoding has failed with err because of the format of the host's stream, or its changes.
func IsCausedByFormat(err error) bool {
	_, isUnsupported := errors.AsType[formatError](err)
	return isUnsupported || errors.Is(err, errFormatChanged)
}

// Config describes one Transcoder.
type Config struct {
	Pool    *Pool
	Channel string
	// Ladder is DefaultLadder if it is empty.
	Ladder []media.RungTarget
	// RequestKeyframe is nil unless the host sends keyframes on request. It must not block.
	RequestKeyframe func()
	// OnThumbnail receives a JPEG image every few seconds.
	OnThumbnail func(image []byte)
	Logger      *slog.Logger
}

// Transcoder transcodes one connection's stream. One goroutine calls Write and CloseInput, and another Read.
type Transcoder struct {
	config Config
	// ctx ends with the output, and its cause is the error of Read.
	ctx         context.Context
	cancel      context.CancelCauseFunc
	outputs     chan Output
	task        sync.WaitGroup
	reservation reservation
	// canPassThrough is set before the first process starts.
	canPassThrough bool

	mutex     sync.Mutex
	history   history
	lookahead lookaheadQueue
	load      loadMeter
	// pendingAudio holds the frames of the audio Outputs that wait for their pictures.
	pendingAudio  [][]media.Frame
	isInputClosed bool
	failureCount  int
	// silenceTimer calls handleSilence while no frame arrives.
	silenceTimer *time.Timer
	// process is nil until the first keyframe.
	process *process
}

// New returns a Transcoder that starts ffmpeg at its first keyframe.
func New(config Config) *Transcoder {
	if len(config.Ladder) == 0 {
		config.Ladder = DefaultLadder
	}
	t := &Transcoder{config: config, outputs: make(chan Output), reservation: reservation{channel: config.Channel}}
	t.ctx, t.cancel = context.WithCancelCause(context.Background())
	t.silenceTimer = time.AfterFunc(math.MaxInt64, t.handleSilence)
	context.AfterFunc(t.ctx, func() { t.silenceTimer.Stop() })
	return t
}

// Write queues the audio and the first video track, and never waits for ffmpeg. It reports whether transcoding has started.
// An error means that the stream cannot be transcoded.
func (t *Transcoder) Write(declared media.Format, frames []media.Frame) (isStarted bool, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := cmp.Or(context.Cause(t.ctx), t.history.declare(&declared)); err != nil {
		t.cancel(err)
		return false, err
	}
	t.history.recordBatch(frames)
	for _, frame := range frames {
		t.addFrames(t.lookahead.takeDueFrames(declaredFrame{Frame: frame, declared: declared}, time.Now()))
	}
	if t.process == nil && t.history.hasKeyframe {
		t.canPassThrough = declared.CheckCodecs() == nil && t.config.RequestKeyframe == nil
		placed, err := t.config.Pool.placeJob(t.ctx, t.planJob(), &t.reservation, !t.canPassThrough)
		if err != nil {
			return false, err
		}
		first := t.startProcess(placed, t.history.format)
		t.task.Go(func() { t.superviseProcesses(first) })
	}
	return t.process != nil, nil
}

// addFrames passes frames to the history and the process. The caller holds the mutex.
func (t *Transcoder) addFrames(frames []declaredFrame) {
	for index := range frames {
		if frame := t.history.add(&frames[index].declared, &frames[index].Frame, time.Now()); frame != nil && t.process != nil {
			t.process.addFrame(frame)
			t.silenceTimer.Reset(flushDelay)
		}
	}
}

// handleSilence takes the place of the audio that would make ffmpeg output the last pictures before a pause.
func (t *Transcoder) handleSilence() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ctx.Err() != nil || t.process.isInputClosed {
		return
	}
	t.addFrames(t.lookahead.takeExpiredFrames(time.Now()))
	filler, isFinal := t.history.buildSilenceFiller(time.Now())
	if t.process.queueFiller(filler); !isFinal || len(t.lookahead.frames) > 0 {
		t.silenceTimer.Reset(nominalFrameDuration)
	}
}

// planJob returns the job for the newest pictures. The caller holds the mutex.
func (t *Transcoder) planJob() job {
	source := t.history.pictures.source
	if p := t.process; p != nil && p.accepts(&source) && t.history.decodeTime/ticksPerMillisecond-t.history.sourceChangeTime < refitDelay {
		source = p.Source
	}
	return job{
		Channel: t.config.Channel, Source: source, Rungs: fitLadder(t.config.Ladder, source.displaySize()),
		IsSparse: t.history.format.isSparse, HasAudio: t.history.format.audio != audioFormat{},
	}
}

// startProcess returns a process whose input holds the history. The caller holds the mutex.
func (t *Transcoder) startProcess(placed *placement, format inputFormat) *process {
	t.history.trim()
	t.history.pause = pause{}
	if count := t.history.countPictures(); t.config.RequestKeyframe != nil && (count == 0 || count > maxReplayCount) {
		t.history.discardPictures()
		t.config.RequestKeyframe()
	} else if count == 0 && !t.history.incomplete.isKeyframe {
		t.history.discardPictures()
	}
	t.process = &process{
		placement: placed, format: format, transcoder: t, input: make(chan *inputFrame, 2*maxHistoryFrameCount), pictureOutputs: make(chan struct{}, 1),
	}
	t.process.ctx, t.process.stop = context.WithCancelCause(t.ctx)
	t.process.startTime = t.history.decodeTime / ticksPerMillisecond
	for _, frame := range t.history.frames {
		t.process.queueFrame(&frame)
	}
	if t.isInputClosed {
		t.process.closeInput()
	}
	return t.process
}

// superviseProcesses runs one process after another, until the output ends.
func (t *Transcoder) superviseProcesses(current *process) {
	defer t.config.Pool.release(&t.reservation)
	for starts, startsAfterLoss := rate.NewLimiter(startRate, maxStartCount), rate.NewLimiter(startRate, maxStartCount); ; {
		cause := current.execute()
		t.mutex.Lock()
		endsAtLoss := current.endsAtLoss
		err := t.handleExit(cause, endsAtLoss || starts.Allow())
		next, format := t.planJob(), t.history.format
		t.mutex.Unlock()
		if endsAtLoss && err == nil {
			err = startsAfterLoss.Wait(t.ctx) // A lossy uplink delays transcoding, and does not end it.
		}
		var placed *placement
		if err == nil {
			placed, err = t.placeNextJob(next, current.peerName != "")
		}
		if err != nil {
			t.cancel(err)
			return
		}
		t.mutex.Lock()
		current = t.startProcess(placed, format)
		t.mutex.Unlock()
	}
}

// placeNextJob outlasts a short partition from the node that ran the previous process.
func (t *Transcoder) placeNextJob(next job, wasRemote bool) (*placement, error) {
	deadline := time.Now().Add(passThroughDelay)
	if !t.canPassThrough {
		deadline = time.Now().Add(placementTimeout)
	}
	for {
		placed, err := t.config.Pool.placeJob(t.ctx, next, &t.reservation, true)
		if err == nil || !wasRemote || next.validate() != nil || time.Now().After(deadline) || !wait.Sleep(t.ctx, placementInterval) {
			return placed, err
		}
	}
}

// handleExit returns the error of Read, or nil if another process follows. cause is nil if the process ended with its input.
func (t *Transcoder) handleExit(cause error, mayStart bool) error {
	switch t.failureCount++; {
	case t.ctx.Err() != nil || t.isInputClosed && t.process.endTime == 0:
		return io.EOF
	case t.failureCount > maxFailureCount:
		return cmp.Or(cause, errBehind)
	case !mayStart:
		return fmt.Errorf("ffmpeg was restarted too often: %w", cmp.Or(cause, errFormatChanged))
	case cause == nil:
		t.history.skipTo(t.process.endTime)
	case !errors.Is(cause, errFormatChanged):
		t.config.Pool.OnRestart()
		t.config.Logger.Warn("restarting the transcoder", "channel", t.config.Channel, "error", cause)
	}
	return nil
}

// Read returns the next output. The error is io.EOF after the last output of a closed input, and
// otherwise the reason for which transcoding has stopped.
func (t *Transcoder) Read() (Output, error) {
	select {
	case output := <-t.outputs:
		return output, nil
	case <-t.ctx.Done():
		return Output{}, context.Cause(t.ctx)
	}
}

// CloseInput lets ffmpeg output its remaining frames, once transcoding has started.
func (t *Transcoder) CloseInput() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.addFrames(t.lookahead.takeFrames())
	t.isInputClosed = true
	t.process.closeInput()
	time.AfterFunc(progressTimeout, func() { t.cancel(io.EOF) })
}

// Close kills ffmpeg, and returns once its capacity is free.
func (t *Transcoder) Close() {
	t.cancel(io.EOF)
	t.task.Wait()
}
