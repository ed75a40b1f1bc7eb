//go:build !portable

package eventloop

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func enableQueueSizes(descriptor int) {
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_INQ, 1) // Without it, discard only costs a further read.
}

// discard sets isDrained only if it is known that the socket has no more input.
func discard(descriptor, size int) (discardedSize int, isDrained bool, err error) {
	var control struct {
		header     unix.Cmsghdr
		queuedSize int32
	}
	var vector unix.Iovec
	vector.SetLen(size)
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	result, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&message)), unix.MSG_TRUNC)
	if errno != 0 {
		return 0, false, errno
	}
	hasQueuedSize := control.header.Level == unix.SOL_TCP && control.header.Type == unix.TCP_CM_INQ
	return int(result), int(result) < size || hasQueuedSize && control.queuedSize == 0, nil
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
