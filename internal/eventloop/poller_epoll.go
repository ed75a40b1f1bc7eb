//go:build linux && !portable

package eventloop

import (
	"encoding/binary"
	"errors"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

type poller struct {
	epollDescriptor int
	wakeDescriptor  int
	kernelEvents    [maxEventCount]unix.EpollEvent
	events          [maxEventCount]event
}

func newPoller() (*poller, error) {
	epollDescriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	wakeDescriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		_ = unix.Close(epollDescriptor)
		return nil, os.NewSyscallError("eventfd", err)
	}
	p := &poller{epollDescriptor: epollDescriptor, wakeDescriptor: wakeDescriptor}
	// Edge triggering reports every write to the eventfd, so it never has to be read.
	if err := p.callEpollControl(unix.EPOLL_CTL_ADD, wakeDescriptor, unix.EPOLLIN|unix.EPOLLET); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *poller) add(descriptor int, conditions interest) error {
	return p.callEpollControl(unix.EPOLL_CTL_ADD, descriptor, getEventMask(conditions))
}

func (p *poller) modify(descriptor int, conditions interest) error {
	return p.callEpollControl(unix.EPOLL_CTL_MOD, descriptor, getEventMask(conditions))
}

// remove must precede closing the socket: a child process between fork and exec would keep it registered.
func (p *poller) remove(descriptor int) { _ = p.callEpollControl(unix.EPOLL_CTL_DEL, descriptor, 0) }

func (p *poller) callEpollControl(operation, descriptor int, mask uint32) error {
	kernelEvent := unix.EpollEvent{Events: mask, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.epollDescriptor, operation, descriptor, &kernelEvent))
}

func getEventMask(conditions interest) uint32 {
	mask := uint32(unix.EPOLLET)
	if conditions&interestRead != 0 {
		mask |= unix.EPOLLIN | unix.EPOLLRDHUP
	}
	if conditions&interestWrite != 0 {
		mask |= unix.EPOLLOUT
	}
	return mask
}

func (p *poller) wait(timeout time.Duration, eventLimit int) (pollResult, error) {
	count, err := p.readKernelEvents(timeout, eventLimit)
	if errors.Is(err, unix.EINTR) {
		return pollResult{isTruncated: true}, nil
	}
	if err != nil {
		return pollResult{}, os.NewSyscallError("epoll_wait", err)
	}
	result := pollResult{events: p.events[:0], isTruncated: count == eventLimit}
	for _, kernelEvent := range p.kernelEvents[:count] {
		if int(kernelEvent.Fd) == p.wakeDescriptor {
			result.isWoken = true
			continue
		}
		result.events = append(result.events, event{
			descriptor:    int(kernelEvent.Fd),
			isReadable:    kernelEvent.Events&unix.EPOLLIN != 0,
			isWritable:    kernelEvent.Events&unix.EPOLLOUT != 0,
			hasInputEnded: kernelEvent.Events&unix.EPOLLRDHUP != 0,
			isFailed:      kernelEvent.Events&(unix.EPOLLERR|unix.EPOLLHUP) != 0,
		})
	}
	return result, nil
}

func (p *poller) readKernelEvents(timeout time.Duration, eventLimit int) (int, error) {
	if timeout > 0 {
		return unix.EpollWait(p.epollDescriptor, p.kernelEvents[:eventLimit], roundUpToMilliseconds(timeout))
	}
	// This call does not block, so it bypasses the Go scheduler.
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT,
		uintptr(p.epollDescriptor), uintptr(unsafe.Pointer(&p.kernelEvents)), uintptr(eventLimit), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

func (p *poller) wake() {
	var increment [8]byte
	binary.NativeEndian.PutUint64(increment[:], 1)
	_, _ = unix.Write(p.wakeDescriptor, increment[:])
}

func (p *poller) close() {
	_ = unix.Close(p.wakeDescriptor)
	_ = unix.Close(p.epollDescriptor)
}
