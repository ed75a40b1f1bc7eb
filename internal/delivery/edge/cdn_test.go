package edge

import (
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/status"
	"vaselka/internal/delivery/cdn"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/delivery/token"
	"vaselka/internal/transport/httpserver"
)

const (
	testChannelID  = 7
	sharedPrefix   = "/cdn/7"
	sharedPlaylist = sharedPrefix + "/live/shoes/480p.m3u8"
)

var (
	firstSecret  = strings.Repeat("a", cdn.MinSecretSize)
	secondSecret = strings.Repeat("b", cdn.MinSecretSize)
)

func sendSecret(secret string) func(*httpserver.Request) {
	return func(request *httpserver.Request) { request.CDNSecret = secret }
}

func sendVerifierSecret(secret string) func(*httpserver.Request) {
	return func(request *httpserver.Request) { request.VerifierSecret = secret }
}

func runShieldFixture(t *testing.T, config Config, test func(f *fixture)) {
	var err error
	config.CDN.Secrets, err = cdn.ParseSecrets("first=" + firstSecret + "\nsecond=" + secondSecret)
	require.NoError(t, err)
	runFixture(t, config, func(f *fixture) {
		f.update(func(view *fanout.View) { view.ChannelID = testChannelID })
		test(f)
	})
}

func (f *fixture) getThroughCDN(target string, changes ...func(*httpserver.Request)) *fakeStream {
	return f.get(target, append(changes, sendSecret(firstSecret))...)
}

func (s *fakeStream) getField(name string) string {
	var values []string
	for _, field := range s.response().Fields() {
		if field.Name == name {
			values = append(values, field.Value)
		}
	}
	return strings.Join(values, ", ")
}

func (f *fixture) reportChannel() status.Channel {
	var report status.Report
	f.edge.FillReport(&report)
	return report.Channels["shoes"]
}

func TestCacheMayShareOnlyWhatKeepsThePromises(t *testing.T) {
	private := frontend.PrivateField.Value
	for _, expected := range []struct {
		target       string
		status       int
		cacheControl string
	}{
		{sharedPlaylist, http.StatusOK, private},
		{sharedPlaylist + "?_HLS_msn=107&_HLS_part=1", http.StatusOK, shortLifetime},
		{sharedPlaylist + "?_HLS_msn=107&_HLS_part=1&report=0.0.0.x", http.StatusOK, private},
		{sharedPlaylist + "?_HLS_msn=107&_HLS_part=2", http.StatusServiceUnavailable, private},
		{sharedPlaylist + "?_HLS_msn=107&_HLS_part=2&attempt=0", http.StatusNotFound, shortLifetime},
		{sharedPlaylist + "?_HLS_msn=999", http.StatusBadRequest, noLifetime},
		{sharedPrefix + "/live/shoes/index.m3u8", http.StatusOK, private},
		{sharedPrefix + "/live/shoes/index.m3u8?attempt=107", http.StatusOK, shortLifetime},
		{sharedPrefix + mediaPath + "107.1.m4s", http.StatusOK, mediaLifetime},
		{sharedPrefix + mediaPath + "106.7.m4s", http.StatusNotFound, shortLifetime},
		{sharedPrefix + "/metrics", http.StatusNotFound, private},
		{sharedPrefix + "/t/token/live/shoes/480p.m3u8", http.StatusNotFound, private},
		{sharedPrefix + mediaPath + "..%2F480p/107.1.m4s", http.StatusNotFound, private},
		{"/cdn/07/live/shoes/480p.m3u8", http.StatusNotFound, private},
	} {
		runShieldFixture(t, Config{}, func(f *fixture) {
			f.get(playlistPath) // The subscription exists when the request arrives.
			stream := f.getThroughCDN(expected.target)
			f.advanceConfirmed(500 * time.Millisecond)
			require.Equal(f, expected.status, stream.response().Status(), expected.target)
			require.Equal(f, expected.cacheControl, stream.getField("Cache-Control"), expected.target)
		})
	}
}

