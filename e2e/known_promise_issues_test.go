//go:build e2e

package e2e

import (
	"strings"
	"testing"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

func TestKnownIssueDeletedChannelHasNoEndedPlaylist(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1}})
	startChannel(t, cluster, "shop")
	runChannelCommand(t, cluster, "delete", "shop")
	time.Sleep(2 * time.Second)
	statusCode, body := fetchURL(t, cluster.FindNode("edge-1").URL+"/live/shop/240p.m3u8")
	expectKnownIssue(t, "STATE-25", describeViolation(!strings.Contains(body, "#EXT-X-ENDLIST"), "status %d and no EXT-X-ENDLIST", statusCode))
}
