//go:build e2e

package delivery

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/token"
	"vaselka/internal/lab/network/cache"
)

// startPrivateCluster has only a shield, so whatever plays has come through the CDN "a".
func startPrivateCluster(t *testing.T, signing string) *cdnCluster {
	keyFlag := "--playback-key-file=" + harness.WriteTemporaryFile(t, "playback.keys", strings.Repeat("k", token.MinKeySize))
	cluster := startCDNCluster(t, harness.PlaybackClusterConfig, []string{"a"}, map[topology.Role][]string{
		topology.RoleControl: {keyFlag}, topology.RoleEdge: {keyFlag, "--shield"}, topology.RoleRouter: {keyFlag, "--cdn-signing=a=" + signing},
	})
	harness.StartHost(t, cluster.Cluster, "shop")
	return cluster
}

func (c *cdnCluster) issueIndexURL(t *testing.T, lifetime string) string {
	issued := harness.RunChannelCommand(t, c.Cluster, "token", "shop", "--lifetime", lifetime)
	return c.routerURL + token.FormatPathPrefix(strings.TrimSpace(issued)) + "/live/shop/index.m3u8"
}

func TestNginxVerifiesSignedURLsAndBoundsATakedown(t *testing.T) {
	t.Parallel()
	const signingKey, takedownBound = "a key that the router and nginx share", 2*time.Second + 11*time.Second
	cluster := startPrivateCluster(t, "hmac:"+harness.WriteTemporaryFile(t, "signing.key", signingKey+"\n"))
	scriptPath, err := filepath.Abs("../../deploy/nginx/signed-urls.js")
	require.NoError(t, err)
	chain := cluster.startCDN(t, "a", cache.Config{
		NginxMain: "load_module /usr/lib/nginx/modules/ngx_http_js_module.so;",
		NginxHTTP: fmt.Sprintf("js_import signing from %s; js_set $verified_url signing.verifyURL;", scriptPath),
		NginxServer: fmt.Sprintf(`location /cdn/private/ { return 403; }
			location /signed/ {
				set $signing_key %q;
				if ($verified_url = "") { return 403; }
				proxy_pass http://edges$verified_url; proxy_cache_key $verified_url;
				proxy_cache objects; proxy_cache_lock on; proxy_set_header Vaselka-CDN-Secret %q;
			}`, signingKey, cdnSecret+"a"),
	}, cache.KindNginx)
	indexURL := cluster.issueIndexURL(t, "1h")
	playlistURL := findPlaylistURL(t, indexURL)
	harness.WaitForAnswer(t, playlistURL, http.StatusOK, "")
	harness.RunClient(t, "ffmpeg", "-v", "error", "-i", indexURL, "-map", "0:v:0", "-frames:v", "30", "-f", "null", "-")

	_, text := harness.FetchURL(t, playlistURL)
	partName := regexp.MustCompile(`PRELOAD-HINT:TYPE=PART,URI="(.*)"`).FindStringSubmatch(text)[1]
	formatPartURL := func(playlistURL string) string { return playlistURL[:strings.LastIndex(playlistURL, "/")+1] + partName }
	partURL, expiringURL := formatPartURL(playlistURL), formatPartURL(findPlaylistURL(t, cluster.issueIndexURL(t, "5s")))
	requireStatus := func(url string, expected int) {
		t.Helper()
		statusCode, body := harness.FetchURL(t, url)
		require.Equal(t, expected, statusCode, "%s: %s", url, body)
	}
	requireStatus(partURL, http.StatusOK)
	requireStatus(expiringURL, http.StatusOK)
	for pattern, replacement := range map[string]string{`/signed/[^/]+`: "", `/signed/\d`: "/signed/9", `/private/\d`: "/private/11", `/signed/.*/private/(\d+)[^/]*`: "/cdn/$1"} {
		requireStatus(regexp.MustCompile(pattern).ReplaceAllString(partURL, replacement), http.StatusForbidden)
	}
	harness.WaitForAnswer(t, expiringURL, http.StatusForbidden, "")
	counts, err := chain[0].ReadCounts()
	require.NoError(t, err)
	require.Greater(t, counts.RequestCount, counts.MissCount)

	harness.RunChannelCommand(t, cluster.Cluster, "delete", "shop")
	time.Sleep(takedownBound)
	statusCode, _ := harness.FetchURL(t, partURL)
	require.NotEqual(t, http.StatusOK, statusCode)
}

func TestPlayersPassOnCloudFrontsSignedQuery(t *testing.T) {
	t.Parallel()
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	keyText, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	keyPath := harness.WriteTemporaryFile(t, "cloudfront.pem", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyText})))
	cluster := startPrivateCluster(t, "cloudfront:K2JCJMDEHXQW5F:"+keyPath)
	cluster.startCDN(t, "a", cache.Config{Verifier: cache.NewCloudFrontVerifier("K2JCJMDEHXQW5F", &key.PublicKey)}, "cloudfront")
	indexURL := cluster.issueIndexURL(t, "1h")
	playlistURL := findPlaylistURL(t, indexURL)
	harness.WaitForAnswer(t, playlistURL, http.StatusOK, "")
	unsignedURL, _, _ := strings.Cut(playlistURL, "?")
	harness.WaitForAnswer(t, unsignedURL, http.StatusForbidden, "")

	page := harness.OpenPage(t, harness.ServeExamples(t)+"/hlsjs.html?src="+url.QueryEscape(indexURL))
	harness.WaitForScript(t, page, `document.querySelector("video").getVideoPlaybackQuality().totalVideoFrames > 90`)
}
