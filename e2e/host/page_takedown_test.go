//go:build e2e

package host

import (
	"testing"

	"vaselka/e2e/harness"
)

func TestHostPageShowsATakedown(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(nil))
	page := openHostPage(t, harness.RecordHostedChannel(t, cluster, "shop").FormatHostURL())
	pressButton(t, page, "live")
	waitForHostState(t, page, "live")
	harness.RunChannelCommand(t, cluster, "set", "shop", "--suspended")
	harness.WaitForText(t, page, "notice", "A moderator has suspended this channel")
	pressButton(t, page, "live")
	waitForHostState(t, page, "refused")
	harness.WaitForText(t, page, "notice", "A moderator has suspended this channel")
	harness.RunChannelCommand(t, cluster, "set", "shop", "--suspended=false")
	pressButton(t, page, "live")
	waitForHostState(t, page, "live")
}
