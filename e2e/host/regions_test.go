//go:build e2e

package host

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/faults/chaos"
	"vaselka/internal/lab/load/browser/hostpage"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/node/launcher"
)

// The hosts of these tests start in region-1, and an edge of region-2 lists their parts. Node N of a role is in region (N-1)%3+1.
const homeRegion = "region-1"

var regionLinks = []scenario.NodeLink{
	{Between: []string{"region-1", "region-2"}, RoundTrip: 80 * time.Millisecond},
	{Between: []string{"region-2", "region-3"}, RoundTrip: 170 * time.Millisecond},
	{Between: []string{"region-1", "region-3"}, RoundTrip: 250 * time.Millisecond},
}

func configureRegions(originCount, ingestCount int) launcher.Config {
	return launcher.Config{RegionCount: 3, NodeCounts: map[topology.Role]int{
		topology.RoleOrigin: originCount, topology.RoleIngest: ingestCount, topology.RoleRelay: 0, topology.RoleEdge: 1, topology.RoleArchiver: 0,
	}}
}

// startDistantRegions returns nil after it has run the test in a namespace of its own.
func startDistantRegions(t *testing.T, ingestCount int, faults ...scenario.Fault) (*launcher.Cluster, *chaos.Injector) {
	if harness.SkipUnlessRoot(t); !harness.EnterNetworkNamespace(t) {
		return nil, nil
	}
	plan := &scenario.Scenario{Channels: scenario.Channels{Count: 1}, Cluster: scenario.Cluster{RegionCount: 3, Links: regionLinks}, Faults: faults}
	require.NoError(t, chaos.EnterNamespaces(plan))
	config, injector := configureRegions(3, ingestCount), chaos.NewInjector(plan)
	config.ConfigureNode = injector.ConfigureNode
	cluster := harness.StartCluster(t, config)
	require.NoError(t, injector.PlaceHostsInRegion(cluster, homeRegion))
	return cluster, injector
}

func recordElsewhere(t *testing.T, cluster *launcher.Cluster, name, rung string) *harness.RecordedChannel {
	channel := harness.CreateIngestChannel(t, cluster, name)
	channel.PlaybackURL = fmt.Sprintf("%s/live/%s/", cluster.FindNode("edge-2").URL, name)
	current := harness.RecordRung(t, cluster, channel, rung)
	current.UpdateSettings(t, admin.SettingsPatch{Ladder: &[]media.RungTarget{{ShortSide: 144, Bitrate: 250_000}}})
	return current
}

// startNativeShow gives its host only one address.
func startNativeShow(t *testing.T, cluster *launcher.Cluster) *harness.RecordedChannel {
	current := recordElsewhere(t, cluster, "native", "240p")
	config := encoder.HostConfig{Channel: "native", StreamKey: current.StreamKey, Addresses: []string{cluster.FindNode("origin-1").IngestAddress}}
	copy(config.LadderKbps[:], []int{30, 70, 140, 280, 500})
	var task sync.WaitGroup
	task.Go(func() { assert.NoError(t, encoder.NewHost(config).Run(t.Context())) })
	t.Cleanup(task.Wait)
	return current
}

func startPageShow(t *testing.T, cluster *launcher.Cluster) *harness.RecordedChannel {
	current := recordElsewhere(t, cluster, "page", "144p")
	page, err := hostpage.Open(t.Context(), current.FormatHostURL(), harness.WriteCameraFile(t, harness.SmallCameraInput))
	require.NoError(t, err)
	t.Cleanup(page.Close)
	require.NoError(t, page.GoLive(t.Context()))
	return current
}

func startRTMPShow(t *testing.T, cluster *launcher.Cluster, name string) (*harness.RecordedChannel, *harness.FFmpegHost) {
	current := recordElsewhere(t, cluster, name, "144p")
	return current, harness.StartFFmpeg(t, harness.PhoneArguments+current.FormatOutput("rtmp", "ingest-1"))
}

func waitForRegion(t *testing.T, current *harness.RecordedChannel, isExpected func(region string) bool) {
	t.Helper()
	harness.WaitUntil(t, "the move of "+current.ChannelName, func() bool {
		channel, err := current.Cluster.Admin.Channel(t.Context(), current.ChannelName)
		return err == nil && channel.Region != "" && isExpected(channel.Region)
	})
	current.WaitForParts(t, 5)
}

func isAbroad(region string) bool { return region != homeRegion }

func waitForHomeRegion(t *testing.T, cluster *launcher.Cluster, description string, isExpected func(admin.Region) bool) {
	t.Helper()
	harness.WaitUntil(t, description, func() bool {
		list, err := cluster.Admin.ListRegions(t.Context())
		return err == nil && isExpected(list.Regions[0])
	})
}

