package ingest

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"time"

	"vaselka/internal/origin/native"
)

const (
	// adapterSilenceTimeout closes the connection of an RTMP or HTTP encoder. It outlasts an uplink stall, because
	// ffmpeg does not reconnect.
	adapterSilenceTimeout = 30 * time.Second
	// adapterFlushTimeout bounds the wait for the last frames of an encoder that has disconnected.
	adapterFlushTimeout = 2 * time.Second
	// authenticationTimeout bounds the check of a stream key.
	authenticationTimeout = 2 * time.Second
	// lingerTimeout is how long a refused encoder has to read the reason before its socket is reset.
	lingerTimeout = time.Second
)

// credentials are the last two segments of an encoder's URL.
type credentials struct {
	channel   string
	streamKey string
}

func (s *Server) authenticatePath(ctx context.Context, stream *adapterConn, path string) (credentials, error) {
	if stream.refusal != nil {
		return credentials{}, stream.refusal
	}
	segments := strings.Split(strings.Trim(path, "/"), "/")
	if len(segments) < 2 {
		// The path is not quoted, because it may be the stream key.
		return credentials{}, native.NewRefusal(native.ReasonUnauthorized, "URL path has one segment, expected /CHANNEL/STREAM_KEY")
	}
	found := credentials{channel: segments[len(segments)-2], streamKey: segments[len(segments)-1]}
	ctx, cancel := context.WithTimeout(ctx, authenticationTimeout)
	defer cancel()
	err := s.Handler.Authenticate(ctx, found.channel, found.streamKey)
	stream.isAuthenticated = err == nil
	return found, err
}

// describeAdapterError returns the refusal that an encoder is sent, or nil if it has closed its connection.
func (s *Server) describeAdapterError(encoder credentials, err error) *native.Refusal {
	if refusal, isRefusal := errors.AsType[*native.Refusal](err); isRefusal {
		return refusal
	}
	if _, isNetworkError := errors.AsType[net.Error](err); isNetworkError || errors.Is(err, io.EOF) {
		return nil
	}
	refusal := native.NewRefusal(native.ReasonInvalidInput, "%v", err)
	s.Handler.RecordRefusal(encoder.channel, refusal)
	return refusal
}

// adapterConn renews its deadline with each read, once its encoder is authenticated.
type adapterConn struct {
	net.Conn
	// refusal is set if the connection is refused whatever its credentials.
	refusal         error
	isAuthenticated bool
}

func (c *adapterConn) Read(buffer []byte) (int, error) {
	if c.isAuthenticated {
		_ = c.SetDeadline(time.Now().Add(adapterSilenceTimeout)) // Read reports a closed socket.
	}
	return c.Conn.Read(buffer)
}

// linger discards input until the encoder closes the connection or lingerTimeout passes.
func (c *adapterConn) linger() {
	_ = c.SetDeadline(time.Now().Add(lingerTimeout))
	_, _ = io.Copy(io.Discard, c.Conn)
}
