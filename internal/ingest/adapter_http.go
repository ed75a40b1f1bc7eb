package ingest

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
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
	native.ReasonIsolated:       http.StatusServiceUnavailable,
	native.ReasonAtCapacity:     http.StatusServiceUnavailable,
	native.ReasonBusy:           http.StatusConflict,
	native.ReasonUnknownChannel: http.StatusNotFound,
	native.ReasonUnauthorized:   http.StatusForbidden,
	native.ReasonInvalidInput:   http.StatusBadRequest,
	native.ReasonTimedOut:       http.StatusGone,
	native.ReasonEnded:          http.StatusGone,

	native.ReasonChannelSuspended: http.StatusForbidden,
}

// serveHTTP serves any number of WHIP requests, or one request whose body is a live fragmented MP4 stream.
func (s *Server) serveHTTP(ctx context.Context, stream *adapterConn) {
	limiter := &io.LimitedReader{R: stream}
	for reader := bufio.NewReader(limiter); ; {
		limiter.N = maxRequestHeaderSize
		request, err := http.ReadRequest(reader)
		if limiter.N = math.MaxInt64; err != nil {
			return
		}
		if !isWHIPRequest(request) {
			s.serveMP4Request(ctx, stream, request)
			return
		}
		if !s.serveWHIPRequest(ctx, stream, request) {
			return
		}
	}
}

func (s *Server) serveMP4Request(ctx context.Context, stream *adapterConn, request *http.Request) {
	response := buildResponse(http.StatusNoContent, "", nil)
	if refusal := s.publishRequest(ctx, stream, request); refusal != nil {
		response = buildRefusalResponse(refusal)
	}
	response.Close = true
	defer stream.linger()
	_ = writeResponse(stream, response) // The connection is closed next.
}

// publishRequest returns nil if the body ended normally.
func (s *Server) publishRequest(ctx context.Context, stream *adapterConn, request *http.Request) *native.Refusal {
	if request.Method != http.MethodPut && request.Method != http.MethodPost {
		return native.NewRefusal(native.ReasonInvalidInput, "method is %.20q, expected PUT or POST on the ingest port", request.Method)
	}
	encoder, refusal := s.authenticate(ctx, stream.client, parseCredentials(request.URL.Path+"?"+request.URL.RawQuery))
	if refusal != nil {
		return refusal
	}
	sendContinue(stream, request)
	source, err := fmp4.NewReader(request.Body)
	if err == nil {
		var headerTime time.Time
		source.OnFragmentHeader = func() { headerTime = time.Now() }
		err = s.publishHost(ctx, &host{
			encoder: encoder, protocol: "mp4", source: fragmentSource{source}, interrupt: stream.interruptRead, openTime: stream.openTime,
			getSendTime: func() time.Time { return headerTime },
		})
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
