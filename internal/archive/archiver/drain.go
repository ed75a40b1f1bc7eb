package archiver

import (
	"context"
	"time"

	"vaselka/internal/transport/wait"
)

const (
	drainPollInterval = 50 * time.Millisecond
	// finalUploadDuration is the end of a drain's time that is left to the recorders' last chunks.
	finalUploadDuration = 4 * time.Second
	// originSilenceTimeout is the time without an answer of a draining origin after which none is draining.
	originSilenceTimeout = reportInterval * 3 / 2
)

// Drain stops recording, and returns when the archive has all that this node has received, or when ctx ends. Before that, it keeps
// recording until earlier chunks are uploaded and no origin is draining, so that a stop of all nodes leaves nothing in a spool.
func (a *Archiver) Drain(ctx context.Context) {
	a.isDraining.Store(true)
	startedAt, recordingContext := time.Now(), ctx
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		stopTime := deadline.Add(-min(finalUploadDuration, time.Until(deadline)/2))
		a.stopTime.Store(&stopTime)
		var cancel context.CancelFunc
		recordingContext, cancel = context.WithDeadline(ctx, stopTime)
		defer cancel()
	}
	a.drainingOriginSeenAt.Store(&startedAt)
	waitUntil(recordingContext, func() bool {
		return !a.findOldestChunkTime().Before(startedAt) && time.Since(*a.drainingOriginSeenAt.Load()) >= originSilenceTimeout
	})
	a.stopRecording(errUnassigned)
	waitUntil(ctx, func() bool { return a.recorderCount.Load() == 0 })
	stoppedAt := time.Now().Add(time.Nanosecond)
	waitUntil(ctx, func() bool { return !a.findOldestChunkTime().Before(stoppedAt) })
	if a.spool.getSize() > 0 {
		a.spool.reportRemainder()
	}
}

func waitUntil(ctx context.Context, condition func() bool) {
	for !condition() && ctx.Err() == nil {
		wait.Sleep(ctx, drainPollInterval)
	}
}
