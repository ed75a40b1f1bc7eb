//go:build e2e

package recording

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/archive/objectstore"
	"vaselka/internal/archive/objectstore/storetest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/lab/faults/s3server"
	"vaselka/internal/node/launcher"
)

func startCluster(t testing.TB, archiveURL string, flags launcher.NodeFlags) *launcher.Cluster {
	return harness.StartCluster(t, launcher.Config{ArchiveURL: archiveURL, NodeFlags: flags, NodeCounts: map[topology.Role]int{
		topology.RoleControl: 1, topology.RoleOrigin: 3, topology.RoleRelay: 0, topology.RoleEdge: 1, topology.RoleArchiver: 2,
	}})
}

// waitForBroadcast returns the channel's newest broadcast once it satisfies condition.
func waitForBroadcast(t *testing.T, cluster *launcher.Cluster, description string, condition func(admin.Broadcast) bool) (broadcast admin.Broadcast) {
	t.Helper()
	harness.WaitUntil(t, description, func() bool {
		list, err := cluster.Admin.ListBroadcasts(t.Context(), "shop", nil)
		if err != nil || len(list.Broadcasts) == 0 {
			return false
		}
		broadcast = list.Broadcasts[0]
		return condition(broadcast)
	})
	return broadcast
}

func sumMetric(t testing.TB, nodes []*launcher.Node, name string) (sum float64) {
	for _, node := range nodes {
		sum += harness.FetchNodeMetrics(t, node)[name]
	}
	return sum
}

// countReplayedFrames has ffprobe read the broadcast's first variant.
func countReplayedFrames(t *testing.T, cluster *launcher.Cluster, broadcast admin.Broadcast) int {
	url := cluster.PlaybackURL + "/replay/shop/" + broadcast.ID + "/index.m3u8"
	harness.WaitUntil(t, "the replay", func() bool {
		statusCode, _ := harness.FetchURL(t, url)
		return statusCode == http.StatusOK
	})
	return len(strings.Fields(harness.RunProgram(t, "ffprobe", "-v", "error", "-select_streams", "v:0", "-show_entries", "packet=dts", "-of", "csv=p=0", url)))
}

func TestSeaweedFSBehavesAsTheArchiveExpects(t *testing.T) {
	if !harness.EnterNetworkNamespace(t) {
		return
	}
	openStore := func(url string) objectstore.Store {
		store, err := objectstore.Open(url)
		require.NoError(t, err)
		return store
	}
	startSeaweedFS(t)
	storetest.CheckStore(t, openStore(formatArchiveURL("a/prefix")))

	// An absent bucket and wrong credentials must not look like an absent recording.
	_, _, err := openStore(strings.Replace(formatArchiveURL(""), bucketName, "absent", 1)).Get(t.Context(), "key")
	require.ErrorContains(t, err, "bucket does not exist")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	_, _, err = openStore(formatArchiveURL("")).Get(t.Context(), "key")
	require.ErrorContains(t, err, "signature")
}

