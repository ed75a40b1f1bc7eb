package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"runtime"
	"sync"
	"syscall"
	"time"

	"vaselka/internal/eventloop"
	"vaselka/internal/wait"
)

const (
	// spareProcessorCount is the number of Go processors that the loops leave to other goroutines. Without them, a
	// goroutine that receives the next part would wait for the runtime to preempt a busy loop.
	spareProcessorCount = 2
	// acceptRetryDelay is the pause after a failed accept, whose usual cause is a lack of file descriptors.
	acceptRetryDelay = 50 * time.Millisecond
)

// LoopServer is a Server whose workers are event loops.
type LoopServer struct {
	options         Options
	workers         []*loopWorker
	metrics         *metrics
	connectionLimit int
	running         sync.WaitGroup
	// acceptContext ends when the server drains or closes.
	acceptContext context.Context
	stopAccepting context.CancelFunc
}

// NewLoopServer starts the workers, and raises GOMAXPROCS above their number.
func NewLoopServer(options Options) (*LoopServer, error) {
	options = options.applyDefaults()
	s := &LoopServer{options: options, metrics: newMetrics(options.Registerer), connectionLimit: GetConnectionLimit()}
	s.acceptContext, s.stopAccepting = context.WithCancel(context.Background())
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), options.WorkerCount+spareProcessorCount))
	for range options.WorkerCount {
		loop, err := eventloop.New()
		if err != nil {
			s.Close()
			return nil, err
		}
		s.workers = append(s.workers, newLoopWorker(loop, options, s.metrics))
		s.running.Go(func() {
			if err := loop.Run(); err != nil {
				// Polling fails only if its descriptor was closed by mistake, and then no state can be trusted.
				panic(fmt.Errorf("event loop failed: %w", err))
			}
		})
	}
	return s, nil
}

// Serve implements Server.
func (s *LoopServer) Serve(listener net.Listener, tlsConfig *tls.Config) error {
	listener, err := s.options.Socket.wrapListener(listener)
	if err != nil {
		return err
	}
	defer listener.Close()
	defer context.AfterFunc(s.acceptContext, func() { listener.Close() })()
	if tlsConfig != nil {
		tlsConfig = prepareTLSConfig(tlsConfig)
	}
	for {
		err := s.acceptConnection(listener, tlsConfig)
		switch {
		case s.acceptContext.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		case err != nil:
			s.options.Logger.Warn("cannot accept a connection", "address", listener.Addr(), "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

// acceptConnection hands the next connection to the worker that has the fewest.
func (s *LoopServer) acceptConnection(listener net.Listener, tlsConfig *tls.Config) error {
	accepted, err := listener.Accept()
	if err != nil {
		return err
	}
	defer accepted.Close()
	if s.getConnectionCount() >= s.connectionLimit {
		s.metrics.countClose(closeConnectionLimit)
		return nil
	}
	descriptor, err := eventloop.DetachSocket(accepted.(syscall.Conn))
	if err != nil {
		return err
	}
	worker := s.workers[0]
	for _, other := range s.workers {
		if other.connectionCount.Load() < worker.connectionCount.Load() {
			worker = other
		}
	}
	worker.connectionCount.Add(1)
	if !worker.Post(func() { worker.adopt(descriptor, tlsConfig) }) {
		return syscall.Close(descriptor)
	}
	return nil
}

func (s *LoopServer) getConnectionCount() int {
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
	for s.getConnectionCount() > 0 {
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
}

// GetConnectionLimit returns the number of connections that the process can hold while it keeps file descriptors
// for its links to other nodes.
func GetConnectionLimit() int {
	var limit syscall.Rlimit
	// This fails only for an invalid resource or address.
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	descriptorCount := int(min(limit.Cur, 1<<30))
	return descriptorCount - min(descriptorCount/4, 512)
}
