package cache

import (
	"context"
	"io"
	"maps"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"vaselka/internal/delivery/cdn"
	"vaselka/internal/transport/wait"
)

// staleRetention is the time for which a model keeps an expired object.
const staleRetention = 10 * time.Second

// object is an immutable response.
type object struct {
	status int
	header http.Header
	body   []byte
	// createdAt is earlier than the object's arrival by its Age. expiry is zero unless the object may be shared.
	createdAt, expiry time.Time
}

func (o *object) isPrivate() bool { return strings.Contains(o.header.Get("Cache-Control"), "private") }

// fetch is a request to the upstream for which other requests wait.
type fetch struct {
	finished chan struct{}
	result   *object
}

// model is a coalescing cache with a behavior.
type model struct {
	behavior
	config    Config
	server    *http.Server
	transport *http.Transport
	ctx       context.Context
	cancel    func()

	requestCount, missCount, delay atomic.Int64
	// silence is locked while the model is silent.
	silence sync.RWMutex

	mutex    sync.Mutex
	objects  map[string]*object
	fetches  map[string]*fetch
	isSilent bool
}

func startModel(config Config) (Cache, error) {
	listener, err := net.Listen("tcp", config.Address)
	if err != nil {
		return nil, err
	}
	m := &model{
		behavior: behaviors[config.Kind], config: config, objects: map[string]*object{}, fetches: map[string]*fetch{},
		transport: &http.Transport{DisableCompression: true, MaxIdleConnsPerHost: 1024},
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.server = &http.Server{Handler: m, Protocols: new(http.Protocols)}
	m.server.Protocols.SetHTTP1(true)
	m.server.Protocols.SetUnencryptedHTTP2(true)
	go func() { _ = m.server.Serve(listener) }() // It ends with Close.
	go func() {
		for wait.Sleep(m.ctx, time.Second) {
			m.mutex.Lock()
			maps.DeleteFunc(m.objects, func(_ string, stored *object) bool { return time.Since(stored.expiry) > staleRetention })
			m.mutex.Unlock()
		}
	}()
	return m, nil
}

func (m *model) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	m.requestCount.Add(1)
	target, isAllowed := request.RequestURI, true
	if m.config.Verifier != nil {
		target, isAllowed = m.config.Verifier("http://"+request.Host, target, time.Now())
	}
	found := &object{status: http.StatusForbidden}
	if isAllowed && strings.HasPrefix(target, cdn.PathPrefix) {
		found = m.findObject(target, strings.Contains(request.Header.Get("Accept-Encoding"), "gzip"))
	}
	if delay := time.Duration(m.delay.Load()); delay > 0 {
		wait.Sleep(request.Context(), delay)
	}
	m.silence.RLock()
	m.silence.RUnlock() //nolint:staticcheck // It only waits.
	maps.Copy(writer.Header(), found.header)
	if !found.expiry.IsZero() {
		writer.Header().Set("Age", strconv.Itoa(int(time.Since(found.createdAt).Seconds())))
	}
	writer.WriteHeader(found.status)
	_, _ = writer.Write(found.body) // The client may have left.
}

func (m *model) findObject(target string, acceptsGzip bool) *object {
	key := strconv.FormatBool(acceptsGzip) + target
	for {
		m.mutex.Lock()
		stored, running := m.objects[key], m.fetches[key]
		if stored != nil && time.Now().Before(stored.expiry) {
			m.mutex.Unlock()
			return stored
		}
		isLeader := running == nil
		if isLeader {
			running = &fetch{finished: make(chan struct{})}
			m.fetches[key] = running
		}
		m.mutex.Unlock()
		if isLeader {
			running.result = m.fetchObject(key, target, acceptsGzip, stored)
			m.mutex.Lock()
			delete(m.fetches, key)
			m.mutex.Unlock()
			close(running.finished)
		}
		switch <-running.finished; {
		case isLeader || !running.result.expiry.IsZero():
			return running.result
		case !m.queuesWaiters || running.result.isPrivate():
			return m.fetchObject(key, target, acceptsGzip, stored)
		}
	}
}

// fetchObject asks the upstream, and stores the response if it may. expired may be nil.
func (m *model) fetchObject(key, target string, acceptsGzip bool, expired *object) *object {
	header := http.Header{}
	header.Set(cdn.SecretHeader, m.config.Secret)
	if acceptsGzip {
		header.Set("Accept-Encoding", "gzip")
	}
	if expired != nil && m.revalidates && expired.header.Get("ETag") != "" {
		header.Set("If-None-Match", expired.header.Get("ETag"))
	}
	fetched, err := m.requestUpstream(target, header)
	switch {
	case expired != nil && m.servesStaleOnError && (err != nil || fetched.status >= http.StatusInternalServerError):
		return expired
	case err != nil:
		fetched = &object{status: http.StatusBadGateway, createdAt: time.Now()}
	case fetched.status == http.StatusNotModified && expired != nil:
		fetched.status, fetched.header, fetched.body = expired.status, expired.header, expired.body
	}
	if lifetime := m.selectLifetime(fetched); lifetime > 0 {
		fetched.expiry = fetched.createdAt.Add(lifetime)
		m.mutex.Lock()
		m.objects[key] = fetched
		m.mutex.Unlock()
	}
	return fetched
}

func (m *model) requestUpstream(target string, header http.Header) (*object, error) {
	upstream := m.config.Upstreams[int(m.missCount.Add(1))%len(m.config.Upstreams)]
	request, err := http.NewRequestWithContext(m.ctx, http.MethodGet, "http://"+upstream+target, nil)
	if err != nil {
		return nil, err
	}
	request.Header = header
	response, err := m.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	age, _ := strconv.Atoi(response.Header.Get("Age")) // An edge sends none.
	return &object{status: response.StatusCode, header: response.Header, body: body, createdAt: time.Now().Add(-time.Duration(age) * time.Second)}, err
}

func (m *model) ReadCounts() (Counts, error) {
	return Counts{m.requestCount.Load(), m.missCount.Load()}, nil
}

func (m *model) SetSilent(isSilent bool) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case isSilent && !m.isSilent:
		m.silence.Lock()
	case m.isSilent && !isSilent:
		m.silence.Unlock()
	}
	m.isSilent = isSilent
	return nil
}

func (m *model) SetDelay(delay time.Duration) error {
	m.delay.Store(int64(delay))
	return nil
}

func (m *model) Close() {
	m.cancel()
	_ = m.SetSilent(false)
	_ = m.server.Close() // Its listener has nothing to flush.
	m.transport.CloseIdleConnections()
}
