package ingest

import (
	"context"

	"vaselka/internal/ingest/rtmp"
	"vaselka/internal/origin/native"
)

func (s *Server) serveRTMP(ctx context.Context, stream *adapterConn) {
	conn, err := rtmp.Accept(stream)
	if err != nil {
		return
	}
	defer stream.linger()
	encoder, refusal := s.authenticate(ctx, stream.client, parseCredentials(conn.Path))
	if refusal == nil {
		refusal = s.describeAdapterError(encoder, s.publishRTMP(ctx, encoder, conn))
	}
	if refusal != nil {
		conn.Refuse(selectRTMPStatus(refusal.Reason), refusal.Error())
	}
}

func (s *Server) publishRTMP(ctx context.Context, encoder credentials, conn *rtmp.Conn) error {
	err := conn.StartPublish()
	defer context.AfterFunc(s.drainContext, conn.RequestReconnect)()
	if err == nil {
		err = s.publishHost(ctx, &host{encoder: encoder, protocol: "rtmp", source: conn})
	}
	return err
}

func selectRTMPStatus(reason native.Reason) rtmp.StatusCode {
	if reason == native.ReasonUnavailable {
		return rtmp.StatusFailed
	}
	return rtmp.StatusBadName
}