func runRegionCommand(t *testing.T, cluster *launcher.Cluster, arguments ...string) string {
	return harness.RunVaselka(t, append([]string{"region"}, harness.BuildAdminArguments(cluster, arguments...)...)...)
}

//ci:cores 3
func TestRegionIsDrainedAndResumed(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, configureRegions(2, 1))
	native := startNativeShow(t, cluster)
	rtmp, rtmpHost := startRTMPShow(t, cluster, "rtmp")
	native.WaitForParts(t, 1)
	waitForHomeRegion(t, cluster, "the RTMP host", func(region admin.Region) bool { return len(region.FixedHosts) == 1 && region.BroadcastCount == 2 })

	assert.Regexp(t, `(?s)region-1 +draining.*\nrtmp +ingest-1 +rtmp`, runRegionCommand(t, cluster, "drain", homeRegion))
	waitForRegion(t, native, isAbroad)
	waitForRegion(t, rtmp, isAbroad)
	waitForHomeRegion(t, cluster, "the drain of all but the ingest node", func(region admin.Region) bool { return region.NodeCount == 1 })
	require.NoError(t, rtmpHost.Command.Process.Signal(syscall.SIGINT))
	waitForHomeRegion(t, cluster, "the end of the drain", func(region admin.Region) bool { return region.NodeCount == 0 })
	assert.Regexp(t, `region-1 +drained`, runRegionCommand(t, cluster, "list"))
	hostNodes := []*launcher.Node{cluster.FindNode("ingest-1"), cluster.FindNode("origin-1")}
	for _, node := range hostNodes {
		harness.WaitUntil(t, "the restart of "+node.Name, func() bool {
			_, err := launcher.FetchBody(t.Context(), http.DefaultClient, node.URL+"/healthz")
			return err != nil && strings.Contains(err.Error(), "region resume")
		})
		_, err := net.Dial("tcp", node.IngestAddress)
		require.ErrorIs(t, err, syscall.ECONNREFUSED, "an encoder must try its next address instead of %s", node.Name)
	}

	runRegionCommand(t, cluster, "resume", homeRegion)
	waitForHomeRegion(t, cluster, "the return of the nodes", func(region admin.Region) bool { return region.NodeCount == 5 && !region.IsDrained })
	for _, node := range hostNodes {
		require.NoError(t, node.WaitUntilHealthy(t.Context()))
	}
	resumed, _ := startRTMPShow(t, cluster, "resumed")
	resumed.WaitForParts(t, 1)
	assert.Contains(t, harness.RunChannelCommand(t, cluster, "set", "native", "--region", homeRegion), "region "+homeRegion)
	waitForRegion(t, native, func(region string) bool { return region == homeRegion })
}

//ci:cores 3
func TestResumeEndsTheDrainOfAnIngestNodeWithAHost(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, configureRegions(2, 1))
	rtmp, _ := startRTMPShow(t, cluster, "rtmp")
	rtmp.WaitForParts(t, 1)
	waitForHomeRegion(t, cluster, "the RTMP host", func(region admin.Region) bool { return len(region.FixedHosts) == 1 })
	runRegionCommand(t, cluster, "drain", homeRegion)
	waitForHomeRegion(t, cluster, "the drain of all but the ingest node", func(region admin.Region) bool { return region.NodeCount == 1 })

	runRegionCommand(t, cluster, "resume", homeRegion)
	require.NoError(t, cluster.FindNode("ingest-1").WaitUntilHealthy(t.Context()))
	resumed, _ := startRTMPShow(t, cluster, "resumed")
	resumed.WaitForParts(t, 1)
	waitForHomeRegion(t, cluster, "both hosts", func(region admin.Region) bool { return len(region.FixedHosts) == 2 })
}

func logInterruption(t *testing.T, event string, current *harness.RecordedChannel, startIndex int) ([]harness.RecordedPart, time.Duration) {
	parts := current.ListParts()[startIndex:]
	interval, gapDuration := harness.MeasureInterruption(parts)
	t.Logf("%s, %s: %v between parts, %v of gaps", event, current.ChannelName, interval, gapDuration)
	return parts, interval
}

