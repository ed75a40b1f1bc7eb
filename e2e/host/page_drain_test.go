//go:build e2e

package host

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
)

// offerStatusScript records the statuses of the page's offers to one address, and fails them while offerStatuses is undefined.
const offerStatusScript = `{
	const fetchDirectly = fetch;
	globalThis.offerStatuses = undefined;
	globalThis.fetch = async (url, options) => {
		if (options?.method !== "POST" || !String(url).includes(%q)) return fetchDirectly(url, options);
		if (offerStatuses === undefined) throw new TypeError("Failed to fetch");
		const response = await fetchDirectly(url, options);
		offerStatuses.push(response.status);
		return response;
	};
}`

func TestHostPageStaysOnADrainingNodeWhileTheOtherIsFull(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(nil, []string{"--transcode-cores=0.001"}))
	current := harness.RecordHostedChannel(t, cluster, "shop")
	page := openHostPage(t, current.FormatHostURL())
	require.NoError(t, page.Evaluate(t.Context(), fmt.Sprintf(offerStatusScript, cluster.FindNode("ingest-2").IngestAddress), nil))
	goLiveOnPage(t, page)
	require.NoError(t, page.Evaluate(t.Context(), "offerStatuses = []", nil))
	require.NoError(t, cluster.FindNode("ingest-1").Signal(syscall.SIGTERM))
	harness.WaitForScript(t, page, "offerStatuses.length >= 2")
	require.Equal(t, []int{503, 503}, harness.EvaluateScript[[]int](t, page, "offerStatuses.slice(0, 2)"))
	select {
	case <-cluster.FindNode("ingest-1").Exited():
		t.Fatal("the page left ingest-1, although ingest-2 has no transcoding capacity")
	case <-time.After(20 * time.Second):
	}
	harness.WaitUntil(t, "a part with media", func() bool { return !current.WaitForParts(t, 1)[0].IsGap })
	require.Equal(t, "ingest-1", current.FindIngestNode(t).Name)
}
