package httpserver

import (
	"time"

	"golang.org/x/sys/unix"
)

func setCongestionControl(descriptor int, algorithm string) error {
	return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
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
