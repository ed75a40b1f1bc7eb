package router

import (
	"io"
	"net"
	"net/http"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/transport/httpserver"
)

func TestWatchPageNamesThePrimaryOfItsPlaylist(t *testing.T) {
	fleet := newTestFleet(6)
	for _, edge := range fleet.edges {
		fleet.viewers[edge.Name]["deals"] = fleet.capacity / 2
	}
	fleet.publishReports()
	config := fleet.buildConfig()
	config.WatchPathPrefix = "/watch/"
	config.Endpoints = httpserver.Endpoints{"/watch/": func(_ *httpserver.Request, respond func(*httpserver.Response)) {
		respond(httpserver.NewResponse(http.StatusOK, nil, []byte("page")))
	}}
	router, err := New(config)
	require.NoError(t, err)
	t.Cleanup(router.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = router.Serve(listener, nil) }() // A failure makes the requests fail.
	fetchPath := func(path string) (link, body string) {
		response, err := http.Get("http://" + listener.Addr().String() + path)
		require.NoError(t, err)
		defer response.Body.Close()
		data, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.Header.Get("Link"), string(data)
	}
	links := map[string]bool{}
	for range 50 {
		link, page := fetchPath("/watch/deals")
		_, playlist := fetchPath("/live/deals/index.m3u8")
		assert.Equal(t, "page", page)
		assert.Equal(t, "<"+regexp.MustCompile(`http://[^/]+`).FindString(playlist)+">; rel=preconnect; crossorigin", link)
		links[link] = true
	}
	assert.Greater(t, len(links), 1, "viewers are still spread over edges")
	link, page := fetchPath("/watch/mistyped")
	assert.Equal(t, []string{"", "page"}, []string{link, page})
}
