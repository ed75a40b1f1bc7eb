package httpserver

import "golang.org/x/sys/unix"

func setCongestionControl(descriptor int, algorithm string) error {
	return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
}

const (
	// slowStartSize is the output after which a small congestion window is no longer due to the connection's age.
	slowStartSize = 128 << 10
	// maxAcknowledgmentAgeMilliseconds separates a congested path from one that is down, which no lower bitrate helps.
	maxAcknowledgmentAgeMilliseconds = 400
)

// readCongestion reports whether TCP is repairing a loss, or holds back data for which the client's window has room.
func readCongestion(descriptor int) (isCongested, isKnown bool) {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.Bytes_acked < slowStartSize || info.Last_ack_recv > maxAcknowledgmentAgeMilliseconds {
		return false, false
	}
	return info.Ca_state != 0 || info.Notsent_bytes > 0 && info.Snd_wnd >= (info.Unacked+1)*info.Snd_mss, true
}

// ReadSocketState implements Connection.
func (c *connection) ReadSocketState() SocketState {
	info, err := unix.GetsockoptTCPInfo(c.conn.Descriptor(), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return SocketState{}
	}
	return SocketState{AcknowledgedSize: int64(info.Bytes_acked)}
}
