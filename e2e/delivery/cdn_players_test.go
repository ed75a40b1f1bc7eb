//go:build e2e

package delivery

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/lab/network/cache"
	"vaselka/internal/node/launcher"
	"vaselka/player"
	"vaselka/player/httpplayer"
)

// TestViewersAreCountedOnceOnEveryPathway moves Go players and the watch page from two CDNs to one, and then to the edges.
//
//ci:extended a starved player sends its reports late
//ci:cores 4
func TestViewersAreCountedOnceOnEveryPathway(t *testing.T) {
	const playerCount = 50
	cluster := startCDNCluster(t, launcher.Config{}, []string{"a", "b"}, nil)
	cluster.startCDN(t, "a", cache.Config{}, cache.KindVarnish, cache.KindVarnish)
	second := cluster.startCDN(t, "b", cache.Config{}, "fastly")
	harness.StartChannel(t, cluster.Cluster, "shop")
	page := harness.OpenWatchPage(t, cluster.Cluster, "shop")
	var players []*httpplayer.Player
	for range playerCount - 1 {
		started, err := httpplayer.Start(httpplayer.Config{Player: player.Config{URL: cluster.routerURL + "/live/shop/index.m3u8", MaxBitrate: 1}})
		require.NoError(t, err)
		t.Cleanup(started.Close)
		players = append(players, started)
	}
	readViewerSeconds := func() (seconds float64) {
		for _, node := range harness.ReadChannel(t, cluster.Cluster, "shop").Tree {
			seconds += node.ViewerSeconds
		}
		return seconds
	}
	// requireCount samples the count for duration. Where it has a lower bound, it also checks the viewing time and the deal reach.
	requireCount := func(duration time.Duration, minCount int) {
		t.Helper()
		initialSeconds, counts := readViewerSeconds(), []int{}
		for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(500 * time.Millisecond) {
			counts = append(counts, harness.ReadChannel(t, cluster.Cluster, "shop").ViewerCount)
		}
		seconds := readViewerSeconds() - initialSeconds
		t.Logf("counts %v; %.0f viewer seconds of %.0f", counts, seconds, playerCount*duration.Seconds())
		assert.LessOrEqual(t, slices.Max(counts), playerCount+playerCount/10)
		if assert.GreaterOrEqual(t, slices.Min(counts), minCount); minCount > 0 {
			slices.Sort(counts)
			assert.InDelta(t, playerCount, counts[len(counts)/2], 1)
			assert.InEpsilon(t, playerCount*duration.Seconds(), seconds, 0.1)
			assert.InDelta(t, 1, *harness.ReadChannel(t, cluster.Cluster, "shop").DealReach, 0.02)
		}
	}
	waitUntilNobodyUses := func(name string) {
		harness.WaitUntil(t, "the players to leave "+name, func() bool {
			return !slices.ContainsFunc(players, func(p *httpplayer.Player) bool {
				return strings.HasSuffix(p.GetStatus().Server, cluster.addresses[name])
			})
		})
		harness.WaitForScript(t, page, fmt.Sprintf("!playback.getStatus().edge.endsWith(%q)", cluster.addresses[name]))
		harness.WaitForLivePicture(t, page)
	}
	requireCount(8*time.Second, 0)
	requireCount(10*time.Second, playerCount*9/10)

	output := harness.RunVaselka(t, harness.BuildAdminArguments(cluster.Cluster, "pathway", "set", "a=0")...)
	require.Regexp(t, `a +0 +1\nb +100 +1\nedges +0 +1`, output)
	requireCount(11*time.Second, 0)
	waitUntilNobodyUses("a")

	require.NoError(t, second[0].SetSilent(true))
	requireCount(8*time.Second, 0)
	waitUntilNobodyUses("b")
	requireCount(10*time.Second, playerCount*9/10)
}