func TestCacheGetsOnlyWholeSegmentsWithAValidator(t *testing.T) {
	runShieldFixture(t, Config{}, func(f *fixture) {
		stream := f.getThroughCDN(sharedPrefix + mediaPath + "107.m4s")
		f.requireHeld(stream)
		f.publishParts(3)
		f.requireBody(stream, http.StatusOK, formatParts("107.0", "107.1", "107.2", "107.3", "107.4"))
		tag := stream.getField("ETag")
		f.requireBody(f.getThroughCDN(sharedPrefix+mediaPath+"107.m4s", func(request *httpserver.Request) { request.IfNoneMatch = tag }), http.StatusNotModified, "")
	})
}

func TestLongHoldOutlastsALatePart(t *testing.T) {
	runShieldFixture(t, Config{}, func(f *fixture) {
		const target = "/long-hold/live/shoes/480p.m3u8?_HLS_msn=107&_HLS_part=2"
		direct, shared := f.get(target), f.getThroughCDN(sharedPrefix+target)
		f.advanceConfirmed(longHold - 100*time.Millisecond)
		f.requireHeld(direct)
		f.requireHeld(shared)
		require.False(f, direct.isBounded)
		f.advanceConfirmed(200 * time.Millisecond)
		f.requireResponse(direct, notReadyResponse)
	})
}

func TestSecretIsRequiredOfCachesAndByShields(t *testing.T) {
	for _, isShield := range []bool{false, true} {
		runShieldFixture(t, Config{CDN: CDNConfig{IsShield: isShield}}, func(f *fixture) {
			const part = mediaPath + "107.1.m4s"
			getStatus := func(target, secret string) int { return f.get(target, sendSecret(secret)).response().Status() }
			require.Equal(f, http.StatusOK, getStatus(sharedPrefix+part, secondSecret))
			require.Equal(f, http.StatusForbidden, getStatus(sharedPrefix+part, ""), "an earlier request's secret must not count")
			require.Equal(f, http.StatusForbidden, getStatus(sharedPrefix+part, firstSecret+"a"))
			require.Equal(f, isShield, getStatus(part, "") == http.StatusForbidden)
			require.Equal(f, isShield, f.getThroughCDN(part, sendVerifierSecret(firstSecret)).response().Status() == http.StatusNotFound)
		})
	}
}

func TestFullEdgeServesEveryConnectionOfACache(t *testing.T) {
	runShieldFixture(t, Config{MaxViewerCount: 1}, func(f *fixture) {
		const part = mediaPath + "107.1.m4s"
		require.Equal(f, http.StatusOK, f.get(part).response().Status())
		for _, target := range []string{sharedPrefix + part, part, sharedPrefix + part} {
			f.session = f.openSession()
			require.Equal(f, http.StatusOK, f.getThroughCDN(target, sendVerifierSecret(firstSecret)).response().Status())
		}
		require.Equal(f, 1, f.edge.admission.ViewerCount())
		f.session = f.openSession()
		f.requireResponse(f.get(part), refusedResponse)
	})
}

