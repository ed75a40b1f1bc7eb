package httpserver

import "golang.org/x/sys/unix"

func setCongestionControl(descriptor int, algorithm string) error {
	return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
}

// isCongested reports that TCP is repairing a loss, or holds back data for which the client's window has room.
func isCongested(descriptor int) bool {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && (info.Ca_state != 0 || info.Notsent_bytes > 0 && info.Snd_wnd >= (info.Unacked+1)*info.Snd_mss)
}
