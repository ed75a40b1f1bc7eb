package edge

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/status"
	"vaselka/internal/delivery/cmcd"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/delivery/token"
	"vaselka/internal/transport/httpserver"
)

func (f *fixture) report() status.Report {
	var report status.Report
	f.edge.FillReport(&report)
	return report
}

func TestAdmissionRefusesOnlyNewConnections(t *testing.T) {
	runFixture(t, Config{MaxViewerCount: 1}, func(f *fixture) {
		first, second := f.session, f.openSession()
		f.requireBody(f.get(mediaPath+"107.1.m4s"), http.StatusOK, formatParts("107.1"))
		f.session = second
		f.requireResponse(f.get(mediaPath+"107.1.m4s"), refusedResponse)
		second.Close()
		f.session = first
		f.requireBody(f.get(mediaPath+"107.1.m4s"), http.StatusOK, formatParts("107.1"))
		first.Close()
		f.session = f.openSession()
		f.requireBody(f.get(mediaPath+"107.1.m4s"), http.StatusOK, formatParts("107.1"))
	})
}

func TestViewerCountFollowsPlaylistRequests(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.get(playlistPath)
		f.get(playlistPath)
		require.Equal(t, 1, f.report().Channels["shoes"].ViewerCount)
		f.get("/live/hats/480p.m3u8")
		require.Equal(t, map[string]status.Channel{"shoes": {}, "hats": {ViewerCount: 1}}, f.report().Channels)
		f.session.Close()
		require.Zero(t, f.report().Channels["hats"].ViewerCount)
		require.Zero(t, f.report().ViewerCount)

		f.advance(idleChannelTimeout + time.Second)
		require.Empty(t, f.watcher.callbacks)
	})
}

func TestUnknownChannelsAreBoundedAndBlockNoRealOne(t *testing.T) {
	runFixture(t, Config{IsBroadcasting: func(channel string) bool { return channel == "hats" }}, func(f *fixture) {
		f.update(func(view *fanout.View) { view.IsAbsent, view.Window = true, nil })
		require.Contains(t, f.get("/live/No%20Such/index.m3u8").body(), `channel name "No%20Such"`)
		for index := range maxUnknownChannelCount {
			f.requireHeld(f.get(fmt.Sprintf("/live/unknown-%d/index.m3u8", index)))
		}
		f.requireResponse(f.get("/live/another/index.m3u8"), overloadedResponse)
		require.Len(t, f.watcher.callbacks, maxUnknownChannelCount)
		f.requireHeld(f.get("/live/hats/index.m3u8"))
		f.advanceConfirmed(absentChannelTimeout + 2*reportInterval)
		require.Empty(t, f.watcher.callbacks)
		f.requireHeld(f.get("/live/another/index.m3u8"))
	})
}

func TestOneConnectionCannotTakeAllMemory(t *testing.T) {
	runFixture(t, Config{MaxChannelCount: 20}, func(f *fixture) {
		openChannels := func(prefix string) {
			f.session = f.openSession()
			for index := range 15 {
				f.get(fmt.Sprintf("/live/%s-%d/index.m3u8", prefix, index))
			}
		}
		for index, expected := range []int{10, 10 + maxChannelsPerConnection, 20} {
			require.False(t, f.report().IsMemoryFull)
			openChannels(fmt.Sprint("shop", index))
			require.Len(t, f.watcher.callbacks, expected)
		}
		require.True(t, f.report().IsMemoryFull)
	})
}

func TestFrequentErrorsAreDelayed(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		var stream *fakeStream
		for range 100 {
			stream = f.get("/other")
		}
		f.requireHeld(stream)
		f.requireBody(f.get(mediaPath+"107.1.m4s"), http.StatusOK, formatParts("107.1"))
		f.advance(300 * time.Millisecond)
		f.requireResponse(stream, frontend.UnknownPathResponse)
	})
}

