//go:build e2e

package e2e

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// offerCountScript counts the page's offers to one address, and fails them while offerCount is undefined.
const offerCountScript = `{
	const fetchDirectly = fetch;
	globalThis.offerCount = undefined;
	globalThis.fetch = async (url, options) => {
		if (options?.method === "POST" && String(url).includes(%q)) {
			if (offerCount === undefined) throw new TypeError("Failed to fetch");
			offerCount++;
		}
		return fetchDirectly(url, options);
	};
}`

func TestKnownIssueHostPageLeavesForAFullNode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, configureIngestNodes(nil, []string{"--transcode-cores=0.001"}))
	current := recordHostedChannel(t, cluster, "shop")
	page := openHostPage(t, current.formatHostURL())
	require.NoError(t, page.Evaluate(t.Context(), fmt.Sprintf(offerCountScript, cluster.FindNode("ingest-2").IngestAddress), nil))
	goLiveOnPage(t, page)
	require.NoError(t, page.Evaluate(t.Context(), "offerCount = 0", nil))
	require.NoError(t, cluster.FindNode("ingest-1").Signal(syscall.SIGTERM))
	waitForScript(t, page, "offerCount >= 1")
	var violation error
	select {
	case <-cluster.FindNode("ingest-1").Exited():
		violation = errors.New("the page left ingest-1, although ingest-2 has no transcoding capacity")
	case <-time.After(20 * time.Second):
	}
	expectKnownIssue(t, "HANG-182", violation)
}
