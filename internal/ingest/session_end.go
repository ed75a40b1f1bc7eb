package ingest

import (
	"context"
	"errors"
	"io"
	"net"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/origin/native"
	"vaselka/internal/origin/packager"
	"vaselka/internal/transport/wait"
)

// describeHostSession returns the session of a host that is connected to this node.
func (s *Server) describeHostSession() media.HostSession {
	return media.HostSession{NodeName: s.Self.Name, BootID: s.Self.BootID, IsIngestNode: s.Self.Role == topology.RoleIngest}
}

// classifySessionEnd returns the cause for the error that ended a host's stream, or "" if the writer knows of that end.
func classifySessionEnd(err error) media.SessionEndCause {
	refusal, isRefusal := errors.AsType[*native.Refusal](err)
	_, isNetworkError := errors.AsType[net.Error](err)
	switch {
	case errors.Is(err, errIsolated), errors.Is(err, native.ErrRegionIsolated):
		return media.SessionNodeIsolated
	case isRefusal && refusal.Reason == native.ReasonAtCapacity:
		return media.SessionTranscoderFailed
	case isRefusal && refusal.Reason != native.ReasonInvalidInput, errors.Is(err, errEndOfBroadcast):
		return ""
	case isNetworkError || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return media.SessionHostLeft
	}
	return media.SessionInvalidInput
}

// reportSessionEnd tells the channel's writer in the background why a host's stream has ended. It keeps trying during an
// outage, for as long as a broadcast waits for its host. A node that stops closes the connections itself, and reports nothing.
func (s *Server) reportSessionEnd(ctx context.Context, h *host, err error) {
	config := s.buildPublisherConfig(h.encoder)
	config.Identity = h.identity
	if cause := classifySessionEnd(err); cause != "" && config.BroadcastID != 0 && ctx.Err() == nil {
		s.endReportCount.Add(1)
		go func() {
			defer s.endReportCount.Add(-1)
			ctx, cancel := context.WithTimeout(ctx, packager.DefaultIdleTimeout)
			defer cancel()
			if err := native.ReportSessionEnd(ctx, config, cause); err != nil {
				s.Logger.Debug("the end of a session was not reported", "channel", config.Channel, "error", err)
			}
		}()
	}
}

// WaitForSessionEndReports keeps a node that has outlasted its hosts from stopping before their writers know that.
// It gives up after closeTimeout.
func (s *Server) WaitForSessionEndReports(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, closeTimeout)
	defer cancel()
	for s.endReportCount.Load() > 0 && ctx.Err() == nil {
		wait.Sleep(ctx, closeTimeout/100)
	}
}
