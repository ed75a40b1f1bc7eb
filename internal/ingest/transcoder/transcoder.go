// Package transcoder turns a host's single rendition into a ladder.
//
// A pacer assigns one of the host's pictures to each frame of a constant rate. A pipeline, on this node or another, decodes the
// pictures, holds them, and encodes those frames. A pipeline that fails or no longer fits the stream is replaced, and the next
// one continues its output.
package transcoder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"vaselka/internal/ingest/transcoder/pacer"
	"vaselka/internal/media"
	"vaselka/internal/transport/wait"
)

const (
	// maxFailureCount is the number of consecutive pipelines that may fail without a picture.
	maxFailureCount = 3
	// A transcoder may start maxStartCount pipelines at once, and startRate per second after that.
	maxStartCount = 20
	startRate     = 0.25
	// maxReplayCount is the number of pictures that a new pipeline decodes again, if the host can send a keyframe instead.
	maxReplayCount = 90
	// After another node's pipeline has failed, capacity is sought every placementInterval: for passThroughDelay, or for
	// placementTimeout if the alternative is to refuse the host.
	placementInterval = 200 * time.Millisecond
	passThroughDelay  = 3 * time.Second
	placementTimeout  = 30 * time.Second
	// refitDelay is the time in ticks for which a ladder outlasts its source's size, which spares an adapting source discontinuities.
	refitDelay = 60 * media.Timescale
	// maxHeldFrameCount is the number of frames that an encoder's threads and its lookahead may hold until further ones arrive.
	maxHeldFrameCount = maxThreadCount
	// maxBacklogAge is the wait of a frame at which the decoder is taken to be slower than real time.
	maxBacklogAge = 4 * progressTimeout
	// closeTimeout bounds the output of a closed input.
	closeTimeout = 2 * progressTimeout
)

var (
	errFormatChanged = errors.New("the input's format changed")
	errBehind        = errors.New("ffmpeg cannot decode in real time")
)

// formatError reports a source that no node transcodes.
type formatError struct{ error }

// IsCausedByFormat reports whether transcoding has failed with err because of the host's stream: its format, its changes, or its data.
func IsCausedByFormat(err error) bool {
	_, isUnsupported := errors.AsType[formatError](err)
	return isUnsupported || errors.Is(err, errFormatChanged) || errors.Is(err, errUndecodable)
}

// Config describes one Transcoder.
type Config struct {
	Pool    *Pool
	Channel string
	// Ladder is DefaultLadder if it is empty.
	Ladder []media.RungTarget
	// StartTime, unless it is 0, is the decode time before which the stream is only decoded.
	StartTime int64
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
	// canPassThrough is set before the first pipeline starts.
	canPassThrough bool
	// outputMutex keeps the outputs of concurrent results in order. It is locked before mutex.
	outputMutex sync.Mutex
	// audioProgress signals an output of the audio encoder.
	audioProgress chan struct{}

	mutex         sync.Mutex
	video         videoPlan
	audio         audioPlan
	audience      audienceHold
	isInputClosed bool
	failureCount  int
	// run is nil until the first keyframe.
	run *run

	// These describe the output. audioConfig is that of the newest encoded audio, and pendingAudio waits for its video.
	format                          media.Format
	rungs                           rungFiller
	keyframes                       pacer.KeyframeSchedule
	nextOutputIndex, audioStartTime int64
	audioConfig                     []byte
	pendingAudio                    []encodedAudio
	releasedAudioPosition           int64
	isAudioStalled                  bool
	load                            loadMeter
	// rejected measures the frames whose pictures the decoder did not output.
	rejected shareMeter
}

// New returns a Transcoder that starts ffmpeg at its first keyframe.
func New(config Config) *Transcoder {
	if len(config.Ladder) == 0 {
		config.Ladder = DefaultLadder
	}
	t := &Transcoder{
		config: config, outputs: make(chan Output), audioProgress: make(chan struct{}, 1), reservation: reservation{channel: config.Channel},
		video: videoPlan{startTime: config.StartTime},
	}
	t.ctx, t.cancel = context.WithCancelCause(context.Background())
	return t
}

// Write takes the classifier's audio and first video track, and never waits for ffmpeg. It reports whether transcoding has started.
// An error means that the stream cannot be transcoded.
func (t *Transcoder) Write(declared media.Format, frames []media.Frame) (isStarted bool, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := cmp.Or(context.Cause(t.ctx), t.audio.declare(&declared)); err != nil {
		t.cancel(err)
		return false, err
	}
	now := time.Now()
	for index := range frames {
		if frame := &frames[index]; frame.Track == media.AudioTrack {
			t.audio.addFrame(frame)
		} else if frame.Track == 0 {
			t.video.addFrame(&declared.Video[0], frame, now)
		}
	}
	if t.run == nil && t.video.hasStarted {
		t.canPassThrough = declared.CheckCodecs() == nil && t.config.RequestKeyframe == nil
		placed, err := t.config.Pool.placeJob(t.ctx, t.planJob(), &t.reservation, !t.canPassThrough)
		if err != nil {
			return false, err
		}
		first := t.startRun(placed, now)
		t.task.Go(func() { t.superviseRuns(first) })
	}
	t.sendCommands(now)
	return t.run != nil, nil
}

