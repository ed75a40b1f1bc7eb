//go:build e2e

package watch

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/token"
	"vaselka/internal/node/launcher"
)

//ci:extended a takedown and a revocation have 2 s
//ci:cores 4
func TestModerationTakesEffectInTime(t *testing.T) {
	keyPath := harness.WriteTemporaryFile(t, "playback.keys", rand.Text()+rand.Text())
	cluster := harness.StartCluster(t, launcher.Config{
		NodeCounts:    map[topology.Role]int{topology.RoleRelay: 0},
		ConfigureNode: func(node *launcher.NodeConfig) { node.Environment = []string{"VASELKA_PLAYBACK_KEY_FILE=" + keyPath} },
	})
	harness.StartChannel(t, cluster, "shop")
	measureCommand := func(viewerID, notice string, arguments ...string) {
		tokenText := strings.TrimSpace(harness.RunChannelCommand(t, cluster, "token", "shop", "--viewer-id", viewerID))
		page := harness.OpenPage(t, cluster.PlaybackURL+"/watch/shop?token="+tokenText)
		defer page.Close()
		harness.WaitForLivePicture(t, page)
		require.NoError(t, page.Evaluate(t.Context(), fmt.Sprintf("playback.setPaused(%t)", viewerID == "paused"), nil))
		var commandTime time.Duration
		var command sync.WaitGroup
		startTime := time.Now()
		command.Go(func() {
			harness.RunChannelCommand(t, cluster, arguments...)
			commandTime = time.Since(startTime)
		})
		for _, edge := range cluster.ListNodes(topology.RoleEdge) {
			for statusCode := 0; statusCode != http.StatusForbidden && time.Since(startTime) < harness.WaitTimeout; {
				statusCode, _ = harness.FetchURL(t, edge.URL+"/t/"+tokenText+"/live/shop/authorize")
			}
		}
		edgeTime := time.Since(startTime)
		harness.WaitForText(t, page, "notice", notice)
		pageTime := time.Since(startTime)
		command.Wait()
		t.Logf("%v: the edges refuse after %v, the page says so after %v, and the command returns after %v", arguments, edgeTime, pageTime, commandTime)
		assert.Less(t, pageTime, token.RevocationBound)
	}
	measureCommand("first", "removed", "revoke-viewer", "shop", "first")
	measureCommand("paused", "removed", "revoke-viewer", "shop", "paused")

	var requests errgroup.Group
	requests.SetLimit(2000)
	startTime := time.Now()
	for index := range 9990 {
		requests.Go(func() error { return cluster.Admin.RevokeViewer(t.Context(), "shop", fmt.Sprint("bot-", index)) })
	}
	require.NoError(t, requests.Wait())
	t.Logf("9,990 revocations took %v", time.Since(startTime))
	startTime = time.Now()
	require.Equal(t, 9990, strings.Count(harness.RunChannelCommand(t, cluster, "revoked-viewers", "shop"), "bot-"))
	t.Logf("their list took %v", time.Since(startTime))
	measureCommand("last", "removed", "revoke-viewer", "shop", "last")
	measureCommand("other", "suspended", "set", "shop", "--suspended")
}
