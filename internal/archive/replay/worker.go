package replay

import (
	"context"
	"net/http"
	"slices"
	"time"

	"vaselka/internal/delivery/frontend"
	"vaselka/internal/transport/clientshare"
	"vaselka/internal/transport/httpserver"
)

const (
	// A worker holds at most maxQueuedCount requests, each for at most queueTimeout, and loads at most maxLoadCount at once.
	maxQueuedCount = 4096
	maxLoadCount   = 128
	queueTimeout   = 2 * time.Second
	// maxDownloadCount bounds the clips that a worker sends. One is aborted after downloadTimeout without progress.
	maxDownloadCount = 128
	downloadTimeout  = time.Minute
	// maxUnsentSize is the backlog of a clip above which its next chunk is not read.
	maxUnsentSize = 256 << 10
	// expectedSize is charged for a load until its size is known.
	expectedSize = 128 << 10
)

var (
	overloadedResponse       = frontend.NewRetryLater(frontend.ReasonOverloaded, "live viewers leave this edge no capacity for recordings")
	tooManyRequestsResponse  = frontend.NewRetryLater(frontend.ReasonOverloaded, "this edge has too many requests for recordings")
	tooManyDownloadsResponse = frontend.NewRetryLater(frontend.ReasonOverloaded, "this edge has too many downloads of clips")
)

// worker implements frontend.ReplayWorker. It starts loads in the order of its queue, while the allowance lasts.
// They run on other goroutines.
type worker struct {
	service   *Service
	server    httpserver.Worker
	readLink  func() httpserver.Link
	allowance allowance
	queue     clientshare.Queue[*exchange]
	// downloads holds the clips that wait for their clients. slotHolders includes those that are queued or loading, oldest first.
	downloads, slotHolders []*exchange
	slotCounter            clientshare.Counter
	loadCount              int
}

// exchange is a request whose response is not complete.
type exchange struct {
	stream   httpserver.Stream
	request  *request
	deadline time.Time
	// readChunk is nil until the head of a long response has been sent.
	readChunk func(context.Context) ([]byte, bool, error)
	// unsentSize is the backlog of a download when its deadline was last renewed.
	unsentSize int
	// isAborted reports a download whose stream must not be used any more, although a queue or a load may still hold it.
	isAborted bool
}

func (e *exchange) renewDeadline(now time.Time) {
	e.deadline, e.unsentSize = now.Add(downloadTimeout), e.stream.GetUnsentSize()
}

// NewWorker returns the state for one worker of an edge. readLink returns that worker's share of the link.
func (s *Service) NewWorker(server httpserver.Worker, readLink func() httpserver.Link) frontend.ReplayWorker {
	return &worker{service: s, server: server, readLink: readLink, allowance: allowance{updatedAt: time.Now()}}
}

// ServeRequest implements frontend.ReplayWorker.
func (w *worker) ServeRequest(stream httpserver.Stream, original frontend.ReplayRequest) *httpserver.Response {
	request, err := parseRequest(original)
	if err != nil {
		response := w.service.describeError(err)
		w.service.countResponse(response)
		return response
	}
	w.queue.Push(request.Client, &exchange{stream: stream, request: request, deadline: time.Now().Add(queueTimeout)})
	if w.startLoads(); w.queue.Len() > maxQueuedCount {
		w.shortenQueue()
	}
	return nil
}

// shortenQueue refuses the last request, or postpones the last chunk of a clip.
func (w *worker) shortenQueue() {
	if last := w.queue.PopLast(); last.readChunk == nil {
		w.failExchange(last, tooManyRequestsResponse)
	} else {
		w.downloads = append(w.downloads, last)
	}
}

// Tick implements frontend.ReplayWorker.
func (w *worker) Tick(now time.Time) {
	w.allowance.update(now, w.server.Usage(), w.readLink())
	isAbandoned := func(pending *exchange) bool {
		if !pending.isAborted && !pending.stream.IsCanceled() && now.Before(pending.deadline) {
			return false
		}
		w.failExchange(pending, overloadedResponse)
		return true
	}
	w.queue.DeleteFunc(isAbandoned)
	w.downloads = slices.DeleteFunc(w.downloads, func(download *exchange) bool {
		// A slow client needs longer than downloadTimeout for one chunk.
		if !download.isAborted && download.stream.GetUnsentSize() < download.unsentSize {
			download.renewDeadline(now)
		}
		return isAbandoned(download) || w.resumeDownload(download)
	})
	w.startLoads()
}

