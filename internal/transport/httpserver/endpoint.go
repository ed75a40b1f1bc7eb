package httpserver

import (
	"net/http"
	"strings"
)

// Endpoint answers a GET request for a resource that needs no state per worker, such as a file or /healthz. It must
// not block, and request is valid only during the call. It calls respond once, now or later and from any goroutine.
type Endpoint func(request *Request, respond func(*Response))

// Endpoints maps paths to endpoints. A key of the form "/name/" matches every path below it that has no key.
type Endpoints map[string]Endpoint

// Find returns the endpoint for path, or nil.
func (e Endpoints) Find(path string) Endpoint {
	if endpoint := e[path]; endpoint != nil || path == "" {
		return endpoint
	}
	return e[path[:min(strings.IndexByte(path[1:], '/')+2, len(path))]]
}

// ServeStream answers a stream of worker. A small response, such as that of a health check, does not queue behind media.
func (e Endpoint) ServeStream(stream Stream, request *Request, worker Worker) {
	e(request, func(response *Response) {
		priority := PriorityNormal
		if response.bodySize <= minBatchLimit {
			priority = PriorityHigh
		}
		worker.Post(func() { stream.Respond(response, priority) })
	})
}

// ServeHTTP implements http.Handler.
func (e Endpoint) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	responses := make(chan *Response, 1)
	e(&Request{Method: request.Method, Path: request.URL.Path}, func(response *Response) { responses <- response })
	select {
	case response := <-responses:
		writeStandardHead(writer, response)
		writeChunks(writer, response.body)
	case <-request.Context().Done():
	}
}
