package replay

import (
	"context"
	"errors"
	"time"

	"vaselka/internal/archive"
)

const (
	// A failed read is repeated maxRetryCount times, after delays that double from firstRetryDelay.
	maxRetryCount   = 3
	firstRetryDelay = 25 * time.Millisecond
	// defaultStoreOutageTimeout is the time for which a download that has begun waits for the store.
	defaultStoreOutageTimeout = 30 * time.Second
)

// finalError is a failure that is not the store's, so that a retry would repeat it.
type finalError struct{ error }

func (e finalError) Unwrap() error { return e.error }

func isFinalError(err error) bool {
	return errors.As(err, new(refusal)) || errors.As(err, new(finalError))
}

// retryTransient calls read until it succeeds or has a definite error, or until its retries are used up.
func retryTransient(ctx context.Context, read func() error) error {
	for retryCount := 0; ; retryCount++ {
		err := read()
		if err == nil || isFinalError(err) || errors.Is(err, archive.ErrNotFound) || retryCount == maxRetryCount {
			return err
		}
		select {
		case <-time.After(firstRetryDelay << retryCount):
		case <-ctx.Done():
			return err
		}
	}
}

// retryRead is retryTransient for a read that depends on a state of a recording. Thinning and repairs replace the objects of the
// media and of the index, so a missing object proves nothing until the newest state refers to it. It returns the last state used.
func (s *Service) retryRead(ctx context.Context, recording *archive.Recording, read func(*archive.Recording) error) (*archive.Recording, error) {
	for {
		readErr := retryTransient(ctx, func() error { return read(recording) })
		if !errors.Is(readErr, archive.ErrNotFound) {
			return recording, readErr
		}
		// A cached or shared read of the state can have started before the object's deletion.
		var newest *archive.Recording
		if err := retryTransient(ctx, func() (err error) {
			newest, err = s.archive.ReadRecording(ctx, recording.ID)
			return err
		}); err != nil {
			return recording, err
		}
		if newest.Revision == recording.Revision || !newest.HasMedia() {
			return recording, readErr
		}
		s.states.expireEntry(recording.ID, 0)
		recording = newest
	}
}

// useRecording calls read with a recent state of a recording, as retryRead does.
func (s *Service) useRecording(ctx context.Context, id archive.RecordingID, read func(*archive.Recording) error) error {
	recording, err := s.readRecording(ctx, id)
	if err == nil {
		_, err = s.retryRead(ctx, recording, read)
	}
	return err
}
