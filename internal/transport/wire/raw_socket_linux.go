package wire

import (
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rawSocket reads and writes a non-blocking socket without telling the Go scheduler. In a process that is mostly idle,
// an ordinary system call wakes the scheduler's monitor thread, which then polls every 20 µs.
// See journal/origin-data-path.md. It implements deferringSocket.
type rawSocket struct {
	net.Conn
	descriptor syscall.RawConn

	readMutex sync.Mutex
	read      transfer

	isDeferring atomic.Bool
	writeMutex  sync.Mutex
	write       transfer
	// deferred holds the bytes that Write has accepted and the kernel has not.
	deferred    []byte
	hasDeferred atomic.Bool
}

// transfer holds the arguments and results of a callback of syscall.RawConn, so that a call allocates nothing.
type transfer struct {
	buffer   []byte
	size     int
	errno    syscall.Errno
	mayWait  bool
	callback func(descriptor uintptr) (isDone bool)
}

// wrapRawSocket returns a rawSocket for a TCP connection, and any other connection unchanged.
func wrapRawSocket(socket net.Conn) net.Conn {
	if tcpSocket, isTCP := socket.(*net.TCPConn); isTCP {
		if descriptor, err := tcpSocket.SyscallConn(); err == nil {
			s := &rawSocket{Conn: socket, descriptor: descriptor}
			s.read.callback, s.write.callback = s.read.receive, s.write.send
			return s
		}
	}
	return socket
}

// SyscallConn implements syscall.Conn.
func (s *rawSocket) SyscallConn() (syscall.RawConn, error) { return s.descriptor, nil }

func (s *rawSocket) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	t := &s.read
	t.buffer, t.size, t.errno = buffer, 0, 0
	err := s.descriptor.Read(t.callback)
	if t.buffer = nil; err == nil && t.errno == 0 && t.size == 0 {
		return 0, io.EOF
	}
	return t.size, s.describeError("read", err, t.errno)
}

func (t *transfer) receive(descriptor uintptr) (isDone bool) {
	t.size, t.errno = transferBytes(unix.SYS_RECVFROM, descriptor, t.buffer)
	return t.errno != unix.EAGAIN
}

func (s *rawSocket) Write(data []byte) (size int, err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if !s.isDeferring.Load() {
		if err := s.writeDeferredLocked(); err != nil {
			return 0, err
		}
		return s.writeBytes(data, true)
	}
	if len(s.deferred) == 0 {
		if size, err = s.writeBytes(data, false); err != nil || size == len(data) {
			return size, err
		}
	} else if len(s.deferred) > 2*maxDirectWriteSize { // A peer can make TLS write, by requests for key updates.
		return 0, fmt.Errorf("%w: the peer has not read %d bytes", ErrQueueOverflow, len(s.deferred))
	}
	s.deferred = append(s.deferred, data[size:]...)
	s.hasDeferred.Store(true)
	return len(data), nil
}

func (s *rawSocket) setDeferring(isDeferring bool) { s.isDeferring.Store(isDeferring) }

func (s *rawSocket) hasDeferredBytes() bool { return s.hasDeferred.Load() }

func (s *rawSocket) writeDeferredBytes() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.writeDeferredLocked()
}

func (s *rawSocket) writeDeferredLocked() error {
	if len(s.deferred) == 0 {
		return nil
	}
	_, err := s.writeBytes(s.deferred, true)
	s.deferred = nil
	s.hasDeferred.Store(false)
	return err
}

// writeBytes requires writeMutex. Without mayWait, it writes only what the kernel takes at once.
func (s *rawSocket) writeBytes(data []byte, mayWait bool) (int, error) {
	t := &s.write
	t.buffer, t.size, t.errno, t.mayWait = data, 0, 0, mayWait
	err := s.descriptor.Write(t.callback)
	if t.buffer = nil; t.errno == unix.EAGAIN {
		t.errno = 0
	}
	return t.size, s.describeError("write", err, t.errno)
}

func (t *transfer) send(descriptor uintptr) (isDone bool) {
	for t.errno = 0; t.errno == 0 && t.size < len(t.buffer); {
		var size int
		size, t.errno = transferBytes(unix.SYS_SENDTO, descriptor, t.buffer[t.size:])
		t.size += size
	}
	return t.errno != unix.EAGAIN || !t.mayWait
}

// transferBytes calls recvfrom or sendto. A non-blocking call cannot be interrupted.
func transferBytes(call, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	size, _, errno := unix.RawSyscall6(call, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(size), 0
}

// describeError returns the error that net.TCPConn would, or nil.
func (s *rawSocket) describeError(operation string, pollErr error, errno syscall.Errno) error {
	if pollErr != nil || errno == 0 {
		return pollErr
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: os.NewSyscallError(operation, errno)}
}
