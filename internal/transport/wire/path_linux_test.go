package wire_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/pki/pkitest"
	"vaselka/internal/transport/wire"
)

func TestRestartBBRDiscardsItsEstimate(t *testing.T) {
	config := pkitest.NewNodeConfig(t)
	conn := wire.Dialer{TLSConfig: config}.Connect(startEchoServer(t, config), "echo", wire.Options{})
	defer conn.Close()
	if err := conn.SelectBBR(); err != nil {
		t.Skip("the kernel has no BBR: ", err)
	}
	require.NoError(t, conn.LimitRate(20<<20)) // BBR's start-up ends once the rate stops growing.
	measureBandwidth := func() float64 {
		path, err := conn.MeasurePath()
		require.NoError(t, err)
		return path.Bandwidth
	}
	for range 2 {
		for deadline := time.Now().Add(time.Minute); measureBandwidth() == 0; {
			require.True(t, time.Now().Before(deadline), "BBR has no estimate")
			require.NoError(t, conn.Send(typeEcho, make([]byte, 4<<20)))
			_, err := conn.Receive()
			require.NoError(t, err)
		}
		require.NoError(t, conn.RestartBBR())
		require.Zero(t, measureBandwidth())
	}
}

// The round trip on loopback is at least a microsecond, so the timeout is over 1,000 s.
func TestSilenceTimeoutFollowsTheRoundTrip(t *testing.T) {
	config := pkitest.NewNodeConfig(t)
	options := wire.Options{SilenceTimeout: time.Millisecond, MinTimeoutRoundTripCount: 1 << 30}
	conn, err := wire.Dialer{TLSConfig: config}.Dial(t.Context(), startEchoServer(t, config), "echo", options)
	require.NoError(t, err)
	defer conn.Close()
	time.AfterFunc(300*time.Millisecond, func() { _ = conn.Send(typeEcho) })
	_, err = conn.Receive()
	require.NoError(t, err)
}
