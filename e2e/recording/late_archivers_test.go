//go:build e2e

package recording

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/archive/objectstore"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
)

//ci:extended it waits for longer than the retention of a record
//ci:cores 2
func TestRecordingIsCompleteIfArchiversStartLongAfterTheOrigins(t *testing.T) {
	cluster := startCluster(t, objectstore.FormatDirectoryURL(t.TempDir()), nil)
	host, archivers := harness.StartChannel(t, cluster, "shop"), cluster.ListNodes(topology.RoleArchiver)
	origins, edge := cluster.ListNodes(topology.RoleOrigin), cluster.ListNodes(topology.RoleEdge)[0]
	waitForBroadcast(t, cluster, "the recording", func(broadcast admin.Broadcast) bool { return broadcast.BroadcastSeconds > 3 })
	for _, archiver := range archivers {
		archiver.Kill()
	}
	// listed has the content of each segment that a live playlist has had.
	var listed []string
	urls := map[string]bool{}
	collectSegments := func(count int) {
		count += len(listed)
		harness.WaitUntil(t, "further segments", func() bool {
			listed = append(listed, fetchNewSegments(t, edge.URL+"/live/shop/240p.m3u8", urls)...)
			return len(listed) >= count
		})
	}
	collectSegments(1)
	collectSegments(3)
	for _, origin := range origins {
		origin.Kill()
	}
	harness.StartAndWaitUntilHealthy(t, origins...)
	for range 8 { // Together they are longer than any record's retention.
		collectSegments(5)
	}
	require.NotZero(t, sumMetric(t, origins, "vaselka_origin_spool_bytes"))
	harness.StartAndWaitUntilHealthy(t, archivers...)
	host.ExpectRefusal()
	host.StopSession()
	harness.RunChannelCommand(t, cluster, "end", "shop")
	ended := waitForBroadcast(t, cluster, "the end", func(broadcast admin.Broadcast) bool { return broadcast.EndDate != nil })
	require.Zero(t, ended.MissingSegmentCount)
	require.Greater(t, countReplayedFrames(t, cluster, ended), 40*30)
	replayed := fetchNewSegments(t, edge.URL+"/replay/shop/"+ended.ID+"/240p.m3u8", map[string]bool{})
	for index, content := range listed {
		position := slices.Index(replayed, content)
		require.GreaterOrEqual(t, position, 0, "the replay lacks the listed segment %d", index)
		replayed = replayed[position+1:]
	}
	harness.WaitUntil(t, "empty spools", func() bool { return sumMetric(t, origins, "vaselka_origin_spool_bytes") == 0 })
}

// fetchNewSegments returns the content of the playlist's segments that are neither gaps nor in knownURLs, to which it adds them.
func fetchNewSegments(t *testing.T, playlistURL string, knownURLs map[string]bool) (contents []string) {
	base, err := url.Parse(playlistURL)
	require.NoError(t, err)
	statusCode, body := harness.FetchURL(t, playlistURL)
	isGap := false
	for line := range strings.FieldsSeq(body) {
		if isGap = isGap || line == "#EXT-X-GAP"; statusCode != http.StatusOK || strings.HasPrefix(line, "#") {
			continue
		}
		segmentURL, err := base.Parse(line)
		require.NoError(t, err)
		if !isGap && !knownURLs[segmentURL.String()] {
			statusCode, content := harness.FetchURL(t, segmentURL.String())
			if statusCode != http.StatusOK {
				break
			}
			contents, knownURLs[segmentURL.String()] = append(contents, content), true
		}
		isGap = false
	}
	return contents
}
