package transcoder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"vaselka/internal/media"
	"vaselka/internal/media/bitstream"
)

const fiveRungs media.RungSet = 0b11111

func buildFullHDJob() *job {
	source := sourceFormat{PictureFormat: bitstream.PictureFormat{Width: 1920, Height: 1080, PixelAspectRatio: 1}}
	return &job{Source: source, Rungs: fitLadder(DefaultLadder, source.displaySize())}
}

func buildClaim(rungs media.RungSet, viewerCount int) *claim {
	return &claim{job: buildFullHDJob(), audience: media.Audience{Rungs: rungs, ViewerCount: viewerCount}, costFactor: 1, current: encoding{fiveRungs, effortNormal}}
}

func TestEncodingFollowsTheAudienceAndTheCapacity(t *testing.T) {
	idle, tiny, large, larger := buildClaim(0, 0), buildClaim(0b01000, 2), buildClaim(fiveRungs, 500), buildClaim(fiveRungs, 9000)
	claims := []*claim{idle, tiny, large, larger}
	sumCores := func(encodings ...encoding) (cores float64) {
		for _, next := range encodings {
			cores += idle.job.estimateCores(DefaultEncoder, next)
		}
		return cores + 0.001
	}
	for name, expected := range map[string][]encoding{
		"no spare cores":                 {{1, effortNormal}, {0b01001, effortNormal}, {fiveRungs, effortNormal}, {fiveRungs, effortNormal}},
		"effort goes before any rung":    {{1, effortLow}, {0b01001, effortLow}, {fiveRungs, effortLow}, {fiveRungs, effortLow}},
		"small audiences lose theirs":    {{1, effortLow}, {1, effortLow}, {0b01111, effortLow}, {fiveRungs, effortLow}},
		"every channel keeps its lowest": {{1, effortLow}, {1, effortLow}, {1, effortLow}, {1, effortLow}},
	} {
		granted := allocateCores(DefaultEncoder, sumCores(expected...), claims)
		require.Equal(t, expected, []encoding{granted[idle], granted[tiny], granted[large], granted[larger]}, name)
	}
	for capacityCores, expected := range map[float64][]effort{8: {effortNormal, effortNormal, effortHigh}, 100: {effortNormal, effortHigh, effortHigh}} {
		granted := allocateCores(DefaultEncoder, capacityCores, claims)
		require.Equal(t, expected, []effort{granted[tiny].Effort, granted[large].Effort, granted[larger].Effort}, "%g cores", capacityCores)
	}
}

func TestAllocationFitsTheNodeAndSettles(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		capacityCores := rapid.Float64Range(0, 20).Draw(t, "capacityCores")
		claims := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) *claim {
			drawn := buildClaim(media.RungSet(rapid.Byte().Draw(t, "rungs")), rapid.IntRange(0, 400).Draw(t, "viewerCount"))
			drawn.costFactor = rapid.Float64Range(0.3, 2).Draw(t, "costFactor")
			return drawn
		}), 1, 8).Draw(t, "claims")
		for range 2*len(claims) + 2 {
			usedCores, minCores, isChanged := 0.0, 0.0, false
			for next, granted := range allocateCores(DefaultEncoder, capacityCores, claims) {
				require.Equal(t, media.RungSet(1), granted.Rungs&^(next.audience.Rungs&fiveRungs&^1))
				usedCores += next.costFactor * next.job.estimateCores(DefaultEncoder, granted)
				minCores += next.costFactor * next.job.estimateCores(DefaultEncoder, encoding{1, effortLow})
				isChanged, next.current = isChanged || granted != next.current, granted
			}
			if require.LessOrEqual(t, usedCores, max(capacityCores, minCores)+1e-9); !isChanged {
				return
			}
		}
		t.Fatal("the encodings keep changing")
	})
}

func TestHighEffortGivesWayToANewHost(t *testing.T) {
	pool, reserved, work := newTestPool(), &reservation{channel: "shop"}, buildFullHDJob()
	pool.Encoder = DefaultEncoder
	high := encoding{fiveRungs, effortHigh}
	require.NoError(t, pool.reserve(reserved, pool.estimateLadderCores(work)))
	pool.selectEncoding(reserved, work, media.Audience{Rungs: fiveRungs, ViewerCount: 1000}, 0, high)
	pool.recordUsage(reserved, work.estimateCores(DefaultEncoder, high))
	require.NoError(t, pool.reserve(&reservation{channel: "other"}, pool.estimateLadderCores(work)))
}

