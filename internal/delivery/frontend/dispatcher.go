package frontend

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"vaselka/internal/delivery/token"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
)

// SwipeParameter is the query parameter of a viewer who was playing another channel a moment ago. A router passes it
// on to the edges, which admit such a viewer ahead of new ones.
const SwipeParameter = "swipe"

// A connection's errors beyond maxErrorRate per second are delayed by errorDelay. With the server's limit of
// concurrent requests, that bounds the CPU time that failing requests can take, and refuses none.
const (
	maxErrorRate = 20
	errorDelay   = 250 * time.Millisecond
)

// LongHoldPrefix selects the hold of three target durations that HLS allows a blocking request. It is part of the path,
// so that the relative URIs of rendition reports inherit it.
const LongHoldPrefix = "/long-hold"

// Target is the path /t/{Token}/long-hold/live/{Channel}/{Resource}, in which the token and LongHoldPrefix are optional.
type Target struct {
	Token, Channel, Resource string
	IsLongHold               bool
	// IsReplay reports that the path has ReplayPathPrefix in place of /live/.
	IsReplay bool
}

// CutLongHoldPrefix returns path without LongHoldPrefix, and whether it had that.
func CutLongHoldPrefix(path string) (remainder string, isLongHold bool) {
	if strings.HasPrefix(path, LongHoldPrefix+hls.PathPrefix) {
		return path[len(LongHoldPrefix):], true
	}
	return path, false
}

// Dispatcher belongs to one worker.
type Dispatcher struct {
	Worker    httpserver.Worker
	Endpoints httpserver.Endpoints
	// ServesReplay makes the paths below ReplayPathPrefix playback requests.
	ServesReplay bool
	// delayedErrors is sorted by sendTime.
	delayedErrors []delayedError
}

type delayedError struct {
	stream   httpserver.Stream
	response *httpserver.Response
	sendTime time.Time
}

// ErrorCounter counts the errors of one connection in the current second.
type ErrorCounter struct {
	second int64
	count  int
}

// Dispatch returns the target of a playback request. For any other request it returns false, and a response to pass
// to Respond, which is nil if an endpoint has taken over the stream.
func (d *Dispatcher) Dispatch(stream httpserver.Stream, request *httpserver.Request) (Target, *httpserver.Response, bool) {
	tokenText, path := token.CutPathPrefix(request.Path)
	path, isLongHold := CutLongHoldPrefix(path)
	remainder, isPlayback := strings.CutPrefix(path, hls.PathPrefix)
	switch {
	case request.Method == http.MethodOptions:
		return Target{}, preflightResponse, false
	case request.Method != http.MethodGet && request.Method != http.MethodHead:
		return Target{}, unknownMethodResponse, false
	case isPlayback:
		channel, resource, _ := strings.Cut(remainder, "/")
		return Target{Token: tokenText, Channel: channel, Resource: resource, IsLongHold: isLongHold}, nil, true
	case d.ServesReplay && strings.HasPrefix(path, ReplayPathPrefix):
		return ParseReplayPath(request.Path), nil, true
	}
	endpoint := d.Endpoints.Find(path)
	if endpoint == nil {
		return Target{}, UnknownPathResponse, false
	}
	endpoint.ServeStream(stream, request, d.Worker)
	return Target{}, nil, false
}

// Respond answers a stream of the connection that owns errors.
func (d *Dispatcher) Respond(stream httpserver.Stream, response *httpserver.Response, errors *ErrorCounter, now time.Time) {
	if response.Status() >= http.StatusBadRequest {
		if errors.second != now.Unix() {
			*errors = ErrorCounter{second: now.Unix()}
		}
		if errors.count++; errors.count > maxErrorRate {
			d.delayedErrors = append(d.delayedErrors, delayedError{stream, response, now.Add(errorDelay)})
			return
		}
	}
	stream.Respond(response, httpserver.PriorityHigh)
}

// Tick sends the delayed errors that are due.
func (d *Dispatcher) Tick(now time.Time) {
	dueCount := 0
	for ; dueCount < len(d.delayedErrors) && !now.Before(d.delayedErrors[dueCount].sendTime); dueCount++ {
		due := d.delayedErrors[dueCount]
		due.stream.Respond(due.response, httpserver.PriorityHigh)
	}
	d.delayedErrors = slices.Delete(d.delayedErrors, 0, dueCount)
}
