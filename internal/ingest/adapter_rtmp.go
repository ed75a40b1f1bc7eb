package ingest

import (
	"context"
	"errors"

	"vaselka/internal/ingest/rtmp"
	"vaselka/internal/origin/native"
)

func (s *Server) serveRTMP(ctx context.Context, stream *adapterConn) error {
	conn, err := rtmp.Accept(stream)
	if err != nil {
		return err
	}
	defer stream.linger()
	encoder, err := s.authenticatePath(ctx, stream, conn.Path)
	if err != nil {
		conn.Refuse(native.GetRefusal(err).Error())
		return err
	}
	err = conn.StartPublish()
	// Each change of resolution or codec parameters starts a new session.
	for err == nil || errors.Is(err, rtmp.ErrFormatChanged) {
		err = s.publishSource(ctx, encoder, conn)
	}
	if refusal := s.describeAdapterError(encoder, err); refusal != nil {
		conn.Refuse(refusal.Error())
	}
	return err
}
