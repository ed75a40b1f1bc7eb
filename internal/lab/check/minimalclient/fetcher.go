package minimalclient

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/load/encoder"
)

const maxBodySize = 16 << 20

// lastViewerID keeps this package's IDs apart from those of a load generator that writes to the same file.
var lastViewerID = func() *atomic.Uint64 {
	id := new(atomic.Uint64)
	id.Store(1 << 52)
	return id
}()

// fetcher makes and records the requests of one viewer.
type fetcher struct {
	isTranscoded bool
	viewerID     uint64
	// Playlists have connections of their own, on which the kernel's times belong to one request.
	playlistTransport, mediaTransport *http.Transport
	recorder                          *history.Recorder
}

func newFetcher(recorder *history.Recorder, usesHTTP2, isTransient bool) *fetcher {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP1(!usesHTTP2)
	transport.Protocols.SetUnencryptedHTTP2(usesHTTP2)
	f := &fetcher{viewerID: lastViewerID.Add(1), playlistTransport: transport, mediaTransport: transport.Clone(), recorder: recorder}
	recorder.Record(history.Event{Viewer: &history.Viewer{ID: f.viewerID, Client: history.ClientMinimal, IsTransient: isTransient}})
	return f
}

func (f *fetcher) closeConnections() {
	f.playlistTransport.CloseIdleConnections()
	f.mediaTransport.CloseIdleConnections()
}

func isPlaylist(target *url.URL) bool { return strings.HasSuffix(target.Path, ".m3u8") }

// fetch makes one request and records it, unless it could not be sent.
func (f *fetcher) fetch(ctx context.Context, target *url.URL, timeout time.Duration) *history.Response {
	response := f.sendRequest(ctx, target, timeout)
	if response.SendTime != 0 {
		f.recorder.Record(history.Event{Response: response})
	}
	return response
}

func (f *fetcher) sendRequest(ctx context.Context, target *url.URL, timeout time.Duration) *history.Response {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var sendTime atomic.Int64
	var requestEndOffset atomic.Uint64
	var conn net.Conn
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) { conn = info.Conn },
		// Fields are encoded before the request is written. With HTTP/2, WroteHeaders follows the write, perhaps after a stall.
		WroteHeaderField: func(string, []string) { sendTime.Store(int64(history.Now())) },
		WroteHeaders: func() {
			_, sentSize := measureWireTime(conn)
			requestEndOffset.Store(sentSize)
		},
	})
	request := (&http.Request{Method: http.MethodGet, URL: target, Header: http.Header{}}).WithContext(ctx)
	status, header, body, err := f.readResponse(request)
	response := &history.Response{
		Viewer: f.viewerID, Server: target.Host, Path: target.RequestURI(),
		SendTime: history.Time(sendTime.Load()), EndTime: history.Now(),
	}
	if conn != nil {
		response.Connection = conn.LocalAddr().(*net.TCPAddr).Port
	}
	if err != nil {
		response.IsAborted = ctx.Err() == nil && !errors.Is(err, net.ErrClosed)
		// An HTTP/2 connection outlives its request. After a partition, TCP's backoff would delay the next request on
		// it by seconds, and the history would blame the server.
		if conn != nil {
			_ = conn.Close()
		}
		return response
	}
	if response.Status = status; isPlaylist(target) {
		// An HTTP/2 frame after the request, such as the acknowledgement of a stalled server's settings, restarts the kernel's timer.
		if wireTime, sentSize := measureWireTime(conn); f.playlistTransport.Protocols.HTTP1() || sentSize == requestEndOffset.Load() {
			response.WireTime = wireTime
		}
	}
	switch directory, name := path.Split(target.Path); {
	case status != http.StatusOK:
		response.Text = string(body)
		response.RetryAfter, response.CacheControl = header.Get("Retry-After"), header.Get("Cache-Control")
	case isPlaylist(target):
		response.Text = string(body)
	case f.isTranscoded:
	case strings.HasSuffix(name, ".mp4"):
		response.Media = encoder.DescribeInitSection(body, path.Base(directory))
	default:
		response.Media = encoder.DescribeMedia(body)
	}
	return response
}

func (f *fetcher) readResponse(request *http.Request) (status int, header http.Header, body []byte, err error) {
	transport := f.mediaTransport
	if isPlaylist(request.URL) {
		transport = f.playlistTransport
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0, nil, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(io.LimitReader(response.Body, maxBodySize))
	return response.StatusCode, response.Header, body, err
}
