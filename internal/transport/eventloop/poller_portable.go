//go:build !linux || portable

package eventloop

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// poller uses poll(2), whose cost grows with the number of sockets. It lets development machines without epoll run
// the load generator. The build tag "portable" selects it on Linux, for tests.
type poller struct {
	wakeReader, wakeWriter *os.File
	interests              map[int]interest
	requests               []unix.PollFd
	events                 []event
}

func newPoller() (*poller, error) {
	wakeReader, wakeWriter, err := os.Pipe()
	return &poller{wakeReader: wakeReader, wakeWriter: wakeWriter, interests: map[int]interest{}}, err
}

func (p *poller) add(descriptor int, required interest) error {
	return p.modify(descriptor, required)
}

func (p *poller) modify(descriptor int, required interest) error {
	p.interests[descriptor] = required
	return nil
}

func (p *poller) remove(descriptor int) { delete(p.interests, descriptor) }

func (p *poller) wait(timeout time.Duration) (pollResult, error) {
	p.requests = append(p.requests[:0], unix.PollFd{Fd: int32(p.wakeReader.Fd()), Events: unix.POLLIN})
	for descriptor, required := range p.interests {
		request := unix.PollFd{Fd: int32(descriptor)}
		if required&interestRead != 0 {
			request.Events |= unix.POLLIN
		}
		if required&interestWrite != 0 {
			request.Events |= unix.POLLOUT
		}
		p.requests = append(p.requests, request)
	}
	_, err := unix.Poll(p.requests, roundUpToMilliseconds(timeout))
	if errors.Is(err, unix.EINTR) {
		return pollResult{isInterrupted: true}, nil
	}
	if err != nil {
		return pollResult{}, os.NewSyscallError("poll", err)
	}
	p.events = p.events[:0]
	for _, request := range p.requests[1:] {
		if mask := uint32(request.Revents); mask != 0 {
			p.events = append(p.events, event{int(request.Fd),
				conditionReadable.selectIf(mask&unix.POLLIN) | conditionWritable.selectIf(mask&unix.POLLOUT) |
					conditionFailed.selectIf(mask&(unix.POLLERR|unix.POLLHUP|unix.POLLNVAL)),
			})
		}
	}
	isWoken := p.requests[0].Revents != 0
	if isWoken {
		_, err = p.wakeReader.Read(make([]byte, 16))
	}
	return pollResult{events: p.events, isWoken: isWoken}, err
}

func (p *poller) wake() { _, _ = p.wakeWriter.Write([]byte{0}) }

func (p *poller) close() {
	_ = p.wakeReader.Close()
	_ = p.wakeWriter.Close()
}
