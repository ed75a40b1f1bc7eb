package native

import (
	"context"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

// ReportSessionEnd tells the writer why the connection of the host with config.Identity has ended. It returns nil once
// that is recorded, or the broadcast is over.
func ReportSessionEnd(ctx context.Context, config PublisherConfig, cause media.SessionEndCause) error {
	config.HostSession.EndCause = cause
	return sendEndRequest(ctx, config)
}

// EndBroadcast ends a broadcast without publishing to it, and returns nil once etcd has recorded that it is over. It ignores
// config.Format. The broadcast is config.BroadcastID, or else the current one. While another encoder publishes, the result
// is a Refusal with ReasonBusy.
func EndBroadcast(ctx context.Context, config PublisherConfig) error {
	return sendEndRequest(ctx, config)
}

// sendEndRequest sends hellos that start neither a session nor a broadcast.
func sendEndRequest(ctx context.Context, config PublisherConfig) error {
	config.Format = avc.BuildPlaceholderFormat(media.Ladder{{Name: "16p", Width: 16, Height: 16, Bitrate: 1, Codecs: "avc1.42c033"}})
	config.ContinuesBroadcast, config.isEndRequest = true, true
	publisher, err := NewPublisher(config)
	if err != nil {
		return err
	}
	return publisher.End(ctx)
}
