package ingest

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
	"vaselka/internal/origin/native"
)

const (
	maxRequestHeaderSize = 16 << 10
	// maxFragmentDuration is below the packager's loss timeout, which a longer fragment would cause each time.
	maxFragmentDuration = 1200 * time.Millisecond
)

var statusCodes = map[native.Reason]int{
	native.ReasonUnavailable:    http.StatusServiceUnavailable,
	native.ReasonAtCapacity:     http.StatusServiceUnavailable,
	native.ReasonBusy:           http.StatusConflict,
	native.ReasonUnknownChannel: http.StatusNotFound,
	native.ReasonUnauthorized:   http.StatusForbidden,
	native.ReasonInvalidInput:   http.StatusBadRequest,
	native.ReasonEnded:          http.StatusGone,
}

// serveHTTP serves one request, whose body is a live fragmented MP4 stream.
func (s *Server) serveHTTP(ctx context.Context, stream *adapterConn) {
	limiter := &io.LimitedReader{R: stream, N: maxRequestHeaderSize}
	request, err := http.ReadRequest(bufio.NewReader(limiter))
	if err != nil {
		return
	}
	limiter.N = math.MaxInt64
	response := http.Response{StatusCode: http.StatusNoContent, ProtoMajor: 1, ProtoMinor: 1, Close: true}
	if refusal := s.publishRequest(ctx, stream, request); refusal != nil {
		text := refusal.Error() + "\n"
		response.StatusCode = statusCodes[refusal.Reason]
		// ffmpeg prints the reason phrase of a response, and never its body.
		response.Status = strings.Trim(fmt.Sprintf("%+q", refusal.Error()), `"`)
		response.Header = http.Header{"Content-Type": {"text/plain; charset=utf-8"}}
		response.Body, response.ContentLength = io.NopCloser(strings.NewReader(text)), int64(len(text))
	}
	defer stream.linger()
	_ = response.Write(stream) // The connection is closed next.
}

// publishRequest returns nil if the body ended normally.
func (s *Server) publishRequest(ctx context.Context, stream *adapterConn, request *http.Request) *native.Refusal {
	if request.Method != http.MethodPut && request.Method != http.MethodPost {
		return native.NewRefusal(native.ReasonInvalidInput, "method is %.20q, expected PUT or POST on the ingest port", request.Method)
	}
	encoder, refusal := s.authenticate(ctx, stream.client, parseCredentials(request.URL.Path))
	if refusal != nil {
		return refusal
	}
	if strings.EqualFold(request.Header.Get("Expect"), "100-continue") {
		_, _ = io.WriteString(stream, "HTTP/1.1 100 Continue\r\n\r\n") // The next read reports a closed socket.
	}
	source, err := fmp4.NewReader(request.Body)
	if err == nil {
		err = s.publishHost(ctx, &host{encoder: encoder, protocol: "mp4", source: fragmentSource{source}, interrupt: stream.interruptRead})
	}
	return s.describeAdapterError(encoder, err)
}

// fragmentSource refuses fragments that are too long for a live stream.
type fragmentSource struct{ *fmp4.Reader }

func (s fragmentSource) ReadFrames() ([]media.Frame, error) {
	frames, err := s.Reader.ReadFrames()
	var ticks int64
	for index := range frames {
		// The clamp keeps one long frame, which follows a freeze of the host's camera, from ending the session.
		if frames[index].Track == 0 {
			ticks += min(int64(frames[index].Duration), media.DurationToTicks(media.PartTarget))
		}
	}
	if duration := media.TicksToDuration(ticks); err == nil && duration > maxFragmentDuration {
		return nil, fmt.Errorf("fragment lasts %v, limit %v (for ffmpeg, add -frag_duration 200000)", duration, maxFragmentDuration)
	}
	return frames, err
}
