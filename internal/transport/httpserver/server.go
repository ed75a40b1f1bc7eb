package httpserver

import (
	"cmp"
	"fmt"
	"runtime"
)

// The kinds of Server.
const (
	// KindStandard is net/http.
	KindStandard = "standard"
	// KindEventLoop is an event loop per worker.
	KindEventLoop = "event-loop"
)

// CoreCount is the number of usable cores. It is read before a LoopServer raises GOMAXPROCS.
var CoreCount = runtime.GOMAXPROCS(0)

// DefaultKind returns the event loop where it can use epoll, and net/http elsewhere.
func DefaultKind() string {
	if runtime.GOOS == "linux" {
		return KindEventLoop
	}
	return KindStandard
}

// NewServer starts the workers of a server of the given kind, or of DefaultKind if it is empty.
func NewServer(kind string, options Options) (Server, error) {
	switch cmp.Or(kind, DefaultKind()) {
	case KindStandard:
		return NewStandardServer(options), nil
	case KindEventLoop:
		return NewLoopServer(options)
	}
	return nil, fmt.Errorf("HTTP server is %q, expected %q or %q", kind, KindEventLoop, KindStandard)
}
