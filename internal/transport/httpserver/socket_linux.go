package httpserver

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

func setCongestionControl(descriptor int, algorithm string) error {
	return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
}

func setMaxRetransmissionTimeout(descriptor int, timeout time.Duration) error {
	// The kernel derives the time after which it drops a silent connection from timeout, which would make it under 30 s.
	const userTimeoutMilliseconds = 120_000
	err := unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(timeout.Milliseconds()))
	if errors.Is(err, unix.ENOPROTOOPT) || errors.Is(err, unix.EOPNOTSUPP) {
		return nil // An older kernel, or a Multipath TCP socket.
	}
	return errors.Join(err, unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, userTimeoutMilliseconds))
}

// ReadSocketState implements Connection.
func (c *connection) ReadSocketState() SocketState {
	info, err := unix.GetsockoptTCPInfo(c.conn.Descriptor(), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return SocketState{}
	}
	return SocketState{
		WrittenSize: c.conn.WrittenSize(), AcknowledgedSize: int64(info.Bytes_acked),
		QueueDelay:          (time.Duration(info.Rtt) - time.Duration(info.Min_rtt)) * time.Microsecond,
		RetransmissionCount: info.Total_retrans,
		IsCongested:         info.Ca_state != 0 || info.Notsent_bytes > 0 && info.Snd_wnd >= (info.Unacked+1)*info.Snd_mss,
	}
}