// resumeDownload queues the next chunk, and reports whether download has stopped waiting.
func (w *worker) resumeDownload(download *exchange) bool {
	if download.stream.GetUnsentSize() > maxUnsentSize {
		return false
	}
	switch refusal := download.request.CheckAccess(); {
	case refusal == nil:
		w.queue.Push(download.request.Client, download)
	case refusal.Status() == http.StatusServiceUnavailable:
		return false
	default:
		w.failExchange(download, refusal)
	}
	return true
}

func (w *worker) startLoads() {
	for w.queue.Len() > 0 && w.allowance.size > 0 && w.loadCount < maxLoadCount {
		w.loadCount++
		w.allowance.size -= requestCost + expectedSize
		go w.runLoad(w.queue.PopFirst())
	}
}

// runLoad is the only method that does not run on the worker.
func (w *worker) runLoad(pending *exchange) {
	ctx, cancel := context.WithTimeout(context.Background(), loadTimeout)
	defer cancel()
	var (
		result = reply{readChunk: pending.readChunk}
		chunk  []byte
		isLast bool
		err    error
	)
	if result.readChunk == nil {
		result, err = w.service.buildReply(ctx, pending.request)
	}
	// The head waits for the first chunk, so that an archive that cannot be read is a 503.
	if err == nil && result.readChunk != nil {
		chunk, isLast, err = result.readChunk(ctx)
	}
	if err != nil {
		result = reply{response: w.service.describeError(err)}
	}
	w.server.Post(func() {
		w.loadCount--
		w.allowance.size += expectedSize
		if !pending.isAborted && (result.response == nil || w.sendHead(pending, result)) {
			w.sendChunk(pending, chunk, isLast)
		}
		w.startLoads()
	})
}

// sendHead sends a whole response, or the head of a long one. It reports whether chunks follow.
func (w *worker) sendHead(pending *exchange, result reply) bool {
	refusal := pending.request.CheckAccess()
	switch {
	case refusal != nil:
		w.failExchange(pending, refusal)
	case result.response.Status() >= http.StatusBadRequest:
		w.failExchange(pending, result.response)
	case result.readChunk == nil:
		w.allowance.size -= float64(result.response.BodySize())
		w.service.countResponse(result.response)
		pending.stream.SetGuard(httpserver.GuardFunc(pending.request.CheckAccess))
		pending.stream.Respond(result.response, httpserver.PriorityNormal)
	case !w.acquireSlot(pending):
		w.failExchange(pending, tooManyDownloadsResponse)
	default:
		w.service.countResponse(result.response)
		pending.readChunk = result.readChunk
		pending.stream.SetGuard(httpserver.GuardFunc(pending.request.CheckAccess))
		pending.stream.Begin(result.response)
		return true
	}
	return false
}

// acquireSlot reports whether download may start. A full worker aborts the newest download of the client with the highest usage,
// unless that is the client of download.
func (w *worker) acquireSlot(download *exchange) bool {
	w.slotHolders = append(w.slotHolders, download)
	if w.slotCounter.Add(download.request.Client, 1); len(w.slotHolders) <= maxDownloadCount {
		return true
	}
	heaviest := download
	for _, holder := range slices.Backward(w.slotHolders) {
		if w.slotCounter.MeasureUsage(holder.request.Client) > w.slotCounter.MeasureUsage(heaviest.request.Client) {
			heaviest = holder
		}
	}
	if heaviest == download {
		w.releaseSlot(download)
		return false
	}
	w.failExchange(heaviest, tooManyDownloadsResponse)
	return true
}

func (w *worker) releaseSlot(download *exchange) {
	w.slotHolders = slices.DeleteFunc(w.slotHolders, func(holder *exchange) bool { return holder == download })
	w.slotCounter.Add(download.request.Client, -1)
}

func (w *worker) sendChunk(download *exchange, chunk []byte, isLast bool) {
	w.allowance.size -= float64(len(chunk))
	w.service.sentSize.Add(float64(len(chunk)))
	if len(chunk) > 0 {
		download.stream.Append(chunk, nil)
	}
	if isLast {
		w.releaseSlot(download)
		download.stream.End()
		return
	}
	download.renewDeadline(time.Now())
	w.downloads = append(w.downloads, download)
}

// failExchange sends an error, or aborts a response that has begun.
func (w *worker) failExchange(pending *exchange, response *httpserver.Response) {
	switch {
	case pending.isAborted:
	case pending.readChunk != nil:
		w.releaseSlot(pending)
		pending.isAborted = true
		pending.stream.Abort()
	default:
		w.service.countResponse(response)
		pending.stream.Respond(response, httpserver.PriorityHigh)
	}
}
