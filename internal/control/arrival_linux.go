package control

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// measureReceiveAge returns the time since the kernel last received data for a TCP socket, to within maxKernelTick.
func measureReceiveAge(socket net.Conn) (age time.Duration, isMeasured bool) {
	conn, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return 0, false
	}
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // After a failure, isMeasured is false.
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				age, isMeasured = time.Duration(info.Last_data_recv)*time.Millisecond, true
			}
		})
	}
	return age, isMeasured
}
