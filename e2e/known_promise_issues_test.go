//go:build e2e

package e2e

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestKnownIssueAlertsAboutViewersOnlyWarn(t *testing.T) {
	rules := regexp.MustCompile(`(?s)alert: Vaselka(DealReachLow|PlayersStall|EdgeAnswersLate)\n.*?severity: (\w+)`).
		FindAllStringSubmatch(readTextFile(t, alertRulesPath), -1)
	require.Len(t, rules, 3)
	var warningNames []string
	for _, rule := range rules {
		if rule[2] != "page" {
			warningNames = append(warningNames, rule[1])
		}
	}
	expectKnownIssue(t, "STATE-26", describeViolation(len(warningNames) > 0, "the alerts %v do not page", warningNames))
}
