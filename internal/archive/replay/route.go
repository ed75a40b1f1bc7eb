package replay

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/transport/httpserver"
)

// unknownVersion is that of no clip, so an edge answers with the whole file.
const unknownVersion = "unknown"

// keepRedirectField makes ffmpeg seek in the file that it has opened. It requests each range from the router otherwise.
// ffmpeg 5.1 reads max-age only as the first directive.
var keepRedirectField = httpserver.Field{Name: "Cache-Control", Value: "max-age=86400, private"}

var errNoEdge = refusal{frontend.NewRetryLater(frontend.ReasonOverloaded, "no edge is available")}

// Route answers a request at a router. It implements router.ReplayRouter.
func (s *Service) Route(ctx context.Context, original frontend.ReplayRequest, selectBaseURLs func() []string) *httpserver.Response {
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	response, err := s.buildRoute(ctx, original, selectBaseURLs)
	if errors.Is(ctx.Err(), context.Canceled) {
		response = frontend.RouterReplayOverloadedResponse
	} else if err != nil {
		response = s.describeError(err)
	}
	s.countResponse(response)
	return response
}

func (s *Service) countResponse(response *httpserver.Response) {
	s.responseCount.WithLabelValues(strconv.Itoa(response.Status())).Inc()
	s.sentSize.Add(float64(max(response.BodySize(), 0)))
}

// mayUseLibavformat also recognizes a player that hides it, by the range with which it opens a file.
// A browser seeks at the redirect's URL by itself, and would keep a cacheable redirect for later visits.
func mayUseLibavformat(request *request) bool {
	isBrowser := strings.HasPrefix(request.UserAgent, "Mozilla/") && !request.LacksAcceptEncoding
	return request.IsMediaLibrary || request.Range == "bytes=0-" && !isBrowser
}

// pinClip makes request name one file: it gives a clip of a running show the end of its newest media, and any clip its version.
func (s *Service) pinClip(ctx context.Context, recording *archive.Recording, request *request) (err error) {
	isGrowing := false
	if request.cueID == "" && request.endDate.IsZero() {
		var selected segmentRange
		if recording, selected, err = s.selectPlaylistRange(ctx, recording, request); err == nil && !recording.IsEnded {
			isGrowing = true
			request.endDate, err = findMediaEnd(ctx, recording, selected.firstNumber, selected.endNumber)
			request.endDate = request.endDate.Truncate(time.Microsecond) // The root and the redirect have that precision.
		}
		if err != nil {
			return err
		}
	}
	_, file, err := s.planClip(ctx, recording, request)
	if err != nil {
		return err
	}
	// A client that resumes at the router may have the start of another file: the show may have grown or ended since, been thinned,
	// or been followed by another. A range with an end, or a media library's, is random access, which only a growing clip cannot give.
	start, _, _ := httpserver.ParseRange(request.Range, len(file.head)+file.getEnd().offset)
	if isResumption := strings.HasSuffix(request.Range, "-") && !request.IsMediaLibrary; start > 0 && (isGrowing || isResumption) {
		request.version = cmp.Or(request.version, unknownVersion)
	}
	request.version = cmp.Or(request.version, file.formatVersion())
	return nil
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
	var response *httpserver.Response
	err = s.useRecording(ctx, request.id, func(recording *archive.Recording) (err error) {
		response, err = s.buildRouteFromState(ctx, recording, new(*request), selectBaseURLs)
		return err
	})
	return response, err
}

// buildRouteFromState modifies request.
func (s *Service) buildRouteFromState(
	ctx context.Context, recording *archive.Recording, request *request, selectBaseURLs func() []string,
) (_ *httpserver.Response, err error) {
	// The router makes the checks that need only the index, so that a refusal takes one request.
	switch request.kind {
	case kindClip:
		err = s.pinClip(ctx, recording, request)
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
	caching := frontend.NoStoreField
	if request.kind == kindClip && mayUseLibavformat(request) {
		caching = keepRedirectField
	}
	return httpserver.NewResponse(http.StatusFound, []httpserver.Field{location, caching, frontend.AllowOriginField}), nil
}
