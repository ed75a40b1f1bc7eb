package edge

import (
	"bytes"
	"cmp"
	"net/http"

	"vaselka/internal/transport/httpserver"
)

// maxFallbackCount bounds the fallback requests in progress. Further ones get a 503.
const maxFallbackCount = 16

// fallback runs an http.Handler, which may block, outside the workers.
type fallback struct {
	handler   http.Handler
	semaphore chan struct{}
}

func newFallback(handler http.Handler) *fallback {
	return &fallback{handler: handler, semaphore: make(chan struct{}, maxFallbackCount)}
}

// start returns an error response, or nil if it has taken over the stream.
func (f *fallback) start(stream httpserver.Stream, request *httpserver.Request, worker httpserver.Worker) *httpserver.Response {
	if f.handler == nil {
		return unknownPathResponse
	}
	httpRequest, err := http.NewRequest(http.MethodGet, "http://edge"+request.Path+"?"+request.Query, nil)
	if err != nil {
		return unknownPathResponse
	}
	select {
	case f.semaphore <- struct{}{}:
	default:
		return overloadedResponse
	}
	go func() {
		recorder := responseRecorder{header: http.Header{}}
		f.handler.ServeHTTP(&recorder, httpRequest)
		response := recorder.buildResponse()
		<-f.semaphore
		worker.Post(func() { stream.Respond(response, httpserver.PriorityNormal) })
	}()
	return nil
}

// responseRecorder is an http.ResponseWriter that buffers the response.
type responseRecorder struct {
	bytes.Buffer
	header http.Header
	status int
}

func (r *responseRecorder) Header() http.Header    { return r.header }
func (r *responseRecorder) WriteHeader(status int) { r.status = cmp.Or(r.status, status) }

func (r *responseRecorder) buildResponse() *httpserver.Response {
	r.header.Del("Content-Length")
	if r.header.Get("Content-Type") == "" {
		r.header.Set("Content-Type", http.DetectContentType(r.Bytes()))
	}
	var fields []httpserver.Field
	for name, values := range r.header {
		for _, value := range values {
			fields = append(fields, httpserver.Field{Name: name, Value: value})
		}
	}
	return httpserver.NewResponse(cmp.Or(r.status, http.StatusOK), fields, r.Bytes())
}
