package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"vaselka/internal/ingest/transcoder"
	"vaselka/internal/media"
)

// maxLeadInSize bounds the frames before the first keyframe, counted as at least frameOverhead bytes each.
const maxLeadInSize, frameOverhead = 16 << 20, 8 << 10

// transcodingError is a reason to pass a stream through.
type transcodingError struct{ error }

var errOwnLadder = transcodingError{errors.New("the host sends its own ladder")}

// publishTranscoded returns a transcodingError if the rest of the stream is to be passed through.
func (s *Server) publishTranscoded(ctx context.Context, h *host) error {
	channel := h.encoder.channel
	source := &transcodedSource{host: h, observeDelay: s.ObserveTranscoderDelay, transcoder: transcoder.New(transcoder.Config{
		Pool: s.Transcoders, Channel: channel, Ladder: h.getSettings().Ladder, Logger: s.Logger,
		OnThumbnail: func(image []byte) { s.PublishThumbnail(channel, image) },
	})}
	defer source.transcoder.Close()
	if err := source.start(); err != nil {
		return err
	}
	inputResult := make(chan error)
	go func() { inputResult <- source.copyInput() }()
	err := s.publishSource(ctx, h.encoder, source)
	source.transcoder.Close()
	if inputError := <-inputResult; errors.Is(err, io.EOF) {
		return cmp.Or(inputError, err)
	}
	return err
}

// transcodedSource is the frameSource of a host's transcoder.
type transcodedSource struct {
	*host
	transcoder   *transcoder.Transcoder
	observeDelay func(seconds float64)
	format       media.Format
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
		declared := t.source.Format()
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

// copyInput returns the error that ended the host's stream, or nil if the transcoder stopped first.
func (t *transcodedSource) copyInput() error {
	for {
		frames, err := t.readSource()
		if err != nil {
			t.transcoder.CloseInput()
			return err
		}
		if isRunning, _ := t.transcoder.Write(t.source.Format(), frames); !isRunning {
			return nil
		}
	}
}

func (t *transcodedSource) Format() media.Format { return t.format }

func (t *transcodedSource) ReadFrames() ([]media.Frame, error) {
	output, err := t.transcoder.Read()
	if errors.Is(err, io.EOF) {
		return nil, err
	} else if err != nil {
		return nil, transcodingError{err}
	}
	if t.format = output.Format; output.Delay > 0 {
		t.observeDelay(output.Delay.Seconds())
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.transcoderDelays.Observe(int64(output.Delay), time.Now())
		t.report.IsTranscoded, t.report.TranscoderDelaySeconds = true, output.Delay.Seconds()
	}
	return output.Frames, nil
}
