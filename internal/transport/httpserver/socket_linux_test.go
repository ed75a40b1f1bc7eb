package httpserver

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestMaxRetransmissionTimeoutIsSetWhereTheKernelHasIt(t *testing.T) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Close(descriptor)) })
	require.NoError(t, SocketOptions{MaxRetransmissionTimeout: 2 * time.Second}.applyToDescriptor(descriptor))
	milliseconds, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
	if errors.Is(err, unix.ENOPROTOOPT) {
		t.Skip("TCP_RTO_MAX_MS needs Linux 6.15")
	}
	require.NoError(t, err)
	require.Equal(t, 2000, milliseconds)
}
