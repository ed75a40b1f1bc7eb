// Package replay serves the recordings of an archive: playlists for rewind and replay, clips, and thumbnails.
//
// A router answers index.m3u8, and redirects the other public resources to an edge. An edge builds every response from the
// recording's index, keeps it in a bounded cache, and spends only the time and the bytes that live playback leaves.
package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"vaselka/internal/archive"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media"
	"vaselka/internal/transport/clientshare"
	"vaselka/internal/transport/httpserver"
)

const (
	// DefaultCacheSize is the default of Config.CacheSize.
	DefaultCacheSize = 256 << 20
	// stateLifetime is the time by which a node lags a recording's growth, end or deletion.
	stateLifetime = 500 * time.Millisecond
	// loadTimeout bounds the work for one response, or for one chunk of a clip.
	loadTimeout = 10 * time.Second
	// recordingSize and cueSize estimate the memory of an archive.Recording, and of a cue without its text.
	recordingSize = 128 << 10
	cueSize       = 256
)

// Config configures a Service. Only Archive is required.
type Config struct {
	Archive *archive.Archive
	// CacheSize bounds the bytes of cached responses.
	CacheSize  int
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Service is the state that a node's workers share. It is safe for concurrent use.
type Service struct {
	archive *archive.Archive
	// states holds what can change, and responses what cannot. A response's key has the revision that it depends on.
	states, responses *cache
	thumbnails        *thumbnailDecoder
	// waitingSlots bounds an edge's requests that wait for a recording to grow.
	waitingSlots  *clientshare.Limiter
	logger        *slog.Logger
	errorLogging  rate.Sometimes
	responseCount *prometheus.CounterVec
	sentSize      prometheus.Counter
	errorCount    prometheus.Counter
	usage         usageMeter
	// storeOutageTimeout is defaultStoreOutageTimeout, except in tests.
	storeOutageTimeout time.Duration
}

// NewService returns a service with empty caches.
func NewService(config Config) *Service {
	cacheSize, factory := cmp.Or(config.CacheSize, DefaultCacheSize), promauto.With(config.Registerer)
	service := &Service{
		archive: config.Archive, states: newCache(cacheSize/8, stateLifetime), responses: newCache(cacheSize-cacheSize/8, 0),
		storeOutageTimeout: defaultStoreOutageTimeout, waitingSlots: clientshare.NewLimiter(maxWaitingLoadCount),
		thumbnails: newThumbnailDecoder(), logger: cmp.Or(config.Logger, slog.Default()), errorLogging: rate.Sometimes{Interval: 10 * time.Second},
		responseCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "vaselka_replay_responses_total", Help: "Responses to authorized requests for recordings, by status code.",
		}, []string{"code"}),
		sentSize: factory.NewCounter(prometheus.CounterOpts{Name: "vaselka_replay_sent_bytes_total", Help: "Bytes of the bodies of those responses."}),
		errorCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "vaselka_replay_errors_total", Help: "Requests for recordings that failed because the archive could not be read or decoded.",
		}),
	}
	// A rate needs a sample from before the first refusal.
	service.responseCount.WithLabelValues(strconv.Itoa(http.StatusServiceUnavailable))
	return service
}

// refusal is an error that has its response.
type refusal struct{ response *httpserver.Response }

func (r refusal) Error() string { return string(r.response.Body()[0]) }

func newRefusal(status int, format string, arguments ...any) error {
	return refusal{frontend.NewError(status, fmt.Sprintf(format, arguments...))}
}

var (
	errNotRecorded = refusal{frontend.NewNotFound(frontend.ReasonNotRecorded,
		"the channel has no such recording or media: it was not recorded, has expired or was deleted")}
	// errNotRecordedYet answers a player that has a newer playlist from another edge.
	errNotRecordedYet  = refusal{frontend.NewRetryLater(frontend.ReasonNotReady, "the requested segment is not recorded yet")}
	unreadableResponse = frontend.NewRetryLater(frontend.ReasonUnconfirmed, "this node cannot read the recording from the archive")
)

// describeError returns the response for an error. The text of an archive's error names its keys, and goes only to the log.
func (s *Service) describeError(err error) *httpserver.Response {
	if known, isKnown := errors.AsType[refusal](err); isKnown {
		return known.response
	}
	if errors.Is(err, archive.ErrNotFound) {
		return errNotRecorded.response
	}
	s.errorCount.Inc()
	s.errorLogging.Do(func() { s.logger.Warn("cannot serve a recording", "error", err) })
	return unreadableResponse
}

// readRecording returns a recent state of a recording that has media.
func (s *Service) readRecording(ctx context.Context, id archive.RecordingID) (*archive.Recording, error) {
	recording, err := loadCached(ctx, s.states, id, func(ctx context.Context) (recording *archive.Recording, _ int, err error) {
		err = retryTransient(ctx, func() (err error) {
			recording, err = s.archive.ReadRecording(ctx, id)
			return err
		})
		if errors.Is(err, archive.ErrNotFound) {
			return nil, 0, nil
		}
		return recording, recordingSize, err
	})
	if err == nil && (recording == nil || !recording.HasMedia()) {
		return nil, errNotRecorded
	}
	return recording, err
}

