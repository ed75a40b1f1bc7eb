package replay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/archive/objectstore"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media"
	"vaselka/internal/media/avc"
	"vaselka/internal/media/fmp4"
	"vaselka/internal/transport/httpserver"
)

var (
	testID        = archive.RecordingID{ChannelID: 7, BroadcastID: 0xa1}
	testStartDate = time.Date(2027, time.January, 7, 12, 0, 0, 0, time.UTC)
	firstLadder   = media.Ladder{
		{Name: "72p", Width: 128, Height: 72, Bitrate: 100_000, Codecs: "avc1.42c033,mp4a.40.2"},
		{Name: "144p", Width: 256, Height: 144, Bitrate: 300_000, Codecs: "avc1.42c033,mp4a.40.2"},
	}
	secondLadder = media.Ladder{{Name: "96p", Width: 160, Height: 96, Bitrate: 200_000, Codecs: "avc1.42c033,mp4a.40.2"}}
)

func formatOffsetDate(seconds float64) string {
	return formatDate(testStartDate.Add(time.Duration(seconds * float64(time.Second))))
}

// testLog builds a broadcast of 1 s segments. Each has two parts of one picture, whose data is "{rung}/{sequence}.{part}" and padding.
type testLog struct {
	t           testing.TB
	records     []*media.Record
	next        media.Header
	paddingSize int
	// audioDelay, in ticks, is the age of a part's audio. With isSilent, parts have none.
	audioDelay int64
	isSilent   bool
}

func newTestLog(t testing.TB) *testLog {
	log := &testLog{t: t, next: media.Header{
		Timeline: testID.BroadcastID, Position: media.Position{Sequence: 100}, MediaTime: 100 * media.Timescale, TargetDuration: 1, CaptureDate: testStartDate,
	}}
	log.setFormat(avc.BuildPlaceholderFormat(firstLadder))
	return log
}

func (l *testLog) setFormat(format media.Format) {
	l.next.Ladder, l.next.InitSections = format.Ladder(), nil
	l.next.InitID, l.isSilent = l.next.InitID+1, !format.HasAudio()
	l.next.DiscontinuityCount++
	for index := range format.Video {
		section, err := fmp4.BuildInitSection(&format.Video[index], format.AudioConfig)
		require.NoError(l.t, err)
		l.next.InitSections = append(l.next.InitSections, section)
	}
}

// startTimeline continues the broadcast as a new writer does that has lost the log.
func (l *testLog) startTimeline() {
	l.next.Timeline++
	l.next.Index, l.next.Sequence, l.next.MediaTime, l.next.DiscontinuityCount = 0, l.next.Sequence+1000, 50*media.Timescale, l.next.DiscontinuityCount+2
}

func (l *testLog) appendSegments(count int, startsWithKeyframe bool) {
	for range 2 * count {
		record := &media.Record{Header: l.next}
		record.Duration, record.EndsSegment = media.Timescale/2, record.Part == 1
		for _, rung := range record.Ladder {
			isKeyframe := startsWithKeyframe && record.Part == 0
			data := fmt.Appendf(nil, "%s/%v%s", rung.Name, record.Position, strings.Repeat(" ", l.paddingSize))
			fragment := fmp4.Fragment{
				Video: []media.Frame{{DecodeTime: record.MediaTime, Duration: uint32(record.Duration), IsKeyframe: isKeyframe, Data: data}},
				Audio: []media.Frame{{DecodeTime: record.MediaTime - l.audioDelay, Duration: uint32(record.Duration), Data: []byte("sound")}},
			}
			if l.isSilent {
				fragment.Audio = nil
			}
			chunks, size := fragment.AppendSlices(nil)
			record.Payload = append(record.Payload, slices.Concat(chunks...)...)
			record.Parts = append(record.Parts, media.RungPart{Size: size, Checksum: media.Checksum(slices.Concat(chunks...)), IsIndependent: isKeyframe})
		}
		l.addRecord(record)
	}
}

func (l *testLog) appendGap() {
	record := &media.Record{Header: l.next}
	record.Kind, record.Duration, record.EndsSegment = media.KindGap, media.Timescale, true
	l.addRecord(record)
	l.next.DiscontinuityCount++
}

func (l *testLog) appendEnd() {
	record := &media.Record{Header: l.next}
	record.Kind = media.KindEnd
	l.addRecord(record)
}

func (l *testLog) addRecord(record *media.Record) {
	l.records = append(l.records, record)
	l.next.Index++
	l.next.Position, l.next.MediaTime = record.NextPosition(), l.next.MediaTime+record.Duration
	l.next.CaptureDate = l.next.CaptureDate.Add(media.TicksToDuration(record.Duration))
}

// newVariedLog has 3 segments, a gap, 2 segments, and then 3 segments of a new timeline with another ladder. A deal runs from 1.2 s to 4.5 s.
func newVariedLog(t testing.TB) *testLog {
	log := newTestLog(t)
	startDate, updateDate := testStartDate.Add(1200*time.Millisecond), testStartDate.Add(2500*time.Millisecond)
	log.next.Cues = []media.Cue{
		{ID: "a b", Revision: 1, StartDate: startDate, Duration: 20 * time.Second, EndDate: updateDate, EndReason: media.CueUpdated,
			Attributes: []media.CueAttribute{{Name: "TITLE", Value: "<Shirt>"}, {Name: "PRICE", Value: "$19"}}},
		{ID: "a b", Revision: 2, StartDate: updateDate, Duration: 18700 * time.Millisecond, EndDate: testStartDate.Add(4500 * time.Millisecond), EndReason: media.CueSoldOut,
			Attributes: []media.CueAttribute{{Name: "PRICE", Value: "$15"}}},
	}
	log.appendSegments(3, true)
	log.appendGap()
	log.appendSegments(2, true)
	log.setFormat(avc.BuildPlaceholderFormat(secondLadder))
	log.startTimeline()
	log.appendSegments(3, true)
	return log
}

