package edge

import (
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

var testLadder = media.Ladder{{Bitrate: 300e3}, {Bitrate: 700e3}, {Bitrate: 1400e3}, {Bitrate: 2800e3}}

// joinViewers opens connections that each request a part, and leaves the last one current.
func (f *fixture) joinViewers(count int) {
	for range count {
		f.session = f.shard.OpenSession()
		f.requireBody(f.get(mediaPath+"107.1.m4s"), http.StatusOK, formatParts("107.1"))
	}
}

func TestOnlyAConnectionThatPlaysHoldsASlot(t *testing.T) {
	runFixture(t, Config{MaxViewerCount: 1}, func(f *fixture) {
		f.get("/live/shoes/authorize")
		f.get(playlistPath)
		require.Zero(t, f.report().ViewerCount)
		f.joinViewers(1)
		f.advance(slotTimeout - reportInterval)
		require.Equal(t, 1, f.report().ViewerCount)
		f.get(playlistPath)
		f.advance(3 * reportInterval)
		f.joinViewers(1)
	})
}

func TestFullEdgeAdmitsViewersWhoAreAlreadyWatching(t *testing.T) {
	runFixture(t, Config{MaxViewerCount: 20}, func(f *fixture) {
		f.joinViewers(20)
		join := func(query string) *fakeStream {
			f.session = f.shard.OpenSession()
			return f.get(playlistPath + query)
		}
		f.requireResponse(join("?_HLS_msn=0"), refusedResponse)
		for _, query := range []string{"?_HLS_msn=107&_HLS_part=1", "?swipe=1&_HLS_msn=0"} {
			f.requirePlaylist(join(query), "107.1")
			f.requireBody(f.get(mediaPath+"107.1.m4s"), http.StatusOK, formatParts("107.1"))
			f.requireResponse(join(query), refusedResponse)
		}
	})
}

func TestEgressLimitLowersTheCeilingBeforeItRefuses(t *testing.T) {
	runFixture(t, Config{MaxEgressMbps: 20}, func(f *fixture) {
		readCeilingKbps := func() int {
			f.advanceConfirmed(2 * reportInterval)
			return f.get(playlistPath + "?_HLS_msn=0").source.(*playlistSource).ceilingKbps
		}
		f.joinViewers(5)
		require.Zero(t, readCeilingKbps())
		f.joinViewers(35) // 80% of the limit holds 40 viewers of 400 kbit/s.
		require.Equal(t, 850, readCeilingKbps())
		require.Less(t, f.report().ViewerCapacity, 12)
		admitted := f.session
		f.session = f.shard.OpenSession()
		f.requireResponse(f.get(playlistPath), refusedResponse)

		f.session = admitted
		f.advance(slotTimeout)
		f.get(playlistPath)
		require.Zero(t, readCeilingKbps())
	})
}

func TestAllocationIsMaxMinFair(t *testing.T) {
	slow, fast, unresponsive := demand{1, 300e3, 700e3}, demand{1, 300e3, 5e6}, demand{1, 5e6, 5e6}
	demands := slices.Repeat([]demand{slow, fast, unresponsive}, 1000)
	result := allocate(demands, budget{target: 8e9, limit: 9e9, perViewer: 100e3}, budget{target: 1e12, limit: 1e12})
	assert.InEpsilon(t, 2e6, result.fairBitrate, 0.01)
	assert.InEpsilon(t, 3000*8/11.0, result.fullRateCapacity, 0.01)
	assert.InEpsilon(t, 3000*9/5.9, result.minRateCapacity, 0.01)
	assert.True(t, math.IsInf(allocate(demands, budget{target: 11e9}).fairBitrate, 1))
}

func TestCeilingsAverageTheFairBitrate(t *testing.T) {
	for fairBitrate, expected := range map[float64]float64{0: 300e3, 500e3: 500e3, 2500e3: 2500e3, math.Inf(1): 2800e3} {
		sum := 0
		for rank := range 1000 {
			sum += testLadder[selectCeiling(testLadder, fairBitrate, float64(rank)/1000)].Bitrate
		}
		assert.InEpsilon(t, expected, sum/1000, 0.01)
	}
}

func TestDemandFollowsThePlayer(t *testing.T) {
	start := time.Now()
	player := playback{ladder: testLadder, rungIndex: 2, isHTTP2: true, limitedAt: start, compliantAt: start}
	assert.Equal(t, demand{1, 300e3, 2800e3}, player.updateDemand(start, math.Inf(1)), "a new player may step up")
	now := start.Add(stepUpDuration)
	assert.Equal(t, demand{1, 300e3, 1400e3}, player.updateDemand(now, math.Inf(1)), "its link limits it")
	assert.Equal(t, demand{1, 300e3, 2800e3}, player.updateDemand(now, 1500e3), "the ceiling may limit it")
	assert.Equal(t, demand{1, 1400e3, 1400e3}, player.updateDemand(now.Add(stepDownDuration), 500e3), "it ignores the ceiling")
}

// recordLoad adds a constant load. congestedCount is out of 100 samples.
func recordLoad(estimator *capacityEstimator, duration time.Duration, bitrate int64, utilization float64, congestedCount, viewerCount int) {
	for range duration / time.Second {
		totals := estimator.previous
		totals.time = totals.time.Add(time.Second)
		totals.spareDuration += time.Duration((1 - utilization) * float64(time.Second))
		totals.SentSize += bitrate / 8
		totals.SampleCount, totals.CongestedCount = totals.SampleCount+100, totals.CongestedCount+congestedCount
		estimator.record(totals, viewerCount)
	}
}

func TestProcessorBudgetFollowsTheMeasuredCost(t *testing.T) {
	for _, bitrate := range []int64{5e9, 20e9} {
		var estimator capacityEstimator
		recordLoad(&estimator, 20*time.Second, bitrate, targetUtilization, 0, 1000)
		assert.InEpsilon(t, bitrate, estimator.processorBudget().target, 0.1)
	}
}

func TestOnlySharedCongestionLimitsTheNetworkBudget(t *testing.T) {
	var estimator capacityEstimator
	readBudget := func() float64 { return estimator.networkBudget(math.Inf(1)).target }
	recordLoad(&estimator, 5*time.Second, 1e9, 0, 40, 1000)
	recordLoad(&estimator, 5*time.Second, 1e9, 0, 100, 3)
	require.True(t, math.IsInf(readBudget(), 1))
	recordLoad(&estimator, 2*time.Second, 1e9, 0, 95, 1000)
	recordLoad(&estimator, 5*time.Second, 0.8e9, 0, 10, 1000)
	assert.InEpsilon(t, targetLinkUtilization*1e9, readBudget(), 0.02)
	recordLoad(&estimator, 2*linkProbeDuration, 1e9, 0, 10, 1000)
	assert.Greater(t, readBudget(), 2e9)
	assert.Less(t, estimator.networkBudget(math.Inf(1)).limit, 1e9)
}