type latestKey struct{ channelID uint64 }

// findLatestBroadcast returns the ID of a channel's newest broadcast, or 0.
func (s *Service) findLatestBroadcast(ctx context.Context, channelID uint64) (media.TimelineID, error) {
	return loadCached(ctx, s.states, latestKey{channelID}, func(ctx context.Context) (media.TimelineID, int, error) {
		var latest *archive.Recording
		err := retryTransient(ctx, func() (err error) {
			latest, err = s.archive.FindLatestRecording(ctx, channelID)
			return err
		})
		if errors.Is(err, archive.ErrNotFound) {
			return 0, 0, nil
		} else if err != nil {
			return 0, 0, err
		}
		return latest.ID.BroadcastID, 0, nil
	})
}

// stateKey identifies one state of a recording.
type stateKey struct {
	id       archive.RecordingID
	revision uint64
}

func getStateKey(recording *archive.Recording) stateKey {
	return stateKey{recording.ID, recording.Revision}
}

// listCues returns the first and the last revision of each cue.
func (s *Service) listCues(ctx context.Context, recording *archive.Recording) ([]media.Cue, error) {
	return loadCached(ctx, s.states, getStateKey(recording), func(ctx context.Context) (cues []media.Cue, size int, err error) {
		cues, err = recording.ListCueOutline(ctx)
		for index := range cues {
			size += cueSize + cues[index].MeasureText()
		}
		return cues, size, err
	})
}

// reply is a response, and the source of its body if that is too long to be held in memory.
type reply struct {
	response *httpserver.Response
	// readChunk returns the next piece of the body, which can be empty, and whether it is the last. It is nil if response is complete.
	readChunk func(ctx context.Context) (chunk []byte, isLast bool, err error)
}

// buildReply answers a request at an edge.
func (s *Service) buildReply(ctx context.Context, request *request) (result reply, err error) {
	err = s.useRecording(ctx, request.id, func(recording *archive.Recording) (err error) {
		result, err = s.buildReplyFromState(ctx, recording, request)
		return err
	})
	return result, err
}

func (s *Service) buildReplyFromState(ctx context.Context, recording *archive.Recording, request *request) (result reply, err error) {
	switch request.kind {
	case kindMultivariant:
		result.response, err = s.buildMultivariant(ctx, recording, request, []string{""})
	case kindPlaylist:
		result.response, err = s.loadPlaylist(ctx, recording, request)
	case kindOverview:
		result.response, err = s.loadOverview(ctx, recording, request)
	case kindWindow:
		result.response, err = s.loadWindow(ctx, recording, request)
	case kindThumbnail:
		result.response, err = s.loadThumbnail(ctx, recording, request)
	case kindClip:
		return s.startClip(ctx, recording, request)
	default:
		result.response, err = s.loadMedia(ctx, recording, request)
	}
	return result, err
}

// The lifetimes of responses in caches, in seconds. A cache that does not ask for authorization lags a deletion by as much.
const (
	// growingLifetime applies to what the broadcast still extends, and finalLifetime to what only retention or a repair changes.
	growingLifetime = 1
	finalLifetime   = 60
	mediaLifetime   = 3600
)

func buildFields(contentType string, lifetimeSeconds int, others ...httpserver.Field) []httpserver.Field {
	cacheControl := fmt.Sprint("max-age=", lifetimeSeconds)
	if lifetimeSeconds == mediaLifetime {
		cacheControl += ", immutable"
	}
	return append([]httpserver.Field{
		{Name: "Content-Type", Value: contentType}, {Name: "Cache-Control", Value: cacheControl}, frontend.AllowOriginField,
	}, others...)
}

func selectLifetime(isFinal bool) int {
	if isFinal {
		return finalLifetime
	}
	return growingLifetime
}

// loadResponse returns the cached response for key, which build creates from its fields and its body.
func (s *Service) loadResponse(ctx context.Context, key any, build func(context.Context) ([]httpserver.Field, []byte, error)) (*httpserver.Response, error) {
	cached, err := loadCached(ctx, s.responses, key, func(ctx context.Context) (cachedResponse, int, error) {
		fields, body, err := build(ctx)
		if err != nil {
			return cachedResponse{}, 0, err
		}
		buffer := &httpserver.SharedBuffer{Size: cap(body)}
		response := httpserver.NewHead(http.StatusOK, fields).NewSharedResponse([]*httpserver.SharedBuffer{buffer}, body)
		return cachedResponse{response, buffer}, buffer.Size, nil
	})
	return cached.response, err
}

// cachedResponse tells the server when only slow clients keep its body alive, which the server then bounds.
type cachedResponse struct {
	response *httpserver.Response
	*httpserver.SharedBuffer
}
