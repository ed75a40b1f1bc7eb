//go:build e2e

package replay

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/token"
	"vaselka/internal/lab/network/cache"
)

// listResourceURLs returns one URL of each kind of resource, on the router and on an edge.
func (s *show) listResourceURLs(tokenPrefix string) (urls []string) {
	path := fmt.Sprintf("%s/replay/shop/%v/", tokenPrefix, s.id.BroadcastID)
	publicNames := []string{"index.m3u8", "clip.mp4", "thumbnail.jpg?date=" + s.formatDate(1), "recording.json"}
	for _, name := range publicNames {
		urls = append(urls, s.cluster.PlaybackURL+path+name)
	}
	for _, name := range append(publicNames, "72p.m3u8", "72p/0.m4s", "72p/init-0.mp4", "segments.json?number=0") {
		urls = append(urls, s.cluster.ListNodes(topology.RoleEdge)[0].URL+path+name)
	}
	return urls
}

func TestRecordingsFollowTheChannelsAccessRules(t *testing.T) {
	t.Parallel()
	s := startShow(t, "VASELKA_PLAYBACK_KEY_FILE="+harness.WriteTemporaryFile(t, "playback.keys", rand.Text()+rand.Text()))
	s.addCounter(2, "", 72)
	s.writeEnd()
	issueTokenPrefix := func(channel string) string {
		return "/t/" + strings.TrimSpace(harness.RunChannelCommand(t, s.cluster, "token", channel))
	}
	waitForAll := func(tokenPrefix string, statusCode int) {
		t.Helper()
		for _, url := range s.listResourceURLs(tokenPrefix) {
			harness.WaitUntil(t, fmt.Sprint("status ", statusCode, " at ", url), func() bool {
				received, _ := harness.FetchURL(t, url)
				return received == statusCode
			})
		}
	}
	requireNone := func(tokenPrefix string) {
		t.Helper()
		for _, url := range s.listResourceURLs(tokenPrefix) {
			statusCode, _ := harness.FetchURL(t, url)
			require.GreaterOrEqual(t, statusCode, http.StatusBadRequest, url)
		}
	}
	harness.RunChannelCommand(t, s.cluster, "create", "other")
	tokenPrefix := issueTokenPrefix("shop")
	waitForAll(tokenPrefix, http.StatusOK)
	waitForAll("", http.StatusForbidden)
	waitForAll(issueTokenPrefix("other"), http.StatusForbidden)
	harness.RunChannelCommand(t, s.cluster, "set", "shop", "--public")
	waitForAll("", http.StatusOK)

	control := s.cluster.ListNodes(topology.RoleControl)[0]
	require.NoError(t, control.Signal(syscall.SIGSTOP))
	time.Sleep(token.RevocationBound)
	requireNone("")
	require.NoError(t, control.Signal(syscall.SIGCONT))
	waitForAll("", http.StatusOK)

	harness.RunChannelCommand(t, s.cluster, "set", "shop", "--public=false")
	time.Sleep(token.RevocationBound)
	requireNone("")
	harness.RunChannelCommand(t, s.cluster, "delete", "shop")
	time.Sleep(token.RevocationBound)
	requireNone(tokenPrefix)
	harness.RunChannelCommand(t, s.cluster, "create", "shop")
	waitForAll(issueTokenPrefix("shop"), http.StatusNotFound)
}

func TestCDNCachesARecording(t *testing.T) {
	t.Parallel()
	secret := rand.Text() + rand.Text()
	address, err := cache.FindFreeAddress()
	require.NoError(t, err)
	s := startShow(t, "VASELKA_CDN=a=http://"+address, "VASELKA_CDN_SECRET_FILE="+harness.WriteTemporaryFile(t, "cdn.secrets", "a="+secret))
	expected := s.writeVariedShow()
	cdn, err := cache.Start(t.Context(), cache.Config{
		Kind: "standard", Address: address, Secret: secret, Upstreams: []string{s.cluster.ListNodes(topology.RoleEdge)[0].Address("http")},
	})
	require.NoError(t, err)
	t.Cleanup(cdn.Close)
	harness.WaitForAnswer(t, s.formatURL("index.m3u8"), http.StatusOK, "")
	_, text := harness.FetchURL(t, s.formatURL("index.m3u8"))
	playlistURL := regexp.MustCompile(`(?m)^http.*72p\.m3u8$`).FindString(text)
	require.Contains(t, playlistURL, address+"/cdn/")
	segmentURL := strings.TrimSuffix(playlistURL, ".m3u8") + "/1.m4s"
	for range 10 {
		harness.WaitForAnswer(t, segmentURL, http.StatusOK, "")
	}
	counts, err := cdn.ReadCounts()
	require.NoError(t, err)
	assert.Less(t, counts.MissCount, counts.RequestCount/2)
	for _, name := range []string{"index.m3u8", "clip.mp4"} {
		assert.Equal(t, removeGray(expected), removeGray(decodeIndexes(t, "-i "+s.formatURL(name), nil)), name)
	}
	harness.WaitForAnswer(t, s.formatURL("thumbnail.jpg?date="+s.formatDate(1)), http.StatusOK, "")

	harness.RunChannelCommand(t, s.cluster, "delete", "shop")
	harness.WaitUntil(t, "the CDN's copy to expire", func() bool {
		statusCode, _ := harness.FetchURL(t, segmentURL)
		return statusCode == http.StatusNotFound
	})
}
