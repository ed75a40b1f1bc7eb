//go:build !portable

package eventloop

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func discard(descriptor, size int) (int, error) {
	discardedSize, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(descriptor), 0, uintptr(size), unix.MSG_TRUNC, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(discardedSize), nil
}

func enableArrivalTimes(descriptor int) bool {
	return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) == nil
}

// receiveWithArrivalTime returns the arrival of the last packet that it reads, with a monotonic clock reading.
func receiveWithArrivalTime(descriptor int, buffer []byte) (int, time.Time, error) {
	var control struct {
		header unix.Cmsghdr
		stamp  unix.Timespec
	}
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	size, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&message)), 0)
	if errno != 0 {
		return 0, time.Time{}, errno
	}
	if control.header.Level != unix.SOL_SOCKET || control.header.Type != unix.SCM_TIMESTAMPNS {
		return int(size), time.Time{}, nil
	}
	now := time.Now()
	return int(size), now.Add(min(0, time.Unix(control.stamp.Unix()).Sub(now))), nil
}