func TestAudienceGrowsAtOnceAndShrinksAfterItsHold(t *testing.T) {
	var hold audienceHold
	start := time.Unix(1e9, 0)
	require.Equal(t, media.AllRungs, hold.getAudience(start).Rungs)
	hold.addReport(media.Audience{}, start)
	require.Equal(t, media.AllRungs, hold.getAudience(start).Rungs)
	require.Zero(t, hold.getAudience(start.Add(startHoldDuration)))

	watched, leaveTime := media.Audience{Rungs: 0b101, ViewerCount: 200}, start.Add(time.Hour)
	hold.addReport(watched, start.Add(time.Minute))
	require.Equal(t, watched, hold.getAudience(start.Add(time.Minute)))
	hold.addReport(media.Audience{Rungs: 1, ViewerCount: 100}, leaveTime)
	hold.addReport(media.Audience{Rungs: 1, ViewerCount: 3}, leaveTime.Add(time.Second))
	require.Equal(t, watched, hold.getAudience(leaveTime.Add(audienceHoldDuration-1)))
	require.Equal(t, media.Audience{Rungs: 1, ViewerCount: 3}, hold.getAudience(leaveTime.Add(audienceHoldDuration)))
}

// simulateGovernor encodes frames in virtual time, with the cores that getCores returns. It changes the encoding at keyframes,
// and returns the longest wait of a frame and the encoding of each second.
func simulateGovernor(secondCount int, getCores func(elapsed time.Duration) float64) (maxWait time.Duration, encodings []encoding) {
	var subject governor
	own, start := buildClaim(fiveRungs, 1000), time.Unix(1e9, 0)
	now := start
	for index := range secondCount * 30 {
		frame := &frameCommand{StartTime: int64(index) * frameDuration, planTime: start.Add(time.Duration(index) * frameInterval)}
		now = now.Add(max(frame.planTime.Sub(now), 0))
		isOverloaded := subject.addFrame(frame, own.job.estimateCores(DefaultEncoder, own.current), now)
		own.maxEstimate, maxWait = subject.maxEstimate, max(maxWait, now.Sub(frame.planTime))
		granted := allocateCores(DefaultEncoder, 100, []*claim{own})[own]
		if granted != own.current && (index%30 == 0 || isOverloaded && index%30 <= 15 && granted.Rungs == own.current.Rungs) {
			own.current = granted
			subject.restartPeriod()
		}
		if index%30 == 0 {
			encodings = append(encodings, own.current)
		}
		now = now.Add(time.Duration(float64(frameInterval) * own.job.estimateCores(DefaultEncoder, own.current) / getCores(now.Sub(start))))
	}
	return maxWait, encodings
}

func TestPipelineWithoutCPUTimeLowersItsEffortThenItsRungsAndRecovers(t *testing.T) {
	maxWait, encodings := simulateGovernor(900, func(elapsed time.Duration) float64 {
		return []float64{4, 1.6, 1.6, 0.9, 4, 4, 4, 4, 4, 4}[elapsed/(100*time.Second)]
	})
	require.Less(t, maxWait, slowStaleAge, "the shedder would skip frames")
	counts := map[encoding]int{}
	for _, next := range encodings[100:300] {
		require.Equal(t, fiveRungs, next.Rungs)
		counts[next]++
	}
	require.Greater(t, counts[encoding{fiveRungs, effortNormal}], 180)
	require.Equal(t, media.RungSet(0b01111), encodings[350].Rungs)
	require.Equal(t, encoding{fiveRungs, effortHigh}, encodings[899])
}

func TestSingleStallKeepsTheEffort(t *testing.T) {
	_, encodings := simulateGovernor(20, func(elapsed time.Duration) float64 {
		if elapsed/frameInterval == 200 {
			return 0.1
		}
		return 4
	})
	for _, next := range encodings {
		require.Equal(t, encoding{fiveRungs, effortHigh}, next)
	}
}
