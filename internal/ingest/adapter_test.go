package ingest

import (
	"io"
	"log/slog"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// openAdapterConn returns both ends of an authenticated connection. The node counts as paused unless the test runs its pauseMonitor.
func openAdapterConn(t *testing.T) (_ *adapterConn, encoder net.Conn) {
	socket, encoder := net.Pipe()
	slot := (&socketBudget{logger: slog.New(slog.DiscardHandler), maxBitrate: 1e6}).add(socket.RemoteAddr(), func() {})
	require.NoError(t, slot.markAuthenticated("shop"))
	t.Cleanup(func() { _ = socket.Close() })
	return &adapterConn{chargedConn: chargedConn{socket, slot}, client: client{slot: slot}, pauses: &pauseMonitor{sampleTime: time.Now()}}, encoder
}

func TestPauseOfTheNodeIsNoSilenceOfTheEncoder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, encoder := openAdapterConn(t)
		defer time.AfterFunc(adapterSilenceTimeout+time.Second, func() { _, _ = encoder.Write([]byte{1}) }).Stop()
		size, err := conn.Read(make([]byte, 1))
		require.NoError(t, err)
		require.Equal(t, 1, size)

		time.AfterFunc(5*time.Second, conn.interruptRead)
		_, err = conn.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	})
}

func TestRefusalReachesAnEncoderWhoseReadHasTimedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, encoder := openAdapterConn(t)
		go conn.pauses.run(t.Context())
		startTime := time.Now()
		_, err := conn.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, adapterSilenceTimeout, time.Since(startTime))

		time.Sleep(time.Second)
		go func() { _, _ = io.Copy(io.Discard, encoder) }()
		_, err = conn.Write([]byte("refusal"))
		require.NoError(t, err)
	})
}
