package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"syscall"

	"vaselka/internal/transport/eventloop"
	"vaselka/internal/transport/proxy"
	"vaselka/internal/transport/wait"
)

// spareProcessorCount is the number of Go processors that the loops leave to other goroutines. Without them, a
// goroutine that receives the next part would wait for the runtime to preempt a busy loop.
const spareProcessorCount = 2

// LoopServer is a Server whose workers are event loops.
type LoopServer struct {
	options         Options
	workers         []*loopWorker
	metrics         *metrics
	pacer           eventloop.Pacer
	handshakePool   *eventloop.HandshakePool
	connectionLimit int
	running         sync.WaitGroup
	// acceptContext ends when the server drains or closes.
	acceptContext context.Context
	stopAccepting context.CancelFunc
}

// NewLoopServer starts the workers, raises GOMAXPROCS above their number, and shortens the process's time slices.
func NewLoopServer(options Options) (*LoopServer, error) {
	options = options.applyDefaults()
	s := &LoopServer{options: options, metrics: newMetrics(options.Registerer), connectionLimit: ReadConnectionLimit()}
	s.acceptContext, s.stopAccepting = context.WithCancel(context.Background())
	// One worker can do its part of the handshakes of two threads.
	handshakeThreadCount := min(max(options.WorkerCount, 2), CoreCount)
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), options.WorkerCount+handshakeThreadCount+spareProcessorCount))
	if err := requestShortTimeSlices(); err != nil {
		options.Logger.Warn("cannot request short time slices", "error", err)
	}
	s.handshakePool = eventloop.NewHandshakePool(handshakeThreadCount, func() {
		if err := lowerThreadPriority(); err != nil {
			options.Logger.Warn("cannot lower the priority of a thread for TLS handshakes", "error", err)
		}
	})
	for range options.WorkerCount {
		loop, err := eventloop.New()
		if err != nil {
			s.startWorkers() // A loop releases its descriptors when Run returns.
			s.Close()
			return nil, err
		}
		s.workers = append(s.workers, newLoopWorker(loop, s))
	}
	s.startWorkers()
	return s, nil
}

func (s *LoopServer) startWorkers() {
	for _, worker := range s.workers {
		s.running.Go(func() {
			if err := worker.loop.Run(); err != nil {
				// Polling fails only if its descriptor was closed by mistake, and then no state can be trusted.
				panic(fmt.Errorf("event loop failed: %w", err))
			}
		})
	}
}

// Serve implements Server. The first worker accepts the connections of all workers.
func (s *LoopServer) Serve(listener net.Listener, tlsConfig *tls.Config) error {
	proxied, _ := listener.(*proxy.Listener)
	if proxied != nil {
		listener = proxied.Listener
	}
	if err := s.options.Socket.checkListener(listener); err != nil {
		return err
	}
	descriptor, err := eventloop.DetachSocket(listener.(syscall.Conn))
	if err := errors.Join(err, listener.Close()); err != nil {
		return err
	}
	if tlsConfig != nil {
		tlsConfig = prepareTLSConfig(tlsConfig)
	}
	loop := s.workers[0].loop
	var acceptor *eventloop.Listener
	if !runOnLoop(loop, func() {
		acceptor, err = loop.Listen(descriptor, func(socket eventloop.Socket, err error) {
			switch {
			case err != nil:
				s.options.Logger.Warn("cannot accept a connection", "address", listener.Addr(), "error", err)
			case proxied != nil && proxied.Trusted.Contains(readPeerAddress(socket.Descriptor)):
				go s.assignProxiedSocket(proxied, socket, tlsConfig)
			case !s.assignSocket(socket, tlsConfig, nil):
				_ = syscall.Close(socket.Descriptor)
			case s.connectionCount() >= s.connectionLimit-s.connectionLimit/100:
				acceptor.Yield() // Connections arrive faster than the workers evict others.
			}
		})
	}) {
		return syscall.Close(descriptor)
	}
	if err == nil {
		<-s.acceptContext.Done()
		runOnLoop(loop, acceptor.Close)
	}
	return err
}

// runOnLoop waits for task, and returns false if the loop has stopped.
func runOnLoop(loop *eventloop.Loop, task func()) bool {
	done := make(chan struct{})
	isPosted := loop.Post(func() {
		task()
		close(done)
	})
	if isPosted {
		<-done
	}
	return isPosted
}

// assignSocket hands socket to the worker that has the fewest connections, and returns false if it cannot.
func (s *LoopServer) assignSocket(socket eventloop.Socket, tlsConfig *tls.Config, proxiedClient *netip.Addr) bool {
	connectionCount := s.connectionCount()
	if connectionCount >= s.connectionLimit {
		s.metrics.countClose(closeConnectionLimit)
		return false
	}
	worker := s.workers[0]
	for _, other := range s.workers {
		if other.connectionCount.Load() < worker.connectionCount.Load() {
			worker = other
		}
	}
	if connectionCount >= s.connectionLimit-s.connectionLimit/50 {
		worker.Post(worker.evictConnection)
	}
	worker.connectionCount.Add(1)
	return worker.loop.PostSetup(func() { worker.adopt(socket, tlsConfig, proxiedClient) })
}

func (s *LoopServer) connectionCount() int {
	var count int64
	for _, worker := range s.workers {
		count += worker.connectionCount.Load()
	}
	return int(count)
}

// Drain implements Server.
func (s *LoopServer) Drain(ctx context.Context) error {
	s.stopAccepting()
	for _, worker := range s.workers {
		worker.Post(worker.drain)
	}
	for s.connectionCount() > 0 {
		if !wait.Sleep(ctx, TickInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// Close implements Server.
func (s *LoopServer) Close() {
	s.stopAccepting()
	for _, worker := range s.workers {
		worker.loop.Stop()
	}
	s.running.Wait()
	s.handshakePool.Close()
}

// ReadConnectionLimit returns the number of connections that the process can hold while it keeps file descriptors
// for its links to other nodes.
func ReadConnectionLimit() int {
	var limit syscall.Rlimit
	// This fails only for an invalid resource or address.
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	descriptorCount := int(min(limit.Cur, 1<<30))
	return descriptorCount - min(descriptorCount/4, 512)
}
