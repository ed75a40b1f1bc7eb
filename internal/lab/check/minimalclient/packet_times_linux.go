package minimalclient

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// measureWireTime returns the kernel's time from the last data that conn sent to the last that it received, or 0 if
// that is unknown. Its resolution is a scheduler tick. sentSize counts the bytes that conn has sent.
func measureWireTime(conn net.Conn) (wireTime time.Duration, sentSize uint64) {
	socket, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return 0, 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // It fails if the socket has been closed.
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				wireTime = (time.Duration(info.Last_data_sent) - time.Duration(info.Last_data_recv)) * time.Millisecond
				sentSize = info.Bytes_sent - info.Bytes_retrans
			}
		})
	}
	return max(wireTime, 0), sentSize
}