func TestOverloadedShieldKeepsItsChannelsAndLowersTheirBitrate(t *testing.T) {
	runShieldFixture(t, Config{MaxEgressMbps: 100}, func(f *fixture) {
		const playlist = sharedPlaylist + "?_HLS_msn=0&_HLS_part=0"
		otherPlaylist := strings.Replace(playlist, "shoes", "hats", 1)
		sendFor := func(duration time.Duration, bitrate int64) {
			for range duration / (100 * time.Millisecond) {
				require.Equal(f, http.StatusOK, f.getThroughCDN(playlist).response().Status())
				f.session.output.Size += bitrate / 80
				f.advanceConfirmed(100 * time.Millisecond)
			}
		}
		emptyCapacity := f.edge.calculateReportedCapacity()
		sendFor(5*time.Second, 50e6)
		require.Empty(f, f.getThroughCDN(playlist).getField("CMSD-Dynamic"))
		require.Less(f, f.edge.calculateReportedCapacity(), emptyCapacity/2, "the cache's bytes leave less room for direct viewers")

		sendFor(5*time.Second, 95e6)
		require.Regexp(f, `;mb=\d{3}$`, f.getThroughCDN(playlist).getField("CMSD-Dynamic"))
		require.Equal(f, frontend.ReasonOverloaded, f.getThroughCDN(otherPlaylist).getField(frontend.ReasonHeader))

		sendFor(time.Minute, 10e6)
		require.Empty(f, f.getThroughCDN(playlist).getField("CMSD-Dynamic"))
		require.Equal(f, http.StatusOK, f.getThroughCDN(otherPlaylist).response().Status())
	})
}

func TestSharedURLNeverServesAnotherChannelOfItsName(t *testing.T) {
	var entry CatalogEntry
	runShieldFixture(t, Config{FindChannel: func(string) CatalogEntry { return entry }}, func(f *fixture) {
		stream := f.getThroughCDN("/cdn/8/live/shoes/480p.m3u8?_HLS_msn=0")
		require.Equal(f, http.StatusServiceUnavailable, stream.response().Status(), "only the window names the channel")
		entry = CatalogEntry{Exists: true, ID: testChannelID}
		require.Equal(f, http.StatusGone, f.getThroughCDN("/cdn/8"+mediaPath+"107.1.m4s").response().Status())
	})
}

func TestPrivateChannelNeedsTheAccessKeyOfTheCDN(t *testing.T) {
	keys, err := token.ParseKeys(strings.Repeat("k", token.MinKeySize))
	require.NoError(t, err)
	findChannel := func(string) CatalogEntry { return CatalogEntry{Exists: true, ID: testChannelID, RequiresToken: true} }
	runShieldFixture(t, Config{TokenKeys: keys, FindChannel: findChannel}, func(f *fixture) {
		getStatus := func(accessKey, secret string) int {
			prefix := cdn.Prefix{ChannelID: testChannelID, AccessKey: accessKey}
			return f.get(prefix.String()+mediaPath+"107.1.m4s", sendSecret(secret)).response().Status()
		}
		deriveAccessKey := func(channel string) string {
			tokenText, err := keys.Sign(channel, time.Now().Add(time.Hour))
			require.NoError(f, err)
			accessKey, err := keys.DeriveCDNAccessKey(tokenText, "first", channel, testChannelID)
			require.NoError(f, err)
			return accessKey
		}
		accessKey := deriveAccessKey("shoes")
		require.Equal(f, http.StatusOK, getStatus(accessKey, firstSecret))
		require.Equal(f, http.StatusForbidden, getStatus(accessKey, secondSecret), "that CDN may verify no signature")
		require.Equal(f, http.StatusForbidden, getStatus(accessKey, ""))
		require.Equal(f, http.StatusForbidden, getStatus("", firstSecret))
		require.Equal(f, http.StatusForbidden, getStatus(deriveAccessKey("hats"), firstSecret))
	})
}

func TestViewerWhoLeavesACDNCountsOnce(t *testing.T) {
	runShieldFixture(t, Config{}, func(f *fixture) {
		f.getThroughCDN(sharedPlaylist + "?_HLS_msn=0")
		require.Zero(f, f.reportChannel().ViewerCount, "a cache's connection is no viewer")
		f.getThroughCDN(sharedPlaylist + "?_HLS_msn=0&report=0.3000.1500.x")
		require.Equal(f, 1, f.reportChannel().ViewerCount)

		f.session = f.openSession()
		for _, query := range []string{"&counted=1", "&counted=1", "&counted=1", "", ""} {
			f.get("/live/shoes/480p.m3u8?_HLS_msn=0" + query)
			require.Equal(f, 1, f.reportChannel().ViewerCount)
			f.advanceConfirmed(time.Second)
		}
		require.InDelta(f, 1.5+5, f.reportChannel().ViewerSeconds, 0.01)
	})
}