// observedStore counts the reads of media, and fails all reads while isFailing.
type observedStore struct {
	objectstore.Store
	mediaReadCount atomic.Int64
	isFailing      atomic.Bool
	// pendingFailureCount is the number of further reads of any object that fail.
	pendingFailureCount atomic.Int64
}

func (s *observedStore) OpenRange(ctx context.Context, key string, offset, size int64) (io.ReadCloser, error) {
	if s.mediaReadCount.Add(1); s.isFailing.Load() || s.pendingFailureCount.Add(-1) >= 0 {
		return nil, errors.New("secret-bucket is down")
	}
	return s.Store.OpenRange(ctx, key, offset, size)
}

func (s *observedStore) Get(ctx context.Context, key string) ([]byte, objectstore.Version, error) {
	if s.pendingFailureCount.Add(-1) >= 0 {
		return nil, "", errors.New("secret-bucket has an internal error")
	}
	return s.Store.Get(ctx, key)
}

// fixture is an edge that has only a replay worker.
type fixture struct {
	testing.TB
	store   *observedStore
	archive *archive.Archive
	service *Service
	baseURL string
	// refusal is the result of the access check.
	refusal     atomic.Pointer[httpserver.Response]
	isCongested atomic.Bool
}

type fixtureHandler struct {
	frontend.ReplayWorker
	fixture *fixture
}

func (h fixtureHandler) OpenSession(connection httpserver.Connection) httpserver.Session {
	return fixtureSession{h, connection}
}

type fixtureSession struct {
	fixtureHandler
	connection httpserver.Connection
}

func (fixtureSession) IsAdmitted() bool { return false }

func (fixtureSession) Close() {}

func (s fixtureSession) ServeRequest(stream httpserver.Stream, request *httpserver.Request) {
	parsed := frontend.NewReplayRequest(request, frontend.ParseReplayPath(request.Path), testID.ChannelID)
	parsed.CheckAccess, parsed.Client.Connection = s.fixture.refusal.Load, s.connection
	if response := s.ReplayWorker.ServeRequest(stream, parsed); response != nil {
		stream.Respond(response, httpserver.PriorityHigh)
	}
}

func startFixture(t testing.TB, serverKind string, log *testLog) *fixture {
	store, err := objectstore.Open(objectstore.FormatDirectoryURL(t.TempDir()))
	require.NoError(t, err)
	f := &fixture{TB: t, store: &observedStore{Store: store}}
	f.archive = archive.New(f.store)
	f.writeLog(log)
	f.service = NewService(Config{Archive: f.archive, CacheSize: 8 << 20, Logger: slog.New(slog.DiscardHandler)})
	server, err := httpserver.NewServer(serverKind, httpserver.Options{WorkerCount: 1, Socket: httpserver.SocketOptions{UnsentLimit: 16 << 10},
		NewHandler: func(worker httpserver.Worker) httpserver.Handler {
			return fixtureHandler{f.service.NewWorker(worker, func() httpserver.Link {
				return httpserver.Link{PacingBitrate: math.Inf(1), IsCongested: f.isCongested.Load()}
			}), f}
		}})
	require.NoError(t, err)
	t.Cleanup(server.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener, nil) }()
	f.baseURL = fmt.Sprintf("http://%s/replay/shoes/%v/", listener.Addr(), testID.BroadcastID)
	return f
}

// writeLog records the log's new records, one timeline at a time.
func (f *fixture) writeLog(log *testLog) {
	for len(log.records) > 0 {
		count := slices.IndexFunc(log.records, func(record *media.Record) bool { return record.Timeline != log.records[0].Timeline })
		if count < 0 {
			count = len(log.records)
		}
		archivetest.Write(f, f.archive, testID, "shoes", log.records[:count])
		log.records = log.records[count:]
	}
}

type answer struct {
	status int
	header http.Header
	body   string
}

func (f *fixture) sendRequest(method, name, rangeValue string) *http.Response {
	request, err := http.NewRequestWithContext(f.Context(), method, f.baseURL+name, nil)
	require.NoError(f, err)
	if rangeValue != "" {
		request.Header.Set("Range", rangeValue)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(f, err)
	return response
}

func (f *fixture) fetchRange(name, rangeValue string) answer {
	response := f.sendRequest(http.MethodGet, name, rangeValue)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(f, err)
	return answer{response.StatusCode, response.Header, string(body)}
}

func (f *fixture) fetchBody(name string) string {
	f.Helper()
	received := f.fetchRange(name, "")
	require.Equal(f, http.StatusOK, received.status, "%s: %.200s", name, received.body)
	return received.body
}

// route makes a request to a router whose edges are http://a and http://b.
func (f *fixture) route(resource, query, userAgent string) *httpserver.Response {
	request := frontend.ReplayRequest{ChannelID: testID.ChannelID, Resource: resource, Query: query, UserAgent: userAgent}
	return f.service.Route(f.Context(), request, func() []string { return []string{"http://a/", "http://b/"} })
}
