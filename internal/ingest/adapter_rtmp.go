package ingest

import (
	"context"
	"net/http"

	"vaselka/internal/ingest/rtmp"
	"vaselka/internal/origin/native"
)

func (s *Server) serveRTMP(ctx context.Context, stream *adapterConn) {
	conn, err := rtmp.Accept(stream)
	if err != nil {
		return
	}
	defer stream.linger()
	encoder, refusal := s.authenticate(ctx, stream.client, parseCredentials(conn.Path+"?"+conn.Query))
	if refusal == nil && conn.StartPublish() == nil {
		err := s.publishHost(ctx, &host{
			encoder: encoder, protocol: "rtmp", source: conn, interrupt: stream.interruptRead, openTime: stream.openTime,
			requestReconnect: conn.RequestReconnect, getSendTime: conn.ReadStartTime,
		})
		refusal = s.describeAdapterError(encoder, err)
	}
	if refusal != nil {
		conn.Refuse(selectRTMPStatus(refusal.Reason), refusal.Error())
	}
}

func selectRTMPStatus(reason native.Reason) rtmp.StatusCode {
	if statusCodes[reason] == http.StatusServiceUnavailable {
		return rtmp.StatusFailed
	}
	return rtmp.StatusBadName
}