//ci:cores 3
func TestRecordingOutlastsItsStoresPauseAndItsCluster(t *testing.T) {
	if !harness.EnterNetworkNamespace(t) {
		return
	}
	store, ends := startSeaweedFS(t), make(chan admin.Event, 8)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var event admin.Event
		if json.NewDecoder(request.Body).Decode(&event) == nil && event.Type == admin.EventEnded {
			ends <- event
		}
	}))
	t.Cleanup(receiver.Close)
	first := startCluster(t, formatArchiveURL("live"), launcher.NodeFlags{topology.RoleControl: {"--webhook-url=" + receiver.URL}})
	host, archivers := harness.StartChannel(t, first, "shop"), first.ListNodes(topology.RoleArchiver)
	before := waitForBroadcast(t, first, "the recording", func(admin.Broadcast) bool { return true })

	require.NoError(t, store.Signal(syscall.SIGSTOP))
	harness.RunChannelCommand(t, first, "cue", "shop", "deal", "price=$19", "duration=1h")
	harness.RunChannelCommand(t, first, "update-cue", "shop", "deal", "price=$15")
	harness.WaitUntil(t, "a backlog", func() bool { return sumMetric(t, archivers, "vaselka_archive_backlog_seconds") > 8 })
	for _, archiver := range archivers {
		archiver.Kill()
		harness.StartAndWaitUntilHealthy(t, archiver)
	}
	harness.AssertPlaysForNewViewer(t, first, "shop")
	require.NoError(t, store.Signal(syscall.SIGCONT))
	waitForBroadcast(t, first, "the backlog's upload", func(broadcast admin.Broadcast) bool { return broadcast.BroadcastSeconds > before.BroadcastSeconds+12 })
	host.ExpectRefusal()
	host.StopSession()
	harness.RunChannelCommand(t, first, "end", "shop")
	ended := waitForBroadcast(t, first, "the end", func(broadcast admin.Broadcast) bool { return broadcast.EndDate != nil })
	require.Zero(t, ended.MissingSegmentCount)
	require.Regexp(t, `(?s)updated +duration="3600" price="\$19".*broadcast-ended +duration="3600" price="\$15"`, harness.RunChannelCommand(t, first, "broadcast", "shop", ended.ID))
	harness.WaitUntil(t, "the webhook", func() bool { return len(ends) > 0 })
	require.Equal(t, &ended.Usage, (<-ends).Usage)
	frameCount := countReplayedFrames(t, first, ended)
	require.Greater(t, frameCount, 10*30)
	harness.RunChannelCommand(t, first, "hold", "shop", ended.ID)
	channelID := harness.ReadChannel(t, first, "shop").ID
	first.Stop()

	second := startCluster(t, formatArchiveURL("live"), nil)
	require.Regexp(t, fmt.Sprintf(`shop +%d +false`, channelID), harness.RunChannelCommand(t, second, "archived"))
	require.Contains(t, harness.RunChannelCommand(t, second, "usage", "--period=month"), "shop")
	harness.RunChannelCommand(t, second, "create", "shop", fmt.Sprint("--archived-id=", channelID))
	harness.RunChannelCommand(t, second, "set", "shop", "--thinning-seconds=1", "--thinned-rung=360p")
	require.Contains(t, harness.RunFailingVaselka(t, harness.BuildAdminArguments(second, "channel", "delete-broadcast", "shop", ended.ID)...), "held")
	require.Equal(t, frameCount, countReplayedFrames(t, second, ended))

	fullSize := store.measureObjects(t, "live/v1/objects/")
	harness.RunChannelCommand(t, second, "hold", "shop", ended.ID, "--release")
	harness.WaitUntil(t, "the thinning", func() bool { return store.measureObjects(t, "live/v1/objects/") < fullSize/10 })
	require.Contains(t, harness.RunChannelCommand(t, second, "broadcasts", "shop"), " 360p\n")
	require.Equal(t, frameCount, countReplayedFrames(t, second, ended))
	harness.RunChannelCommand(t, second, "set", "shop", "--retention-seconds=1")
	harness.WaitUntil(t, "the expiry", func() bool { return store.measureObjects(t, "live/v1/objects/") == 0 })
	require.Len(t, waitForBroadcast(t, second, "the history", func(broadcast admin.Broadcast) bool { return broadcast.IsExpired }).Cues, 2)
}

func TestFullSpoolGivesAMarkedGapWhileTheChannelPlays(t *testing.T) {
	server, err := s3server.Start()
	require.NoError(t, err)
	defer server.Close()
	setCredentials(t)
	cluster := startCluster(t, server.ArchiveURL, launcher.NodeFlags{topology.RoleArchiver: {"--spool-mib=6"}, topology.RoleOrigin: {"--spool-mib=1"}})
	endFault := server.StartFault(s3server.Refusal)
	harness.StartChannel(t, cluster, "shop")
	archivers := cluster.ListNodes(topology.RoleArchiver)
	for _, archiver := range archivers {
		harness.WaitUntil(t, "a full spool", func() bool {
			return harness.FetchNodeMetrics(t, archiver)["vaselka_archive_dropped_segments_total"] >= 9
		})
	}
	harness.AssertPlaysForNewViewer(t, cluster, "shop")
	endFault()
	harness.WaitUntil(t, "the gap's metric", func() bool { return sumMetric(t, archivers, "vaselka_archive_missing_segments_total") > 0 })
	broadcast := waitForBroadcast(t, cluster, "the gap", func(broadcast admin.Broadcast) bool { return broadcast.MissingSegmentCount > 0 })
	_, playlist := harness.FetchURL(t, cluster.ListNodes(topology.RoleEdge)[0].URL+"/replay/shop/"+broadcast.ID+"/240p.m3u8")
	require.Contains(t, playlist, "#EXT-X-GAP")
}
