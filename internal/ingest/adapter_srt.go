package ingest

import (
	"context"
	"sync"

	"golang.org/x/time/rate"

	"vaselka/internal/ingest/srt"
	"vaselka/internal/origin/native"
)

// srtHandshakeRate is the number of handshakes per second that each channel may start. Those with an unknown key share one
// such budget. A caller repeats a handshake that is not answered.
const srtHandshakeRate = 20

// ServeSRT accepts connections until ctx ends. It then closes every connection and the listener, and returns when they
// have been released. If passphrase is not empty, encoders must encrypt with it.
func (s *Server) ServeSRT(ctx context.Context, listener *srt.Listener, passphrase string) {
	var connections sync.WaitGroup
	defer listener.Close()
	defer connections.Wait()
	defer context.AfterFunc(ctx, listener.Interrupt)()
	limiters := map[string]*rate.Limiter{}
	for {
		conn, err := listener.ReadRequest()
		if err != nil {
			return
		}
		presented, cachedChannel := s.selectCredentials(srt.ListPaths(conn.StreamID()))
		if limiters[cachedChannel] == nil {
			limiters[cachedChannel] = rate.NewLimiter(srtHandshakeRate, srtHandshakeRate)
		}
		if limiters[cachedChannel].Allow() {
			connections.Go(func() { s.serveSRTConn(ctx, conn, presented, passphrase) })
		} else {
			conn.Close()
		}
	}
}

// selectCredentials returns those of the first path whose key is cached, and a channel that has the key. Otherwise it
// returns those of the first path.
func (s *Server) selectCredentials(paths []string) (_ credentials, cachedChannel string) {
	for _, path := range paths {
		presented := parseCredentials(path)
		if names := s.Channels.ListCachedByStreamKey(presented.streamKey); len(names) > 0 {
			return presented, names[0]
		}
	}
	return parseCredentials(paths[0]), ""
}

func (s *Server) serveSRTConn(ctx context.Context, conn *srt.Conn, presented credentials, passphrase string) {
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	slot := s.sockets.add(conn.RemoteAddr(), conn.Close)
	defer slot.release()
	encoder, refusal := s.authenticate(ctx, client{slot: slot}, presented)
	if refusal != nil {
		conn.Reject(statusCodes[refusal.Reason])
		return
	}
	if err := conn.Accept(passphrase, slot.chargeBytes); err != nil {
		s.RecordRefusal(encoder.channel, native.NewRefusal(native.ReasonUnauthorized, "%v", err))
		return
	}
	err := s.publishHost(ctx, &host{
		encoder: encoder, protocol: "srt", source: srt.NewDemuxer(conn), interrupt: conn.Close,
		retransmissionWait: conn.Latency(), getSendTime: conn.SendTime,
	})
	// SRT cannot give a reason after its handshake, so the refusal is only logged.
	_ = s.describeAdapterError(encoder, err)
}
