package replay

import (
	"context"
	"net/http"
	"strconv"

	"vaselka/internal/archive"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/transport/httpserver"
)

var errNoEdge = refusal{frontend.NewRetryLater(frontend.ReasonOverloaded, "no edge is available")}

// Route answers a request at a router. It implements router.ReplayRouter.
func (s *Service) Route(ctx context.Context, original frontend.ReplayRequest, selectBaseURLs func() []string) *httpserver.Response {
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	response, err := s.buildRoute(ctx, original, selectBaseURLs)
	if err != nil {
		response = s.describeError(err)
	}
	s.countResponse(response)
	return response
}

func (s *Service) countResponse(response *httpserver.Response) {
	s.responseCount.WithLabelValues(strconv.Itoa(response.Status())).Inc()
	s.sentSize.Add(float64(max(response.BodySize(), 0)))
}

// setClipEnd gives a clip of a running show the end of its newest media, because the file must not grow between two requests for its ranges.
func (s *Service) setClipEnd(ctx context.Context, recording *archive.Recording, request *request) (*archive.Recording, error) {
	recording, selected, err := s.selectPlaylistRange(ctx, recording, request)
	if err == nil && !recording.IsEnded {
		request.endDate, err = findMediaEnd(ctx, recording, selected.firstNumber, selected.endNumber)
	}
	return recording, err
}

func (s *Service) buildRoute(ctx context.Context, original frontend.ReplayRequest, selectBaseURLs func() []string) (*httpserver.Response, error) {
	request, err := parseRequest(original)
	if err != nil {
		return nil, err
	}
	if request.isAtRouter = true; request.kind > kindOverview {
		return nil, errUnknownPath
	}
	if request.isLatest {
		if request.id.BroadcastID, err = s.findLatestBroadcast(ctx, request.ChannelID); err != nil {
			return nil, err
		}
	}
	recording, err := s.readRecording(ctx, request.id)
	if err != nil {
		return nil, err
	}
	// The router makes the checks that need only the index, so that a refusal takes one request.
	switch request.kind {
	case kindClip:
		if request.cueID == "" && request.endDate.IsZero() {
			if recording, err = s.setClipEnd(ctx, recording, request); err != nil {
				return nil, err
			}
		}
		if request.rung != "" {
			_, err = findRung(recording, request.rung)
		}
		if err == nil {
			_, _, err = s.selectClipRange(ctx, recording, request)
		}
	case kindThumbnail:
		_, _, _, err = s.findSegmentAt(ctx, recording, request)
	}
	if err != nil {
		return nil, err
	}
	baseURLs := selectBaseURLs()
	if len(baseURLs) == 0 {
		return nil, errNoEdge
	}
	for index := range baseURLs {
		baseURLs[index] += request.id.BroadcastID.String() + "/"
	}
	if request.kind == kindMultivariant {
		// ffmpeg keeps the first init section of a playlist. It loads every listed playlist, and never moves to a backup.
		if frontend.IsFFmpeg(request.UserAgent) {
			request.isInBand, baseURLs = true, baseURLs[:1]
		}
		return s.buildMultivariant(ctx, recording, request, baseURLs)
	}
	// The name is one of fixedNames, and the query is escaped.
	location := httpserver.Field{Name: "Location", Value: baseURLs[0] + request.name + request.formatQuery()}
	return httpserver.NewResponse(http.StatusFound, []httpserver.Field{location, frontend.NoStoreField, frontend.AllowOriginField}), nil
}
