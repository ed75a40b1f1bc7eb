//go:build e2e

package sessions

import (
	"strings"
	"testing"
	"time"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

func TestKnownIssueDeletedChannelHasNoEndedPlaylist(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1}})
	harness.StartChannel(t, cluster, "shop")
	harness.RunChannelCommand(t, cluster, "delete", "shop")
	time.Sleep(2 * time.Second)
	statusCode, body := harness.FetchURL(t, cluster.FindNode("edge-1").URL+"/live/shop/240p.m3u8")
	harness.ExpectKnownIssue(t, "STATE-25", harness.DescribeViolation(!strings.Contains(body, "#EXT-X-ENDLIST"), "status %d and no EXT-X-ENDLIST", statusCode))
}
