// Package s3server runs an S3 server on loopback that keeps its objects in memory, and that fails on demand.
package s3server

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

const bucketName = "recordings"

// Fault is a way in which the server fails.
type Fault int

// The faults.
const (
	// Refusal answers each request with a 503.
	Refusal Fault = iota + 1
	// Hang answers no request, and applies all of them when it ends.
	Hang
	// LostResponses applies each request, and answers every third write with a 500.
	LostResponses
)

// Server is safe for concurrent use.
type Server struct {
	// ArchiveURL is the value of --archive-url.
	ArchiveURL string

	server       http.Server
	store        http.Handler
	requestCount atomic.Int64
	writeCount   atomic.Int64

	mutex sync.Mutex
	fault Fault
	// faultEnd is closed when fault ends.
	faultEnd chan struct{}
}

// ListCredentials returns the variables that a client's environment needs. The server accepts any.
func ListCredentials() []string {
	return []string{"AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test-secret"}
}

// Start returns a server with one empty bucket.
func Start() (*Server, error) {
	backend := s3mem.New()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err = errors.Join(err, backend.CreateBucket(bucketName)); err != nil {
		return nil, err
	}
	s := &Server{ArchiveURL: "s3://" + bucketName + "?region=test&endpoint=http://" + listener.Addr().String(), store: gofakes3.New(backend).Server()}
	s.server.Handler = s
	go func() { _ = s.server.Serve(listener) }() // It returns after Close.
	return s, nil
}

// Close stops the server.
func (s *Server) Close() error { return s.server.Close() }

// CountRequests returns the number of requests so far.
func (s *Server) CountRequests() int64 { return s.requestCount.Load() }

// StartFault makes the server fail until end is called.
func (s *Server) StartFault(fault Fault) (end func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	faultEnd := make(chan struct{})
	s.fault, s.faultEnd = fault, faultEnd
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.fault = 0
		close(faultEnd)
	}
}

func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	s.requestCount.Add(1)
	s.mutex.Lock()
	fault, faultEnd := s.fault, s.faultEnd
	s.mutex.Unlock()
	switch {
	case fault == Refusal:
		http.Error(writer, "injected fault", http.StatusServiceUnavailable)
	case fault == Hang:
		body, _ := io.ReadAll(request.Body) // The store refuses a truncated body.
		request = request.WithContext(context.WithoutCancel(request.Context()))
		request.Body = io.NopCloser(strings.NewReader(string(body)))
		<-faultEnd
		s.store.ServeHTTP(writer, request)
	case fault == LostResponses && request.Method != http.MethodGet && s.writeCount.Add(1)%3 == 0:
		s.store.ServeHTTP(httptest.NewRecorder(), request)
		http.Error(writer, "injected fault", http.StatusInternalServerError)
	default:
		s.store.ServeHTTP(writer, request)
	}
}
