package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"vaselka/internal/transport/proxy"
)

// StandardServer is a Server on net/http. A worker is a mutex that request goroutines take in turn.
type StandardServer struct {
	options    Options
	server     *http.Server
	workers    []*standardWorker
	nextWorker atomic.Uint64
	// connections maps a net.Conn to its *standardConnection.
	connections sync.Map
	stopWorkers context.CancelFunc
}

type standardWorker struct {
	ctx     context.Context
	mutex   sync.Mutex
	handler Handler
	// streams maps the unanswered requests to the functions that abort them.
	streams   map[*standardStream]func()
	retention retentionBudget
}

type standardConnection struct {
	worker *standardWorker
	// session is nil once the connection has closed.
	session     Session
	output      Output
	peerAddress netip.Addr
}

type connectionKey struct{}

// NewStandardServer starts the workers.
func NewStandardServer(options Options) *StandardServer {
	options = options.applyDefaults()
	ctx, cancel := context.WithCancel(context.Background())
	s := &StandardServer{options: options, stopWorkers: cancel}
	s.server = &http.Server{
		Handler:           http.HandlerFunc(s.serveHTTP),
		ConnContext:       s.openConnection,
		ConnState:         s.trackConnection,
		MaxHeaderBytes:    maxHeadSize,
		ReadHeaderTimeout: options.ReadTimeout,
		IdleTimeout:       options.IdleTimeout,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxStreamCount, WriteByteTimeout: options.WriteTimeout},
		Protocols:         new(http.Protocols),
		ErrorLog:          slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),

		DisableGeneralOptionsHandler: true,
	}
	s.server.Protocols.SetHTTP1(true)
	s.server.Protocols.SetHTTP2(true)
	s.server.Protocols.SetUnencryptedHTTP2(true)
	for range options.WorkerCount {
		worker := &standardWorker{ctx: ctx, streams: map[*standardStream]func(){}}
		worker.handler = options.NewHandler(worker)
		s.workers = append(s.workers, worker)
	}
	for _, worker := range s.workers {
		go worker.runTicker(options)
	}
	return s
}

// Serve implements Server.
func (s *StandardServer) Serve(listener net.Listener, tlsConfig *tls.Config) error {
	socketListener := &listener
	if proxied, isProxied := listener.(*proxy.Listener); isProxied {
		socketListener = &proxied.Listener
	}
	if err := s.options.Socket.checkListener(*socketListener); err != nil {
		return err
	}
	*socketListener = configuredListener{*socketListener, s.options.Socket}
	if tlsConfig != nil {
		listener = tls.NewListener(listener, prepareTLSConfig(tlsConfig))
	}
	if err := s.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Drain implements Server.
func (s *StandardServer) Drain(ctx context.Context) error { return s.server.Shutdown(ctx) }

// Close implements Server.
func (s *StandardServer) Close() {
	// The only error is from closing a listener, which is of no use to the caller.
	_ = s.server.Close()
	s.stopWorkers()
}

func (s *StandardServer) openConnection(ctx context.Context, conn net.Conn) context.Context {
	worker := s.workers[s.nextWorker.Add(1)%uint64(len(s.workers))]
	peer, _ := conn.RemoteAddr().(*net.TCPAddr)
	connection := &standardConnection{worker: worker, peerAddress: peer.AddrPort().Addr()}
	worker.run(func() { connection.session = worker.handler.OpenSession(connection) })
	s.connections.Store(conn, connection)
	return context.WithValue(ctx, connectionKey{}, connection)
}

func (s *StandardServer) trackConnection(conn net.Conn, state http.ConnState) {
	if state != http.StateClosed {
		return
	}
	if value, isFound := s.connections.LoadAndDelete(conn); isFound {
		connection := value.(*standardConnection)
		connection.worker.run(func() {
			connection.session.Close()
			connection.session = nil
		})
	}
}

func (w *standardWorker) run(task func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	task()
}

func (w *standardWorker) Post(task func()) bool {
	if w.ctx.Err() != nil {
		return false
	}
	go w.run(task)
	return true
}

// SetBudget has no effect, because net/http does not order responses.
func (w *standardWorker) SetBudget(time.Duration) {}

// SetLink has no effect, because net/http does not pace its output.
func (w *standardWorker) SetLink(Link) {}

func (w *standardWorker) Usage() Usage { return Usage{} }

func (c *standardConnection) Output() Output { return c.output }

func (c *standardConnection) ReadSocketState() SocketState { return SocketState{} }

func (c *standardConnection) ReadPeerAddress() netip.Addr { return c.peerAddress }

func (*standardConnection) ShortenIdleTimeout() {}

func (c *standardConnection) countOutput(size int, priority Priority) {
	c.output.ResponseCount++
	if c.output.Size += int64(size); priority == PriorityNormal {
		c.output.MediaSize += int64(size)
	}
}

func (w *standardWorker) runTicker(options Options) {
	ticker := time.NewTicker(options.TickInterval)
	defer ticker.Stop()
	for sweeps := time.Tick(sweepPeriod); w.ctx.Err() == nil; {
		select {
		case <-ticker.C:
			w.run(func() { w.handler.Tick(time.Now()) })
		case <-sweeps:
			w.run(w.abortRefusedStreams)
			w.run(func() { w.retention.abortLargestHolders(w.listMemoryHolders(), &options) })
		}
	}
}

func (w *standardWorker) listMemoryHolders() (holders []memoryHolder) {
	for stream, abort := range w.streams {
		holder := memoryHolder{abort: abort}
		if holder.addBody(stream.body, stream.buffers); holder.size > 0 {
			holders = append(holders, holder)
		}
	}
	return holders
}
