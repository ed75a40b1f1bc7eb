//go:build !portable

package eventloop

import (
	"math"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxVectorCount is IOV_MAX. Buffers beyond it go to the backlog.
const maxVectorCount = 1024

// timerSlack is the time by which the kernel may lengthen a wait. Threads inherit it.
var timerSlack = func() time.Duration {
	nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0) // A failure returns 0.
	return time.Duration(nanoseconds)
}()

func createSocket(family int) (int, error) {
	return unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
}

func acceptSocket(listener int) (int, error) {
	descriptor, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4,
		uintptr(listener), 0, 0, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(descriptor), nil
}

// readMaxSocketAge returns an upper bound of the time since a socket connected. It must not have been written to.
func readMaxSocketAge(descriptor int) time.Duration {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return math.MaxInt64
	}
	return time.Duration(info.Last_data_sent)*time.Millisecond + kernelTick
}

// readInterfaceQueueSize returns the memory of the packets that TCP has sent and the network interface has not, or 0.
func readInterfaceQueueSize(descriptor int) int {
	var sizes [unix.SK_MEMINFO_WMEM_ALLOC + 1]uint32
	length := uint32(unsafe.Sizeof(sizes))
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&sizes)), uintptr(unsafe.Pointer(&length)), 0)
	return int(sizes[unix.SK_MEMINFO_WMEM_ALLOC])
}

// readUnsentSize returns the size of the output that the socket has accepted and TCP has not sent, or 0.
func readUnsentSize(descriptor int) int {
	var size int32
	_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, uintptr(descriptor), unix.SIOCOUTQNSD, uintptr(unsafe.Pointer(&size)))
	return int(size)
}

// receive and send never block, so they bypass the Go scheduler. The socket calls also skip the file layer's
// permission checks, which read and writev pay for.
func receive(descriptor int, buffer []byte) (int, error) {
	return transfer(unix.SYS_RECVFROM, descriptor, buffer, 0)
}

func transfer(call uintptr, descriptor int, buffer []byte, flags uintptr) (int, error) {
	size, _, errno := unix.RawSyscall6(call,
		uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}

type vectorWriter struct {
	vectors []unix.Iovec
}

func (w *vectorWriter) send(descriptor int, buffers [][]byte) (int, error) {
	if len(buffers) == 1 { // This spares the kernel the copies of a message header and a vector.
		return transfer(unix.SYS_SENDTO, descriptor, buffers[0], unix.MSG_NOSIGNAL)
	}
	vectors := w.vectors[:0]
	for _, buffer := range buffers[:min(len(buffers), maxVectorCount)] {
		vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
		vector.SetLen(len(buffer))
		vectors = append(vectors, vector)
	}
	w.vectors = vectors
	message := unix.Msghdr{Iov: unsafe.SliceData(vectors)}
	message.SetIovlen(len(vectors))
	size, _, errno := unix.RawSyscall(unix.SYS_SENDMSG,
		uintptr(descriptor), uintptr(unsafe.Pointer(&message)), unix.MSG_NOSIGNAL)
	if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}

// sleep keeps its Go processor. Giving it up for so short a time would wake the runtime's monitor thread, which then
// polls every 20 µs. The signal with which the runtime preempts a goroutine ends the sleep early.
func sleep(duration time.Duration) {
	request := unix.NsecToTimespec(int64(duration))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&request)), 0, 0)
}
