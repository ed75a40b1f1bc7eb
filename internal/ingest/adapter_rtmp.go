package ingest

import (
	"context"
	"errors"
	"net"

	"vaselka/internal/rtmp"
)

func (s *Server) serveRTMP(ctx context.Context, socket net.Conn) error {
	stream := &adapterConn{Conn: socket}
	conn, err := rtmp.Accept(stream)
	if err != nil {
		return err
	}
	defer stream.linger()
	encoder, err := s.authenticatePath(ctx, conn.Path)
	if err != nil {
		conn.Refuse(GetRefusal(err).Error())
		return err
	}
	stream.isAuthenticated = true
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
