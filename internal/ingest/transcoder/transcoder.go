// Package transcoder turns a host's single rendition into a ladder, with ffmpeg as a child process. A process that exits
// or hangs is replaced, and the next one continues its output.
package transcoder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"vaselka/internal/media"
)

const (
	// maxFailureCount is the number of consecutive processes that may fail without a picture.
	maxFailureCount = 3
	minShortSide    = 16
)

var (
	errFormatChanged = errors.New("the input's format changed")
	errBehind        = errors.New("ffmpeg outputs no pictures, or cannot decode in real time")
)

// Config describes one Transcoder.
type Config struct {
	Pool    *Pool
	Channel string
	// Ladder is DefaultLadder if it is empty.
	Ladder []media.RungTarget
	// OnThumbnail receives a JPEG image every few seconds.
	OnThumbnail func(image []byte)
	Logger      *slog.Logger
}

// Transcoder transcodes one connection's stream. One goroutine calls Write and CloseInput, and another Read.
type Transcoder struct {
	config Config
	// ctx ends with the output, and its cause is the error of Read.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	outputs chan Output
	task    sync.WaitGroup

	mutex   sync.Mutex
	history history
	// rungs is nil until the first keyframe.
	rungs         []rung
	isInputClosed bool
	failureCount  int
	process       *process
}

// New returns a Transcoder that starts ffmpeg at its first keyframe.
func New(config Config) *Transcoder {
	if len(config.Ladder) == 0 {
		config.Ladder = DefaultLadder
	}
	t := &Transcoder{config: config, outputs: make(chan Output), process: &process{stop: func(error) {}}}
	t.ctx, t.cancel = context.WithCancelCause(context.Background())
	return t
}

// Write queues the audio and the first video track, and never waits for ffmpeg. It reports whether transcoding has started.
// An error means that the stream cannot be transcoded here.
func (t *Transcoder) Write(declared media.Format, frames []media.Frame) (isStarted bool, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previousFormat, now := t.history.format, time.Now()
	if err := cmp.Or(context.Cause(t.ctx), t.history.declare(&declared)); err != nil {
		t.cancel(err)
		return false, err
	}
	for index := range frames {
		if frame := t.history.add(&declared, &frames[index], now); frame != nil {
			select {
			case t.process.input <- frame:
			default:
				t.process.stop(errBehind)
			}
		}
	}
	switch {
	case t.rungs == nil && t.history.hasKeyframe:
		return true, t.start()
	case t.history.format != previousFormat:
		t.process.stop(errFormatChanged)
	case t.history.measureBacklog().isTooLarge():
		t.process.stop(errBehind)
		t.history.videoOutputTime = t.history.decodeTime / ticksPerMillisecond
	}
	return t.rungs != nil, nil
}

func (t *Transcoder) start() error {
	size := t.history.pictures.size
	if size.shortSide() < minShortSide || size.megapixels() > maxPixelCount/1e6 {
		return fmt.Errorf("the picture is %dx%d, expected sides of at least %d and at most %d pixels", size.width, size.height, minShortSide, maxPixelCount)
	}
	rungs := fitLadder(t.config.Ladder, size)
	release, err := t.config.Pool.reserve(t.config.Channel, estimateCores(size, rungs))
	if err != nil {
		return err
	}
	t.rungs = rungs
	t.task.Go(func() {
		defer release()
		for t.ctx.Err() == nil {
			t.handleExit(t.runNextProcess())
		}
	})
	return nil
}

func (t *Transcoder) runNextProcess() error {
	ctx, stop := context.WithCancelCause(t.ctx)
	defer stop(nil)
	next := &process{transcoder: t, input: make(chan *inputFrame, 2*maxHistoryFrameCount), stop: stop}
	t.mutex.Lock()
	next.job = job{encoder: t.config.Pool.Encoder, format: t.history.format, source: t.history.pictures.size, rungs: t.rungs}
	t.history.trim()
	for _, frame := range t.history.frames {
		next.input <- &frame
	}
	if t.process = next; t.isInputClosed {
		close(next.input)
	}
	t.mutex.Unlock()
	err := next.run(ctx)
	return cmp.Or(context.Cause(ctx), err, errors.New("ffmpeg exited"))
}

// handleExit decides whether another process follows.
func (t *Transcoder) handleExit(cause error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch t.failureCount++; {
	case t.ctx.Err() != nil:
	case t.isInputClosed:
		t.cancel(io.EOF)
	case t.failureCount > maxFailureCount:
		t.cancel(cause)
	case !errors.Is(cause, errFormatChanged):
		t.config.Pool.OnRestart()
		t.config.Logger.Warn("restarting the transcoder", "channel", t.config.Channel, "error", cause)
	}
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

// CloseInput lets ffmpeg output its remaining frames.
func (t *Transcoder) CloseInput() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isInputClosed = true; t.process.input != nil {
		close(t.process.input)
	}
	time.AfterFunc(writeTimeout, func() { t.cancel(io.EOF) })
}

// Close kills ffmpeg, and returns once its capacity is free.
func (t *Transcoder) Close() {
	t.cancel(io.EOF)
	t.task.Wait()
}
