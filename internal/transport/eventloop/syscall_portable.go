//go:build !linux || portable

package eventloop

import (
	"math"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const timerSlack time.Duration = 0

func createSocket(family int) (int, error) {
	return openSocket(func() (int, error) { return unix.Socket(family, unix.SOCK_STREAM, 0) })
}

func acceptSocket(listener int) (int, error) {
	return openSocket(func() (int, error) {
		descriptor, _, err := unix.Accept(listener)
		return descriptor, err
	})
}

// openSocket makes the result of open non-blocking and close-on-exec.
func openSocket(open func() (int, error)) (int, error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	descriptor, err := open()
	if err != nil {
		return 0, err
	}
	unix.CloseOnExec(descriptor)
	if err := unix.SetNonblock(descriptor, true); err != nil {
		_ = unix.Close(descriptor)
		return 0, err
	}
	return descriptor, nil
}

func receive(descriptor int, buffer []byte) (int, error) { return unix.Read(descriptor, buffer) }

type vectorWriter struct{}

func (vectorWriter) send(descriptor int, buffers [][]byte) (int, error) {
	return unix.SendmsgBuffers(descriptor, buffers, nil, nil, 0)
}

func sleep(duration time.Duration) { time.Sleep(duration) }

func readMaxSocketAge(int) time.Duration { return math.MaxInt64 }

func readInterfaceQueueSize(int) int { return 0 }

func readUnsentSize(int) int { return 0 }