func TestOrdinaryCacheGetsNothingOutsideItsPrefix(t *testing.T) {
	endpoint := func(_ *httpserver.Request, respond func(*httpserver.Response)) { respond(probeResponse) }
	config := Config{Endpoints: httpserver.Endpoints{"/healthz": endpoint, "/metrics": endpoint}}
	test := func(f *fixture) {
		for _, path := range []string{listedPartPath, "/t/..%2Fcdn" + listedPartPath, "/t/..%2Fcdn/replay/shoes/latest/index.m3u8", "/t/..%2Fcdn/healthz", "/metrics"} {
			f.requireResponse(f.getThroughCDN(path), unknownCDNPathResponse)
			f.requireResponse(f.getThroughCDN(path, sendVerifierSecret("a viewer's guess")), unknownCDNPathResponse)
		}
		f.requireResponse(f.getThroughCDN("/healthz"), probeResponse)
	}
	runShieldFixture(t, config, test)
	runFixture(t, config, test)
}

func TestEarlyRequestLeavesNoErrorInACache(t *testing.T) {
	for _, target := range []string{
		sharedPrefix + mediaPath + "109.0.m4s", sharedPrefix + mediaPath + "109.m4s?attempt=0",
		sharedPlaylist + "?_HLS_msn=108&_HLS_part=0", sharedPlaylist + "?_HLS_msn=108&_HLS_part=0&attempt=0",
	} {
		runShieldFixture(t, Config{}, func(f *fixture) {
			stream := f.getThroughCDN(target)
			f.publishParts(1)
			f.advanceConfirmed(mediaHold + time.Second)
			require.Equal(f, http.StatusServiceUnavailable, stream.response().Status(), target)
			require.Equal(f, frontend.PrivateField.Value, stream.getField("Cache-Control"), target)
		})
	}
}

func TestCacheIsRefusedMediaLongBeforeItIsDue(t *testing.T) {
	runShieldFixture(t, Config{}, func(f *fixture) {
		near, far := f.getThroughCDN(sharedPrefix+mediaPath+"109.4.m4s"), f.getThroughCDN(sharedPrefix+mediaPath+"110.0.m4s")
		f.requireHeld(far) // The edge may be behind another one.
		f.confirm()
		require.Equal(f, frontend.ReasonNotReady, far.getField(frontend.ReasonHeader))
		f.requireHeld(near)
	})
}

func TestAccessCheckThroughACDNNamesAMissingToken(t *testing.T) {
	entry := CatalogEntry{Exists: true, RequiresToken: true, ID: testChannelID}
	runShieldFixture(t, Config{FindChannel: func(string) CatalogEntry { return entry }}, func(f *fixture) {
		check := f.getThroughCDN(sharedPrefix + "/live/shoes/authorize")
		require.Equal(f, http.StatusForbidden, check.response().Status())
		require.Equal(f, frontend.ReasonTokenRequired, check.getField(frontend.ReasonHeader))
		require.Empty(f, f.getThroughCDN(sharedPlaylist).getField(frontend.ReasonHeader), "a player with a token must return to the router")
	})
}

func TestKnownIssueForgedReportsCountAsViewers(t *testing.T) {
	runShieldFixture(t, Config{}, func(f *fixture) {
		for nonce := range 100 {
			f.getThroughCDN(sharedPlaylist + "?_HLS_msn=0&report=0.60000.60000." + strconv.Itoa(nonce))
		}
		require.Equal(f, 100, f.reportChannel().ViewerCount)
	})
	if !t.Failed() {
		t.Skip("expected failure of SECURITY-606: 100 reports of one client count as 100 viewers")
	}
}
