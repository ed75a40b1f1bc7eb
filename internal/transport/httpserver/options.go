package httpserver

import (
	"cmp"
	"crypto/tls"
	"log/slog"
	"math"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	// maxHeadSize bounds a request's line and header fields, after HPACK decoding.
	maxHeadSize = 16 << 10
	// maxStreamCount bounds the concurrent requests of an HTTP/2 connection. RFC 9113 advises at least 100.
	maxStreamCount = 100
	// turnInputSize ends a connection's turn, both as bytes read and as request heads after HPACK decoding. All parsing
	// is linear in these, so a turn takes about a millisecond at most.
	turnInputSize = 16 << 10

	// defaultIdleTimeout exceeds the interval at which a failing player asks a router, and reports its viewing time.
	defaultIdleTimeout = time.Minute
	defaultReadTimeout = 10 * time.Second
	// defaultWriteTimeout outlasts most outages of a mobile link, after which its media is useless anyway.
	defaultWriteTimeout = 30 * time.Second
)

// Options configures a server.
type Options struct {
	// NewHandler is called once for each worker, before any handler runs.
	NewHandler  func(worker Worker) Handler
	WorkerCount int
	Socket      SocketOptions
	// WaitsForInterface makes the event loop hold back media while the machine's network interface is full.
	WaitsForInterface bool
	// IdleTimeout closes a connection that has no request. ReadTimeout bounds the TLS handshake and the reception
	// of a request's head. WriteTimeout resets a connection whose output makes no progress.
	// Zero selects the default.
	IdleTimeout  time.Duration
	ReadTimeout  time.Duration
	WriteTimeout time.Duration
	// ServedIdleTimeout replaces IdleTimeout on the event loop after Connection.ShortenIdleTimeout, except after
	// a 503 or a 204. Such a client keeps its connection, so that its next request costs no handshake.
	ServedIdleTimeout time.Duration
	// HandshakeWaitLimit replaces the 600 ms for which a TLS handshake may wait for the event loop. Tests raise it, so
	// that a stall of their process resets no connection.
	HandshakeWaitLimit time.Duration
	// TickInterval replaces the default period of Handler.Tick, which costs an idle worker 1% of a core.
	TickInterval time.Duration
	// MaxRetainedSize bounds the bytes that only unanswered requests keep alive. The default is an eighth
	// of the runtime's memory limit.
	MaxRetainedSize int
	Logger          *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer

	// retainedSize is the sum of the workers' retentionBudget.keptSize.
	retainedSize *atomic.Int64
}

// SocketOptions tunes the TCP sockets of clients. A zero member keeps the system's setting.
type SocketOptions struct {
	// UnsentLimit is TCP_NOTSENT_LOWAT in bytes. Bytes in the kernel can no longer be overtaken or canceled.
	UnsentLimit int
	// SendBufferSize is SO_SNDBUF in bytes. Setting it turns the kernel's automatic sizing off.
	SendBufferSize int
	// CongestionControl names a Linux algorithm, such as "bbr" or "cubic".
	CongestionControl string
	// MaxRetransmissionTimeout is TCP_RTO_MAX_MS, from 1 s to 2 minutes. It has no effect before Linux 6.15.
	MaxRetransmissionTimeout time.Duration
}

func (o Options) applyDefaults() Options {
	o.WorkerCount = max(o.WorkerCount, 1)
	o.IdleTimeout = cmp.Or(o.IdleTimeout, defaultIdleTimeout)
	o.ServedIdleTimeout = cmp.Or(o.ServedIdleTimeout, o.IdleTimeout)
	o.ReadTimeout = cmp.Or(o.ReadTimeout, defaultReadTimeout)
	o.WriteTimeout = cmp.Or(o.WriteTimeout, defaultWriteTimeout)
	o.TickInterval = cmp.Or(o.TickInterval, TickInterval)
	o.MaxRetainedSize = cmp.Or(o.MaxRetainedSize, int(min(debug.SetMemoryLimit(-1)/8, math.MaxInt)))
	o.retainedSize = new(atomic.Int64)
	o.Logger = cmp.Or(o.Logger, slog.Default())
	return o
}

// prepareTLSConfig returns a copy of config that negotiates HTTP/2 and HTTP/1.1.
func prepareTLSConfig(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.NextProtos = []string{"h2", "http/1.1"}
	// Small first records help a browser parse a page early. A part is useless until it is complete.
	config.DynamicRecordSizingDisabled = true
	return config
}
