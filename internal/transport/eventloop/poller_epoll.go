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
	// kernelEvents has one element per registered descriptor.
	kernelEvents []unix.EpollEvent
	events       []event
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
	p := &poller{epollDescriptor: epollDescriptor, wakeDescriptor: wakeDescriptor, kernelEvents: make([]unix.EpollEvent, 1)}
	// Edge triggering reports every write to the eventfd, so it never has to be read.
	if err := p.callEpollControl(unix.EPOLL_CTL_ADD, wakeDescriptor, unix.EPOLLIN|unix.EPOLLET); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *poller) add(descriptor int, required interest) error {
	err := p.callEpollControl(unix.EPOLL_CTL_ADD, descriptor, buildEventMask(required))
	if err == nil {
		p.kernelEvents = append(p.kernelEvents, unix.EpollEvent{})
	}
	return err
}

func (p *poller) modify(descriptor int, required interest) error {
	return p.callEpollControl(unix.EPOLL_CTL_MOD, descriptor, buildEventMask(required))
}

// remove must precede closing the socket: a child process between fork and exec would keep it registered.
func (p *poller) remove(descriptor int) {
	_ = p.callEpollControl(unix.EPOLL_CTL_DEL, descriptor, 0)
	p.kernelEvents = p.kernelEvents[:len(p.kernelEvents)-1]
}

func (p *poller) callEpollControl(operation, descriptor int, mask uint32) error {
	kernelEvent := unix.EpollEvent{Events: mask, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.epollDescriptor, operation, descriptor, &kernelEvent))
}

func buildEventMask(required interest) uint32 {
	mask := uint32(unix.EPOLLET)
	if required&interestRead != 0 {
		mask |= unix.EPOLLIN | unix.EPOLLRDHUP
	}
	if required&interestWrite != 0 {
		mask |= unix.EPOLLOUT
	}
	return mask
}

func (p *poller) wait(timeout time.Duration) (pollResult, error) {
	count, err := p.readKernelEvents(timeout)
	if errors.Is(err, unix.EINTR) {
		count, err = p.readKernelEvents(0)
	}
	if errors.Is(err, unix.EINTR) {
		return pollResult{isInterrupted: true}, nil
	}
	if err != nil {
		return pollResult{}, os.NewSyscallError("epoll_wait", err)
	}
	result := pollResult{events: p.events[:0]}
	for _, kernelEvent := range p.kernelEvents[:count] {
		if int(kernelEvent.Fd) == p.wakeDescriptor {
			result.isWoken = true
			continue
		}
		mask := kernelEvent.Events
		result.events = append(result.events, event{int(kernelEvent.Fd),
			conditionReadable.selectIf(mask&unix.EPOLLIN) | conditionWritable.selectIf(mask&unix.EPOLLOUT) |
				conditionInputEnded.selectIf(mask&unix.EPOLLRDHUP) | conditionFailed.selectIf(mask&(unix.EPOLLERR|unix.EPOLLHUP)),
		})
	}
	p.events = result.events
	return result, nil
}

// readKernelEvents keeps its Go processor while it blocks, for the same reason as sleep.
func (p *poller) readKernelEvents(timeout time.Duration) (int, error) {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT,
		uintptr(p.epollDescriptor), uintptr(unsafe.Pointer(&p.kernelEvents[0])), uintptr(len(p.kernelEvents)),
		uintptr(roundUpToMilliseconds(timeout)), 0, 0)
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
