//go:build e2e

package delivery

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/lab/network/cache"
	"vaselka/player"
	"vaselka/player/httpplayer"
)

//ci:extended the players may not stall
//ci:cores 4
func TestRenewedTokenOutlastsTheSignatureOfACDN(t *testing.T) {
	const lifetime = 15 * time.Second
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	keyText, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	keyPath := harness.WriteTemporaryFile(t, "cloudfront.pem", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyText})))
	cluster := startPrivateCluster(t, "cloudfront:K2JCJMDEHXQW5F:"+keyPath)
	cluster.startCDN(t, "a", cache.Config{Verifier: cache.NewCloudFrontVerifier("K2JCJMDEHXQW5F", &key.PublicKey)}, "cloudfront")
	harness.WaitForAnswer(t, findPlaylistURL(t, cluster.issueIndexURL(t, "1h")), http.StatusOK, "")
	issueToken := func(lifetime time.Duration) string {
		return strings.TrimSpace(harness.RunChannelCommand(t, cluster.Cluster, "token", "shop", "--lifetime", lifetime.String()))
	}
	page := harness.OpenPage(t, "about:blank")
	first, expiry := issueToken(lifetime), time.Now().Add(lifetime)
	require.NoError(t, page.Navigate(t.Context(), cluster.routerURL+"/watch/shop?token="+first))
	var previousEnd, longestPause time.Duration
	viewer, err := httpplayer.Start(httpplayer.Config{
		Player: player.Config{URL: cluster.routerURL + "/t/" + first + "/live/shop/index.m3u8", MaxBitrate: 1},
		OnInterval: func(interval player.Interval) {
			if previousEnd > 0 {
				longestPause = max(longestPause, interval.Start-previousEnd)
			}
			previousEnd = interval.End
		},
	})
	require.NoError(t, err)
	defer viewer.Close()
	harness.WaitForLivePicture(t, page)
	stallCount, second := harness.EvaluateScript[int](t, page, "playback.getStatus().stallCount"), issueToken(time.Hour)
	require.NoError(t, page.Evaluate(t.Context(), fmt.Sprintf("playback.setToken(%q)", second), nil))
	require.NoError(t, viewer.SetToken(second))

	time.Sleep(time.Until(expiry) + 6*time.Second)
	harness.WaitForLivePicture(t, page)
	assert.Equal(t, stallCount, harness.EvaluateScript[int](t, page, "playback.getStatus().stallCount"))
	assert.Equal(t, player.StatePlaying, viewer.GetStatus().State)
	viewer.Close()
	assert.Less(t, longestPause, 50*time.Millisecond)
}
