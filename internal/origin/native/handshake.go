package native

import (
	"context"
	"time"

	"vaselka/internal/transport/wire"
)

// handshakeTimeoutFactor is how many times longer than its attempt a handshake may take. That covers TCP and TLS on any link whose
// round trip is within the doubled timeout of the next attempt.
const handshakeTimeoutFactor = 4

// handshake is an adapter's dial that can outlast its attempt. If the adapter's own link is slow, a new dial to any origin would time out too.
type handshake struct {
	cancel context.CancelFunc
	// The other fields are set once done is closed.
	done     chan struct{}
	conn     *wire.Conn
	err      error
	duration time.Duration
}

func startHandshake(timeout time.Duration, dial func(context.Context) (*wire.Conn, error)) *handshake {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	h, startTime := &handshake{cancel: cancel, done: make(chan struct{})}, time.Now()
	go func() {
		defer close(h.done)
		defer cancel()
		h.conn, h.err = dial(ctx)
		h.duration = time.Since(startTime)
	}()
	return h
}

// waitUntilDone reports false if ctx ends first.
func (h *handshake) waitUntilDone(ctx context.Context) bool {
	select {
	case <-h.done:
		return true
	case <-ctx.Done():
		return false
	}
}

// discard ends the handshake, or closes its connection. h may be nil.
func (h *handshake) discard() {
	if h == nil {
		return
	}
	h.cancel()
	if <-h.done; h.err == nil {
		h.conn.Close()
	}
}
