package wire_test

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/pki/pkitest"
	"vaselka/internal/transport/wire"
)

// The peer accepts the connection after roundTrip, and never answers the TLS handshake.
func TestHandshakeTimeoutFollowsTheRoundTrip(t *testing.T) {
	config := pkitest.NewNodeConfig(t)
	for _, test := range []struct {
		roundTripCount             int
		roundTrip, expectedTimeout time.Duration
	}{{0, time.Second, 2 * time.Second}, {4, 300 * time.Millisecond, 2 * time.Second}, {4, time.Second, 5 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			own, peer := net.Pipe()
			defer peer.Close()
			dialer, startTime := wire.Dialer{TLSConfig: config, DialSocket: func(context.Context, string) (net.Conn, error) {
				time.Sleep(test.roundTrip)
				return own, nil
			}}, time.Now()
			<-dialer.Connect("127.0.0.1:1", "echo", wire.Options{MinTimeoutRoundTripCount: test.roundTripCount}).Done()
			require.Equal(t, test.expectedTimeout, time.Since(startTime))
		})
	}
}
