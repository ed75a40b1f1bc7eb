// Package memnet is an in-memory network for tests. Unlike a socket, it lets the fake clock of testing/synctest advance,
// so that the speed of the machine cannot make a timeout expire.
package memnet

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"vaselka/internal/transport/wait"
	"vaselka/internal/transport/wire"
)

const (
	// maxTCPPort is below every port of this network, so that no address of it can reach a socket.
	maxTCPPort = 65535
	// backlogLength is the number of unaccepted connections above which a listener refuses more.
	backlogLength = 4096
	// shutdownDuration exceeds each timeout that a goroutine can await after its test has ended.
	shutdownDuration = time.Minute
)

var (
	testMutex sync.Mutex
	portCount atomic.Int32
	// listeners maps an address to its *listener.
	listeners sync.Map
	startTime = time.Unix(1_800_000_000, 0)
)

// RunTest is synctest.Test with a clock that starts at a realistic date, and keeps running after the test's cleanup.
//
// Its calls run one at a time, with GOMAXPROCS at 1. In Go 1.26, the timers of a bubble share one context of the race
// detector, which aborts the process if two threads use it at once.
func RunTest(t *testing.T, test func(*testing.T)) {
	testMutex.Lock()
	defer testMutex.Unlock()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(startTime))
		wait.RestartAlignment()
		t.Cleanup(func() { time.Sleep(shutdownDuration) })
		test(t)
	})
}

// ReadBootTime replaces suspension.ReadBootTime within RunTest.
func ReadBootTime() time.Duration { return time.Since(startTime) }

func allocateAddress() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: maxTCPPort + int(portCount.Add(1))}
}

type listener struct {
	address net.Addr
	backlog chan net.Conn

	mutex    sync.Mutex
	isClosed bool
}

// Listen returns a listener at an address that is never used again. It is closed when the test ends.
func Listen(t testing.TB) net.Listener {
	l := &listener{address: allocateAddress(), backlog: make(chan net.Conn, backlogLength)}
	listeners.Store(l.address.String(), l)
	t.Cleanup(func() { _ = l.Close() })
	return l
}

// NewDialer returns a dialer of the services on this network.
func NewDialer(tlsConfig *tls.Config) wire.Dialer {
	return wire.Dialer{TLSConfig: tlsConfig, DialSocket: Dial}
}

// Dial connects to the listener at address, without waiting for its Accept.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if value, exists := listeners.Load(address); exists {
		l := value.(*listener)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if !l.isClosed && len(l.backlog) < backlogLength {
			client, server := newConnPair(allocateAddress(), l.address)
			l.backlog <- server
			return client, nil
		}
	}
	return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	if server, isOpen := <-l.backlog; isOpen {
		return server, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return net.ErrClosed
	}
	l.isClosed = true
	listeners.Delete(l.address.String())
	close(l.backlog)
	for server := range l.backlog {
		_ = server.Close()
	}
	return nil
}
