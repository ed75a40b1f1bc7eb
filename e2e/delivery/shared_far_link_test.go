//go:build e2e

package delivery

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/control/admin"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/media"
	"vaselka/internal/node/launcher"
)

// farPartCount is the number of parts in each measurement.
const farPartCount = 100

var narrowFarLink = scenario.NodeLink{RoundTrip: 100 * time.Millisecond, Mbps: 4}

// countTimelyFarParts plays 240p of each channel at edge-1, and returns the first channel's number of timely parts.
func countTimelyFarParts(t *testing.T, cluster *launcher.Cluster, channels ...string) int {
	var viewers []*farViewer
	var tasks sync.WaitGroup
	for _, channel := range channels {
		viewer := &farViewer{channelURL: formatChannelURL(cluster.FindNode("edge-1"), channel), rungs: []string{"240p"}}
		// The near edge supplies the first position, because the far one may refuse.
		statusCode, playlist := harness.FetchURL(t, formatChannelURL(cluster.FindNode("edge-2"), channel)+"240p.m3u8")
		require.Equal(t, http.StatusOK, statusCode, playlist)
		viewers = append(viewers, viewer)
		tasks.Go(func() { viewer.watch(playlist, farPartCount*media.PartTarget) })
	}
	tasks.Wait()
	return viewers[0].timelyPartCounts["240p"]
}

// countTimelyFarPartsAfter requires that the first channel plays before startTrigger, and counts its timely parts afterwards.
func countTimelyFarPartsAfter(t *testing.T, cluster *launcher.Cluster, startTrigger func(), channels ...string) int {
	require.Greater(t, countTimelyFarParts(t, cluster, channels...), farPartCount*8/10, "timely parts without the trigger")
	startTrigger()
	return countTimelyFarParts(t, cluster, channels...)
}

//ci:extended it limits the share of late parts
//ci:cores 4
func TestPassThroughShowDoesNotBlockAFarLink(t *testing.T) {
	cluster := startFarEdges(t, narrowFarLink)
	if cluster == nil {
		return
	}
	other := harness.CreateIngestChannel(t, cluster, "other")
	harness.RunChannelCommand(t, cluster, "set", "other", "--pass-through")
	harness.StartFFmpeg(t, "-re -f lavfi -i color=size=320x180:rate=30 -c:v libx264 -preset ultrafast -tune zerolatency -g 30 "+
		"-vf noise=alls=100:allf=t -b:v 6M -maxrate 6M -bufsize 2M -f flv rtmp"+other.IngestPath)
	startFullChannels(t, cluster, "shop")
	var requests sync.WaitGroup
	t.Cleanup(requests.Wait)
	timelyCount := countTimelyFarPartsAfter(t, cluster, func() {
		viewer := &farViewer{channelURL: formatChannelURL(cluster.FindNode("edge-1"), "other")}
		requests.Go(func() {
			for ; t.Context().Err() == nil; time.Sleep(200 * time.Millisecond) {
				_, playlist := viewer.fetch("180p.m3u8") //nolint:bodyclose // fetch closes it.
				if hint := preloadHintPattern.FindStringSubmatch(playlist); hint != nil {
					viewer.fetch(hint[1]) //nolint:bodyclose // fetch closes it.
				}
			}
		})
	}, "shop")
	require.Greater(t, timelyCount, farPartCount*8/10)
}

//ci:extended it limits the share of late parts
//ci:cores 4
func TestRunningDealsDoNotFillAFarLink(t *testing.T) {
	cluster := startFarEdges(t, narrowFarLink)
	if cluster == nil {
		return
	}
	channels := []string{"shop", "bags", "hats", "shoes"}
	startFullChannels(t, cluster, channels...)
	timelyCount := countTimelyFarPartsAfter(t, cluster, func() {
		for index := range 24 {
			for _, channel := range channels[1:] {
				request := admin.CreateCueRequest{ID: fmt.Sprint("lot-", index), Attributes: admin.CueAttributes{"title": strings.Repeat("x", 400), "duration": "3600"}}
				harness.WaitUntil(t, "the start of "+request.ID, func() bool {
					_, err := cluster.Admin.CreateCue(t.Context(), channel, request)
					return err == nil
				})
			}
		}
	}, channels...)
	t.Logf("%d of %d parts were timely in a show without deals", timelyCount, farPartCount)
	require.Greater(t, timelyCount, farPartCount*8/10)
}