// SetAudience selects the rungs that are encoded, and the effort, from the next keyframe. Any other rung has the frames of the
// nearest lower one. Its rungs are indexes of Output.Format.Video.
func (t *Transcoder) SetAudience(audience media.Audience) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.audience.addReport(audience, time.Now())
	t.sendCommands(time.Now())
}

// planJob returns the job for the next frame. The caller holds the mutex.
func (t *Transcoder) planJob() job {
	source := t.video.source
	if len(t.video.frames) > 0 {
		source = t.video.frames[0].picture.source
	}
	if t.run != nil && t.run.accepts(source) && t.video.decodeTime-t.video.sourceChangeTime < refitDelay {
		source = &t.run.Source
	}
	return job{Channel: t.config.Channel, Source: *source, Rungs: fitLadder(t.config.Ladder, source.displaySize())}
}

// startRun replaces the current run. The caller holds the mutex, and then calls sendCommands.
func (t *Transcoder) startRun(placed *placement, now time.Time) *run {
	t.run = &run{placement: placed, commands: make(chan *command, 2*maxQueuedCommandCount), startTime: t.video.decodeTime, resultIndex: -1}
	// A pipeline can start within a segment, whose init sections describe the rungs that were encoded at its start.
	if t.run.initialRungs = t.rungs.getEncodedRungs(); !t.rungs.job.isEquivalent(&placed.job) {
		t.run.initialRungs = media.AllRungs // Their parameter sets are unknown.
		t.audience.holdRungs(media.AllRungs, now.Add(startHoldDuration))
	}
	t.run.ctx, t.run.stop = context.WithCancelCause(t.ctx)
	t.load.outputTime = cmp.Or(t.load.outputTime, now)
	return t.run
}

// superviseRuns runs one pipeline after another, until the output ends.
func (t *Transcoder) superviseRuns(current *run) {
	defer t.config.Pool.release(&t.reservation)
	for starts := rate.NewLimiter(startRate, maxStartCount); ; {
		cause := current.execute(t.handleResult)
		t.mutex.Lock()
		err := t.handleExit(cause, starts.Allow())
		if err == nil {
			t.prepareReplay(cause, time.Now())
		}
		next := t.planJob()
		t.mutex.Unlock()
		var placed *placement
		if err == nil {
			placed, err = t.placeNextJob(next, current.peerName != "")
		}
		if err != nil {
			t.cancel(err)
			return
		}
		t.mutex.Lock()
		current = t.startRun(placed, time.Now())
		t.sendCommands(time.Now())
		t.mutex.Unlock()
	}
}

// placeNextJob outlasts a short partition from the node that ran the previous pipeline.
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

// handleExit returns the error of Read, or nil if another pipeline follows. cause is nil if the pipeline ended with its commands.
func (t *Transcoder) handleExit(cause error, mayStart bool) error {
	switch t.failureCount++; {
	case t.ctx.Err() != nil || t.isInputClosed && !t.run.needsNextJob:
		return io.EOF
	case t.failureCount > maxFailureCount:
		return cmp.Or(cause, errFormatChanged)
	case !mayStart:
		return fmt.Errorf("ffmpeg was restarted too often: %w", cmp.Or(cause, errFormatChanged))
	case cause != nil:
		if !errors.Is(cause, errUndecodable) {
			t.config.Pool.OnRestart()
		}
		t.config.Logger.Warn("restarting the transcoder", "channel", t.config.Channel, "error", cause)
	}
	return nil
}

// prepareReplay discards what the next pipeline cannot or need not decode. Its first frame then follows a loss.
func (t *Transcoder) prepareReplay(cause error, now time.Time) {
	video, meter, count := &t.video, &t.load.dropped, t.video.countStaleFrames(now.Add(-t.config.Pool.ExtraTimeout))
	if position, _ := video.findFrame(t.run.resultIndex + 1); errors.Is(cause, errUndecodable) && position < len(video.frames) {
		meter = &t.rejected
		video.discardPicturesBefore(video.frames[position].picture.keyframeID + 1)
	}
	for range count {
		meter.addSample(true)
	}
	video.frames = slices.Delete(video.frames, 0, count)
	newestKeyframeID := video.getNewestKeyframeID()
	if t.config.RequestKeyframe != nil && (newestKeyframeID < video.firstPictureID || video.getNextPictureID()-newestKeyframeID > maxReplayCount) {
		video.discardPicturesBefore(video.getNextPictureID())
		t.config.RequestKeyframe()
	}
	video.frames = slices.DeleteFunc(video.frames, func(frame plannedFrame) bool { return frame.picture.keyframeID < video.firstPictureID })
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
	t.isInputClosed = true
	t.video.finish(t.audio.endTime, time.Now())
	t.sendCommands(time.Now())
	time.AfterFunc(closeTimeout+t.config.Pool.ExtraTimeout, func() { t.cancel(io.EOF) })
}

// Close kills ffmpeg, and returns once its capacity is free.
func (t *Transcoder) Close() {
	t.cancel(io.EOF)
	t.task.Wait()
}
