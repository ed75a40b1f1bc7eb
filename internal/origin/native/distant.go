package native

import (
	"context"
	"net"
	"time"

	"vaselka/internal/transport/wire"
)

// maxRoundTrip bounds the round trip to another region until a TCP handshake has measured it.
const maxRoundTrip = 400 * time.Millisecond

// Peer is an origin to which a node passes a session.
type Peer struct {
	Address string
	// IsDistant reports that it is in another region. Its timeouts then include the round trip, which each connection measures.
	IsDistant bool
}

// dial connects within options.SilenceTimeout, plus the round trips to a distant peer. roundTrip is 0 for any other.
func (p Peer) dial(ctx context.Context, dialer wire.Dialer, service string, options wire.Options) (_ *wire.Conn, roundTrip time.Duration, _ error) {
	if !p.IsDistant {
		ctx, cancel := context.WithTimeout(ctx, options.SilenceTimeout)
		defer cancel()
		conn, err := dialer.Dial(ctx, p.Address, service, options)
		return conn, 0, err
	}
	dialSocket := dialer.DialSocket
	if dialSocket == nil {
		dialSocket = wire.DialTCP
	}
	connectContext, cancel := context.WithTimeout(ctx, options.SilenceTimeout+maxRoundTrip)
	defer cancel()
	startTime := time.Now()
	socket, err := dialSocket(connectContext, p.Address)
	if err != nil {
		return nil, 0, err
	}
	// A proxy may accept the socket at once, so the TLS handshake is a second measurement.
	connectDuration := time.Since(startTime)
	handshakeContext, cancel := context.WithTimeout(ctx, options.SilenceTimeout+maxRoundTrip)
	defer cancel()
	dialer.DialSocket = func(context.Context, string) (net.Conn, error) { return socket, nil }
	conn, err := dialer.Dial(handshakeContext, p.Address, service, options)
	if err != nil {
		return nil, 0, err
	}
	roundTrip = min(max(connectDuration, time.Since(startTime)-connectDuration), maxRoundTrip)
	_ = conn.SelectBBR() // Without it the default stays, whose rate falls with random loss.
	conn.SetSilenceTimeout(options.SilenceTimeout + roundTrip)
	return conn, roundTrip, nil
}