//ci:extended no show may have a gap
//ci:cores 4
func TestShowsMoveBetweenRegionsWithoutAGap(t *testing.T) {
	cluster, _ := startDistantRegions(t, 1)
	if cluster == nil {
		return
	}
	rtmp, _ := startRTMPShow(t, cluster, "rtmp")
	shows := []*harness.RecordedChannel{startNativeShow(t, cluster), rtmp, startPageShow(t, cluster)}
	runStep := func(event string, start func(), isExpected func(string) bool) {
		var startIndexes []int
		for _, current := range shows {
			current.WaitForParts(t, 10)
			startIndexes = append(startIndexes, len(current.ListParts())-1)
		}
		start()
		for _, current := range shows {
			waitForRegion(t, current, isExpected)
		}
		shows[0].WaitForParts(t, 25)
		for index, current := range shows {
			parts, _ := logInterruption(t, event, current, startIndexes[index])
			assert.False(t, slices.ContainsFunc(parts, func(part harness.RecordedPart) bool { return part.IsGap }), "%s, %s", event, current.ChannelName)
			if current.ChannelName != "page" { // It starts a new session at another ingest node.
				assert.NoError(t, harness.FindLoss(parts), "%s, %s", event, current.ChannelName)
			}
		}
	}
	setRegion := func(region string) func() {
		return func() {
			for _, current := range shows {
				current.UpdateSettings(t, admin.SettingsPatch{Region: &region})
			}
		}
	}
	runStep("assigned", setRegion("region-3"), func(region string) bool { return region == "region-3" })
	runStep("unassigned", setRegion(""), func(region string) bool { return region == homeRegion })
	runStep("drained", func() { runRegionCommand(t, cluster, "drain", homeRegion) }, isAbroad)
}

func testLossOfTheHostsRegion(t *testing.T, action scenario.Action, direction scenario.Direction) {
	fault := scenario.Fault{Action: action, Direction: direction, Targets: []scenario.Target{scenario.TargetRegion}, Duration: 10 * time.Second}
	cluster, injector := startDistantRegions(t, 1, fault)
	if cluster == nil {
		return
	}
	redundant, _ := startRTMPShow(t, cluster, "redundant")
	harness.StartFFmpeg(t, harness.PhoneArguments+redundant.FormatOutput("srt", "ingest-3")+"?backup=1")
	shows := []*harness.RecordedChannel{startNativeShow(t, cluster), redundant, startPageShow(t, cluster)}
	harness.WaitUntil(t, "the backup", func() bool { return harness.ReadChannel(t, cluster, "redundant").Health.Backup == admin.BackupReady })
	var startIndexes []int
	for _, current := range shows {
		current.WaitForParts(t, 15)
		startIndexes = append(startIndexes, len(current.ListParts())-1)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, injector.InjectFault(ctx, harness.DescribeTestbed(cluster, "native"), fault))
	for index, current := range shows {
		current.WaitForParts(t, 5)
		_, interval := logInterruption(t, string(action), current, startIndexes[index])
		assert.LessOrEqual(t, interval, 3500*time.Millisecond, current.ChannelName)
	}
}

//ci:extended the shows must resume within 3.5 s
//ci:cores 4
func TestHostsLeaveAKilledRegion(t *testing.T) { testLossOfTheHostsRegion(t, scenario.ActionKill, "") }

//ci:extended the shows must resume within 3.5 s
//ci:cores 4
func TestHostsLeaveASilentRegion(t *testing.T) { testLossOfTheHostsRegion(t, scenario.ActionPause, "") }

//ci:extended the shows must resume within 3.5 s
//ci:cores 4
func TestHostsLeaveARegionThatIsCutOff(t *testing.T) {
	testLossOfTheHostsRegion(t, scenario.ActionPartition, scenario.DirectionCluster)
}

//ci:extended the switch has a time target
//ci:cores 4
func TestSilentIngestNodeSendsOnlyABackupsShowAbroad(t *testing.T) {
	cluster, _ := startDistantRegions(t, 2)
	if cluster == nil {
		return
	}
	page := startPageShow(t, cluster)
	node := page.FindIngestNode(t)
	redundant := recordElsewhere(t, cluster, "redundant", "144p")
	harness.StartFFmpeg(t, harness.PhoneArguments+redundant.FormatOutput("rtmp", node.Name))
	harness.StartFFmpeg(t, harness.PhoneArguments+redundant.FormatOutput("srt", "ingest-3")+"?backup=1")
	harness.WaitUntil(t, "the backup", func() bool { return harness.ReadChannel(t, cluster, "redundant").Health.Backup == admin.BackupReady })
	redundant.WaitForParts(t, 15)
	startIndex := len(redundant.ListParts()) - 1
	require.NoError(t, node.Signal(syscall.SIGSTOP))
	defer node.Kill()

	redundant.WaitForParts(t, 15)
	_, interval := logInterruption(t, "switch", redundant, startIndex)
	assert.LessOrEqual(t, interval, 1500*time.Millisecond)
	startIndex = len(redundant.ListParts()) - 1
	waitForRegion(t, redundant, func(region string) bool { return region == "region-3" })
	parts, _ := logInterruption(t, "move to the backup's region", redundant, startIndex)
	assert.NoError(t, harness.FindLoss(parts))
	assert.False(t, page.WaitForParts(t, 1)[0].IsGap)
	assert.Equal(t, homeRegion, page.FindIngestNode(t).Region)
}
