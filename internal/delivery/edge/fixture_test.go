package edge

import (
	"bytes"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/delivery/edge/admission"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/media/mediatest"
	"vaselka/internal/transport/httpserver"
)

const (
	reportInterval = admission.UpdateInterval
	testTimeline   = media.TimelineID(0xa1)
	// mediaPath precedes the file name of the 480p media in testTimeline.
	mediaPath = "/live/shoes/00000000000000a1/480p/"
)

// fakeWatcher gives every subscriber the same view.
type fakeWatcher struct {
	mutex     sync.Mutex
	view      fanout.View
	callbacks map[string]func(fanout.View)
}

func (w *fakeWatcher) Watch(channel string, onChange func(fanout.View)) func() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.callbacks[channel] = onChange
	onChange(w.view)
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		delete(w.callbacks, channel)
	}
}

func (w *fakeWatcher) update(change func(view *fanout.View)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	change(&w.view)
	for _, callback := range w.callbacks {
		callback(w.view)
	}
}

// fakeStream records what the edge sends. Like a real stream, it resolves a source only when it is read.
type fakeStream struct {
	source                                      httpserver.ResponseSource
	chunks                                      [][]byte
	isEnded, isAborted, isCanceled, lacksWindow bool
	isBounded                                   bool
	priority                                    httpserver.Priority
	guard                                       httpserver.Guard
}

func (s *fakeStream) SetGuard(guard httpserver.Guard) { s.guard = guard }

func (s *fakeStream) Respond(source httpserver.ResponseSource, priority httpserver.Priority) {
	s.source, s.priority, s.isEnded = source, priority, true
}
func (s *fakeStream) MarkBounded()                        { s.isBounded = true }
func (s *fakeStream) Begin(response *httpserver.Response) { s.source = response }
func (s *fakeStream) Append(chunk []byte, _ *httpserver.SharedBuffer) {
	s.chunks = append(s.chunks, chunk)
}
func (s *fakeStream) End()             { s.isEnded = true }
func (s *fakeStream) Abort()           { s.isEnded, s.isAborted = true, true }
func (*fakeStream) GetUnsentSize() int { return 0 }

func (s *fakeStream) HasWindow(int) bool { return !s.lacksWindow }
func (s *fakeStream) Prefetch()          {}
func (s *fakeStream) IsCanceled() bool   { return s.isCanceled }

// response returns nil while the request is held.
func (s *fakeStream) response() *httpserver.Response {
	if s.source == nil {
		return nil
	}
	return s.source.Response()
}

func (s *fakeStream) body() string {
	return string(bytes.Join(append(slices.Clone(s.response().Body()), s.chunks...), nil))
}

// fixture is one shard in virtual time. Its channel starts with parts 100.0 to 107.1, just confirmed.
type fixture struct {
	usage httpserver.Usage
	*testing.T
	edge    *Edge
	shard   *shard
	session *fakeConnection
	watcher *fakeWatcher
	log     *mediatest.Log
	tasks   []func()
	budget  time.Duration
}

func runFixture(t *testing.T, config Config, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, log: mediatest.NewLog(testTimeline, 100)}
		f.watcher = &fakeWatcher{callbacks: map[string]func(fanout.View){}}
		config.Watcher = f.watcher
		f.edge = newEdge(config, 1)
		f.shard = newShard(f.edge, f)
		f.session = f.openSession()
		f.publishParts(37)
		f.confirm()
		defer f.edge.channels.close()
		test(f)
	})
}

func (f *fixture) Post(task func()) bool {
	f.tasks = append(f.tasks, task)
	return true
}

func (f *fixture) Usage() httpserver.Usage { return f.usage }

func (f *fixture) SetBudget(budget time.Duration) { f.budget = budget }

func (f *fixture) SetLink(httpserver.Link) {}

// fakeConnection has the output that a test gives it.
type fakeConnection struct {
	httpserver.Session
	output              httpserver.Output
	hasShortIdleTimeout bool
}

func (c *fakeConnection) ShortenIdleTimeout() { c.hasShortIdleTimeout = true }

func (*fakeConnection) ReadPeerAddress() netip.Addr { return netip.Addr{} }

func (c *fakeConnection) Output() httpserver.Output { return c.output }

func (c *fakeConnection) ReadSocketState() httpserver.SocketState { return httpserver.SocketState{} }

func (f *fixture) openSession() *fakeConnection {
	connection := new(fakeConnection)
	connection.Session = f.shard.OpenSession(connection)
	return connection
}

func (f *fixture) update(change func(view *fanout.View)) {
	f.watcher.update(change)
	f.runTasks()
}

// runTasks first lets the subscriptions' goroutines finish their work.
func (f *fixture) runTasks() {
	synctest.Wait()
	for _, task := range f.tasks {
		task()
	}
	f.tasks = f.tasks[:0]
}

func (f *fixture) setWindow(records ...[]*media.Record) {
	f.update(func(view *fanout.View) { view.Window = slices.Concat(records...) })
}

func (f *fixture) publishParts(count int) {
	f.log.AppendParts(count)
	f.setWindow(f.log.Records)
}

// confirm completes a barrier that starts after all requests so far.
func (f *fixture) confirm() {
	time.Sleep(time.Microsecond)
	f.update(func(view *fanout.View) { view.ConfirmedAt = time.Now() })
}

// advance passes time without barriers.
func (f *fixture) advance(duration time.Duration) {
	for range duration / httpserver.TickInterval {
		time.Sleep(httpserver.TickInterval)
		f.shard.Tick(time.Now())
		f.runTasks()
	}
}

func (f *fixture) advanceConfirmed(duration time.Duration) {
	for range duration / (100 * time.Millisecond) {
		f.confirm()
		f.advance(100 * time.Millisecond)
	}
}

func (f *fixture) get(target string, changes ...func(*httpserver.Request)) *fakeStream {
	request := httpserver.Request{Method: http.MethodGet, IsHTTP2: true, EarliestArrival: time.Now(), LatestArrival: time.Now()}
	request.Path, request.Query, _ = strings.Cut(target, "?")
	for _, change := range changes {
		change(&request)
	}
	stream := &fakeStream{}
	f.session.ServeRequest(stream, &request)
	f.runTasks()
	return stream
}

func (f *fixture) requireHeld(stream *fakeStream) {
	f.Helper()
	require.False(f, stream.isEnded)
	require.Nil(f, stream.source)
}

func (f *fixture) requireResponse(stream *fakeStream, expected *httpserver.Response) {
	f.Helper()
	require.True(f, stream.isEnded)
	require.Same(f, expected, stream.response(), stream.body())
}

func (f *fixture) requireBody(stream *fakeStream, expectedStatus int, expectedBody string) {
	f.Helper()
	require.True(f, stream.isEnded)
	require.Equal(f, expectedBody, stream.body())
	require.Equal(f, expectedStatus, stream.response().Status())
}

func (f *fixture) requirePlaylist(stream *fakeStream, expectedLastPart string) *hls.MediaPlaylist {
	f.Helper()
	require.True(f, stream.isEnded)
	require.Equal(f, http.StatusOK, stream.response().Status(), stream.body())
	playlist, err := hls.ParseMediaPlaylist([]byte(stream.body()))
	require.NoError(f, err)
	lastPart, _ := playlist.FindLastPart()
	require.Equal(f, expectedLastPart, lastPart.String())
	return playlist
}

// formatParts returns the bytes of the 480p parts at the given positions.
func formatParts(positions ...string) (text string) {
	for _, position := range positions {
		text += testTimeline.String() + "/480p/" + position
	}
	return text
}
