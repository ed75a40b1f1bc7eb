package replay

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/delivery/cdn"
	"vaselka/internal/delivery/edge"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/delivery/token"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
)

var testCDNSecret = strings.Repeat("s", cdn.MinSecretSize)

type constantWatcher fanout.View

func (w constantWatcher) Watch(_ string, onChange func(fanout.View)) func() {
	onChange(fanout.View(w))
	return func() {}
}

// startWholeEdge serves a broadcast and its recording. It returns the edge's address, and every kind of prefix that plays them.
func startWholeEdge(t *testing.T, serverKind string) (address string, prefixes []string) {
	log := newTestLog(t)
	log.paddingSize = 100 << 10
	log.appendSegments(4, true)
	view := fanout.View{Window: slices.Clone(log.records[:7]), ChannelID: testID.ChannelID, ConfirmedAt: time.Now().Add(time.Hour)}
	log.appendEnd()
	keys, err := token.ParseKeys(strings.Repeat("k", token.MinKeySize))
	require.NoError(t, err)
	keys.IsPublic = func(string) (bool, bool) { return true, true }
	secrets, err := cdn.ParseSecrets("cache=" + testCDNSecret)
	require.NoError(t, err)
	server, err := edge.New(edge.Config{
		Server: serverKind, WorkerCount: 1, MaxViewerCount: 1000, Watcher: constantWatcher(view), TokenKeys: keys, CDN: edge.CDNConfig{Secrets: secrets},
		FindChannel: func(string) edge.CatalogEntry {
			return edge.CatalogEntry{Exists: true, IsPublic: true, ID: testID.ChannelID}
		},
		NewReplayWorker: startFixture(t, serverKind, log).service.NewWorker, Site: frontend.Site{CORSOrigins: []string{"https://shop"}},
	})
	require.NoError(t, err)
	t.Cleanup(server.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener, nil) }()
	signed, err := keys.Sign("shoes", time.Now().Add(time.Hour))
	require.NoError(t, err)
	accessKey, err := keys.DeriveCDNAccessKey(signed, "cache", "shoes", testID.ChannelID)
	require.NoError(t, err)
	return listener.Addr().String(), []string{
		"", token.FormatPathPrefix(signed), cdn.Prefix{ChannelID: testID.ChannelID}.String(), cdn.Prefix{ChannelID: testID.ChannelID, AccessKey: accessKey}.String(),
		cdn.Prefix{ChannelID: testID.ChannelID, AccessKey: accessKey, HasSignedQuery: true}.String(),
	}
}

// fetchOverHTTP1 requires that the connection has nothing after the response that the head delimits.
func fetchOverHTTP1(t *testing.T, request *http.Request, version string) answer {
	conn, err := net.Dial("tcp", request.Host)
	require.NoError(t, err)
	defer conn.Close()
	var head strings.Builder
	require.NoError(t, request.Header.Write(&head))
	_, err = fmt.Fprintf(conn, "%s %s %s\r\nHost: a\r\nConnection: close\r\n%s\r\n", request.Method, request.URL.RequestURI(), version, &head)
	require.NoError(t, err)
	reader := bufio.NewReader(conn)
	response, err := http.ReadResponse(reader, request)
	require.NoError(t, err)
	defer response.Body.Close()
	received := readAnswer(t, response)
	excess, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Empty(t, len(excess), "bytes follow the response to %s", request.URL)
	return received
}

func readAnswer(t *testing.T, response *http.Response) answer {
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err, response.Request.URL)
	return answer{response.StatusCode, response.Header, string(body)}
}

func TestEveryResponseHasItsDeclaredLength(t *testing.T) {
	live, recording := fmt.Sprintf("/live/shoes/%v/144p/", testID.BroadcastID), fmt.Sprintf("/replay/shoes/%v/", testID.BroadcastID)
	resources := []string{
		"/live/shoes/index.m3u8", "/live/shoes/144p.m3u8", "/live/shoes/144p.m3u8?_HLS_msn=100&attempt=0", live + "101.1.m4s", live + "101.m4s", live + "103.m4s",
		recording + "index.m3u8", recording + "144p.m3u8", recording + "144p/1.m4s", recording + "144p/init-0.mp4", recording + "recording.json",
		recording + "segments.json?number=0", recording + frontend.ClipName,
	}
	for _, serverKind := range []string{httpserver.KindStandard, httpserver.DefaultKind()} {
		address, prefixes := startWholeEdge(t, serverKind)
		transport := &http.Transport{Protocols: new(http.Protocols), DisableCompression: true}
		transport.Protocols.SetUnencryptedHTTP2(true)
		t.Cleanup(transport.CloseIdleConnections)
		fetchOnce := func(request *http.Request, version string) answer {
			if version != "HTTP/2" {
				return fetchOverHTTP1(t, request, version)
			}
			response, err := transport.RoundTrip(request)
			require.NoError(t, err)
			defer response.Body.Close()
			return readAnswer(t, response)
		}
		for _, resource := range resources {
			for _, form := range []string{"GET", "GET Range bytes=5-", "GET Accept-Encoding gzip", "HEAD"} {
				words := strings.Fields(form)
				if resource == live+"103.m4s" && words[0] == http.MethodGet {
					continue // The segment is in progress, and never ends.
				}
				var expected answer
				for _, prefix := range prefixes {
					for _, version := range []string{"HTTP/1.1", "HTTP/1.0", "HTTP/2"} {
						request, err := http.NewRequest(words[0], "http://"+address+prefix+resource, nil)
						require.NoError(t, err)
						if len(words) > 1 {
							request.Header.Set(words[1], words[2])
						}
						isShared := strings.HasPrefix(prefix, cdn.PathPrefix)
						if isShared {
							request.Header.Set(cdn.SecretHeader, testCDNSecret)
						}
						received := fetchOnce(request, version)
						for deadline := time.Now().Add(time.Minute); received.status == http.StatusServiceUnavailable && time.Now().Before(deadline); {
							received = fetchOnce(request, version) // A busy machine has no capacity for recordings.
						}
						description := fmt.Sprint(serverKind, " ", version, " ", form, " ", prefix+resource)
						if isShared && strings.HasSuffix(resource, frontend.ClipName) {
							require.Equal(t, http.StatusNotFound, received.status, description)
							continue
						}
						if require.Less(t, received.status, http.StatusMultipleChoices, description); expected.status == 0 {
							expected = received
						}
						if received.header.Get("Content-Type") != hls.ContentType && received.header.Get("Content-Encoding") == expected.header.Get("Content-Encoding") {
							require.True(t, expected.body == received.body, "the body differs: %s", description)
						}
					}
				}
			}
		}
	}
}
