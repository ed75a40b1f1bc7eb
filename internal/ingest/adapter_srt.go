package ingest

import (
	"context"
	"sync"

	gosrt "github.com/datarhei/gosrt"

	"vaselka/internal/ingest/srt"
)

// srtRejectionOffset is added to an HTTP status code to give SRT's rejection reason of the same meaning.
const srtRejectionOffset = 1000

// ServeSRT accepts connections until ctx ends. It then closes the listener and every connection, and returns when they
// have been released. If passphrase is not empty, encoders must encrypt with it.
func (s *Server) ServeSRT(ctx context.Context, listener gosrt.Listener, passphrase string) {
	var connections sync.WaitGroup
	defer connections.Wait()
	defer context.AfterFunc(ctx, listener.Close)()
	for {
		request, err := listener.Accept2()
		if err != nil {
			return
		}
		connections.Go(func() {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			slot := s.sockets.add(request.RemoteAddr(), cancel)
			defer slot.release()
			switch {
			case request.IsEncrypted() != (passphrase != ""):
				request.Reject(gosrt.REJ_UNSECURE)
			case passphrase != "" && request.SetPassphrase(passphrase) != nil:
				request.Reject(gosrt.REJ_BADSECRET)
			default:
				s.serveSRTRequest(ctx, request, slot)
			}
		})
	}
}

func (s *Server) serveSRTRequest(ctx context.Context, request gosrt.ConnRequest, slot *socketSlot) {
	encoder, refusal := s.authenticate(ctx, client{slot: slot}, parseCredentials(srt.ParseStreamID(request.StreamId())))
	if refusal != nil {
		request.Reject(gosrt.RejectionReason(srtRejectionOffset + statusCodes[refusal.Reason]))
		return
	}
	conn, err := request.Accept()
	if err != nil {
		return
	}
	defer conn.Close()
	source, err := srt.NewDemuxer(conn)
	if err == nil {
		err = s.publishHost(ctx, &host{
			encoder: encoder, protocol: "srt", source: source, interrupt: func() { _ = conn.Close() }, transportDelay: srt.ReadLatency(conn),
		})
	}
	// SRT cannot give a reason after its handshake, so the refusal is only logged.
	_ = s.describeAdapterError(encoder, err)
}
