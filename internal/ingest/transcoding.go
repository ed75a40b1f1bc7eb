package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"vaselka/internal/ingest/transcoder"
	"vaselka/internal/media"
)

// maxLeadInSize bounds the frames before the first keyframe, counted as at least frameOverhead bytes each.
const maxLeadInSize, frameOverhead = 16 << 20, 8 << 10

// keyframeRequester is a frameSource that has keyframes only on request, so that viewers cannot join it as it is.
type keyframeRequester interface{ RequestKeyframe() }

// transcodingError is a reason to pass a stream through.
type transcodingError struct{ error }

func (e transcodingError) Unwrap() error { return e.error }

var errOwnLadder = transcodingError{errors.New("the host sends its own ladder")}

// publishHostThumbnail attributes image to the channel that accepts the host's key, and not to a successor of that name.
func (s *Server) publishHostThumbnail(encoder credentials, image []byte) {
	if channel := s.Channels.Cached(encoder.channel).Value; channel.AcceptsStreamKey(encoder.streamKey) {
		s.PublishThumbnail(encoder.channel, channel.ID, image)
	}
}

// publishTranscoded returns a transcodingError if the rest of the stream is to be passed through.
func (s *Server) publishTranscoded(ctx context.Context, h *host) error {
	channel := h.encoder.channel
	config := transcoder.Config{
		Pool: s.Transcoders, Channel: channel, Ladder: h.getSettings().Ladder, Logger: s.Logger,
		OnThumbnail: func(image []byte) { h.acceptance.runWhenAccepted(func() { s.publishHostThumbnail(h.encoder, image) }) },
	}
	if requester, isRequester := h.source.(keyframeRequester); isRequester {
		config.RequestKeyframe = requester.RequestKeyframe
	}
	source := &transcodedSource{host: h, observeDelay: s.ObserveTranscoderDelay, transcoder: transcoder.New(config)}
	defer source.transcoder.Close()
	if err := source.start(); err != nil {
		return err
	}
	if h.releaseHold != nil {
		h.releaseHold()
	}
	var input sync.WaitGroup
	input.Go(source.copyInput)
	err := s.publishSource(ctx, h.encoder, source)
	source.transcoder.Close()
	input.Wait()
	return err
}

// transcodedSource is the frameSource of a host's transcoder.
type transcodedSource struct {
	*host
	transcoder   *transcoder.Transcoder
	observeDelay func(seconds float64)
	format       media.Format
	// inputError is the error that ended the host's stream. The host's mutex guards it.
	inputError error
}

// start reads up to the first keyframe, when the tracks and the picture's size are known. If transcoding cannot start, it
// leaves those frames unread.
func (t *transcodedSource) start() error {
	for size, isStarted := 0, false; !isStarted; {
		frames, err := t.readSource()
		if errors.Is(err, io.EOF) {
			return errors.New("the stream ended before its first video keyframe")
		} else if err != nil {
			return err
		}
		for _, frame := range frames {
			t.unread, size = append(t.unread, frame), size+max(len(frame.Data), frameOverhead)
		}
		declared := t.host.Format()
		if len(declared.Video) > 1 {
			return errOwnLadder
		}
		if isStarted, err = t.transcoder.Write(declared, frames); err != nil {
			return transcodingError{err}
		} else if !isStarted && size > maxLeadInSize {
			return fmt.Errorf("the first %d frames have no video keyframe", len(t.unread))
		}
	}
	t.unread = nil
	return nil
}

// copyInput returns when the host's stream has ended, or the transcoder has stopped.
func (t *transcodedSource) copyInput() {
	for {
		frames, err := t.readSource()
		if err != nil {
			t.mutex.Lock()
			t.inputError = err
			t.mutex.Unlock()
			t.transcoder.CloseInput()
			return
		}
		if isRunning, _ := t.transcoder.Write(t.host.Format(), frames); !isRunning {
			return
		}
		t.updateReport(false)
	}
}

func (t *transcodedSource) Format() media.Format { return t.format }

func (t *transcodedSource) ReadFrames() ([]media.Frame, error) {
	output, err := t.transcoder.Read()
	if errors.Is(err, io.EOF) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		return nil, cmp.Or(t.inputError, err)
	} else if err != nil {
		return nil, transcodingError{err}
	}
	if t.format = output.Format; output.Delay > 0 {
		t.observeDelay(output.Delay.Seconds())
		t.updateReport(true)
	}
	return output.Frames, nil
}

// updateReport follows each input too, because a transcoder that fails has no output.
func (t *transcodedSource) updateReport(hasOutput bool) {
	current := t.transcoder.GetStatus()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.report.IsTranscoded, t.report.TranscoderNode, t.report.Problem = t.report.IsTranscoded || hasOutput, current.PeerName, current.Problem
	t.report.TranscoderDelaySeconds, t.report.TranscoderDroppedShare = current.Delay.Seconds(), current.DroppedShare
	t.report.UndecodableShare = current.UndecodableShare
}