func TestTokensGuardEveryResourceAndShareResponses(t *testing.T) {
	keys, err := token.ParseKeys(strings.Repeat("k", token.MinKeySize))
	require.NoError(t, err)
	runFixture(t, Config{TokenKeys: keys}, func(f *fixture) {
		sign := func(lifetime time.Duration) string {
			signed, err := keys.Sign("shoes", time.Now().Add(lifetime))
			require.NoError(t, err)
			return token.FormatPathPrefix(signed)
		}
		requireForbidden := func(target, expectedMessage string) {
			stream := f.get(target)
			require.Equal(t, http.StatusForbidden, stream.response().Status())
			require.Contains(t, stream.body(), expectedMessage)
		}
		long, short, blockingPath := sign(time.Hour), sign(2*time.Second), playlistPath+"?_HLS_msn=100"
		requireForbidden(mediaPath+"107.1.m4s", "missing")
		first, second := f.get(long+blockingPath), f.get(short+blockingPath)
		f.requirePlaylist(first, "107.1")
		require.Same(t, first.response(), second.response())
		requireForbidden(short+"/live/hats/index.m3u8", `not "hats"`)
		f.advance(2 * time.Second)
		requireForbidden(short+blockingPath, "expired")
	})
}

func TestConnectionsOfOnePlaybackSessionCountAsOneViewer(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		var sessions []httpserver.Session
		for _, report := range []string{`sid="a"`, `sid="a"`, `sid="b"`, "bl=100", ""} {
			f.session = f.openSession()
			f.get(playlistPath, func(request *httpserver.Request) { request.CMCD = report })
			sessions = append(sessions, f.session)
		}
		for index, expected := range []int{4, 4, 3, 2, 1} {
			require.Equal(t, expected, f.report().Channels["shoes"].ViewerCount)
			sessions[index].Close()
		}
		require.Zero(t, f.report().Channels["shoes"].ViewerCount)
	})
}

func TestCMCDBecomesMetrics(t *testing.T) {
	registry := prometheus.NewRegistry()
	runFixture(t, Config{Registerer: registry}, func(f *fixture) {
		f.get(mediaPath + "107.1.m4s?CMCD=" + url.QueryEscape(`bl=1200,br=1400,cid="a,bs,\"b",mtp=oops`))
		f.get(mediaPath+"107.1.m4s", func(request *httpserver.Request) { request.CMCD = "bl=0,bs,su" })
		expected := status.Audience{PlayerReportCount: 2}
		expected.AddStall(make([]byte, 16))
		require.Equal(t, status.Channel{Audience: expected}, f.report().Channels["shoes"])
		require.InDelta(t, 1, testutil.ToFloat64(f.edge.metrics.playerStartups), 0)
		f.advance(reportInterval)
		require.InDelta(t, 2, testutil.ToFloat64(f.edge.metrics.requests.WithLabelValues("part", "served")), 0)
	})
	require.Equal(t, cmcd.Report{HasMeasurements: true, BufferMilliseconds: 1200, BitrateKbps: 1400, ThroughputKbps: cmcd.NotReported},
		cmcd.Parse(`bl=1200, br=1400,cid="a,bs,\"b",mtp=-5,bs=?0`, ""))
}

func TestAcceptsGzip(t *testing.T) {
	for value, expected := range map[string]bool{
		"": false, "identity": false, "x-gzipped": false, "gzip;q=0": false, "gzip; q=0.000": false,
		"gzip": true, "br, GZIP": true, "deflate, gzip;q=0.5": true,
	} {
		require.Equal(t, expected, (&httpserver.Request{AcceptEncoding: value}).AcceptsEncoding("gzip"), value)
	}
}

// FuzzRequest checks that any request ends, whatever its path, query and header fields.
func FuzzRequest(f *testing.F) {
	f.Add(playlistPath+"?_HLS_msn=107&_HLS_part=2&CMCD=bl%3D1", "gzip;q=1")
	f.Add(mediaPath+"103.m4s", "bytes=-5")
	f.Add("/t/a.b.c"+mediaPath+"init-0000000000000001.mp4", `br=1,sid="a\"`)
	f.Fuzz(func(t *testing.T, target, value string) {
		runFixture(t, Config{}, func(f *fixture) {
			stream := f.get(target, func(request *httpserver.Request) {
				request.AcceptEncoding, request.Range, request.CMCD = value, value, value
			})
			f.confirm()
			f.advance(mediaHold)
			require.True(f, stream.isEnded)
			require.True(f, stream.isAborted || stream.response() != nil)
		})
	})
}

func TestIdleTimeoutIsShortOnlyOnRequest(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.get(playlistPath+"?_HLS_msn=100&_HLS_skip=ALL", func(request *httpserver.Request) { request.UserAgent = "Mozilla/5.0" })
		require.False(f, f.session.hasShortIdleTimeout)
		f.get(playlistPath + "?_HLS_msn=100&short-idle=1")
		require.True(f, f.session.hasShortIdleTimeout)
	})
}
