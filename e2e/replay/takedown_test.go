//go:build e2e

package replay

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/network/cache"
)

func (s *show) issueToken(arguments ...string) string {
	return strings.TrimSpace(harness.RunChannelCommand(s.T, s.cluster, append([]string{"token", "shop"}, arguments...)...))
}

func (s *show) waitForAll(tokenPrefix string) {
	for _, url := range s.listResourceURLs(tokenPrefix) {
		harness.WaitUntil(s.T, "status 200 at "+url, func() bool {
			received, _ := harness.FetchURL(s.T, url)
			return received == http.StatusOK
		})
	}
}

func (s *show) requireRefusalOfAll(tokenPrefix string) {
	for _, url := range s.listResourceURLs(tokenPrefix) {
		statusCode, _ := harness.FetchURL(s.T, url)
		require.GreaterOrEqual(s, statusCode, http.StatusBadRequest, url)
	}
}

func TestTakedownAndRevocationApplyToRecordings(t *testing.T) {
	t.Parallel()
	secret := rand.Text() + rand.Text()
	address, err := cache.FindFreeAddress()
	require.NoError(t, err)
	s := startShow(t, "VASELKA_PLAYBACK_KEY_FILE="+harness.WriteTemporaryFile(t, "playback.keys", rand.Text()+rand.Text()),
		"VASELKA_CDN=a=http://"+address, "VASELKA_CDN_SECRET_FILE="+harness.WriteTemporaryFile(t, "cdn.secrets", "a="+secret))
	cdn, err := cache.Start(t.Context(), cache.Config{
		Kind: "standard", Address: address, Secret: secret, Upstreams: []string{s.cluster.ListNodes(topology.RoleEdge)[0].Address("http")},
	})
	require.NoError(t, err)
	t.Cleanup(cdn.Close)
	s.addCounter(2, "", 72)
	s.writeEnd()
	ann, bob, moderator := "/t/"+s.issueToken("--viewer-id=ann"), "/t/"+s.issueToken("--viewer-id=bob"), "/t/"+s.issueToken("--scope=moderator")
	s.waitForAll(ann)
	harness.RunChannelCommand(t, s.cluster, "revoke-viewer", "shop", "ann")
	s.requireRefusalOfAll(ann)
	s.waitForAll(bob)

	harness.RunChannelCommand(t, s.cluster, "set", "shop", "--public")
	s.waitForAll("")
	_, text := harness.FetchURL(t, s.formatURL("index.m3u8"))
	segmentURL := regexp.MustCompile(`(?m)^http.*/cdn/.*72p`).FindString(text) + "/1.m4s"
	harness.WaitForAnswer(t, segmentURL, http.StatusOK, "")
	harness.RunChannelCommand(t, s.cluster, "set", "shop", "--suspended")
	s.requireRefusalOfAll("")
	s.requireRefusalOfAll(bob)
	s.waitForAll(moderator)
	assert.Len(t, decodeIndexes(t, "-i "+s.listResourceURLs(moderator)[0], nil), 2*frameRate)
	harness.WaitForAnswer(t, segmentURL, http.StatusForbidden, "channel-suspended")

	harness.RunChannelCommand(t, s.cluster, "set", "shop", "--suspended=false")
	s.waitForAll("")
}

func TestReplayContinuesWithARenewedToken(t *testing.T) {
	t.Parallel()
	s := startShow(t, "VASELKA_PLAYBACK_KEY_FILE="+harness.WriteTemporaryFile(t, "playback.keys", rand.Text()+rand.Text()))
	s.addCounter(150, "", 72)
	s.writeEnd()
	page := harness.OpenPage(t, s.cluster.PlaybackURL+"/watch/shop?token="+s.issueToken("--viewer-id=ann")+"&date="+s.formatDate(0))
	harness.WaitForScript(t, page, `playback.state === "replay"`)
	require.NoError(t, page.Evaluate(t.Context(), fmt.Sprintf("playback.setToken(%q)", s.issueToken("--viewer-id=bob")), nil))
	harness.RunChannelCommand(t, s.cluster, "revoke-viewer", "shop", "ann")
	// The page cannot have buffered that far before the revocation.
	date := time.UnixMilli(harness.EvaluateScript[int64](t, page, "Math.round(playback.getStatus().captureDate + 1000 * playback.getStatus().bufferSeconds)"))
	harness.WaitForScript(t, page, fmt.Sprintf("playback.getStatus().captureDate + 1000 * playback.getStatus().bufferSeconds > %d", date.Add(3*time.Second).UnixMilli()))
	harness.RunChannelCommand(t, s.cluster, "set", "shop", "--suspended")
	harness.WaitForText(t, page, "notice", "A moderator has suspended this channel")
}
