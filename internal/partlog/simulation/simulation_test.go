package simulation

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	seedCount      = flag.Uint64("seeds", 2000, "number of seeds to simulate")
	firstSeed      = flag.Uint64("first-seed", 1, "first seed to simulate")
	printingEvents = flag.Bool("events", false, "print the faults, etcd writes and writer events of each run")
)

// violation is the panic value that ends a run.
type violation string

// runSeed returns how often each outcome occurred, and the violation or panic that ended the run, if any.
func runSeed(buildWorld func(seed uint64) *world, seed uint64) (outcomes map[string]int, err error) {
	w := buildWorld(seed)
	defer func() {
		outcomes = w.outcomes
		switch failure := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("seed %d at %v: violation: %s", seed, w.now, failure)
		default:
			err = fmt.Errorf("seed %d at %v: panic: %v\n%s", seed, w.now, failure, debug.Stack())
		}
	}()
	w.run()
	return nil, nil
}

func TestSeeds(t *testing.T) { runSeeds(t, newWorld, *seedCount, requiredOutcomes) }

func runSeeds(t *testing.T, buildWorld func(seed uint64) *world, count uint64, requiredOutcomes []string) {
	// The live heap is tiny, so the default setting would spend half of the time collecting.
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	var startedCount atomic.Uint64
	var workers sync.WaitGroup
	var mutex sync.Mutex
	totals := map[string]int{}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for offset := startedCount.Add(1) - 1; offset < count && !t.Failed(); offset = startedCount.Add(1) - 1 {
				outcomes, err := runSeed(buildWorld, *firstSeed+offset)
				assert.NoError(t, err)
				mutex.Lock()
				for name, count := range outcomes {
					totals[name] += count
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%12d %s", totals[name], name)
	}
	if *seedCount >= 1000 && !t.Failed() {
		for _, name := range requiredOutcomes {
			assert.Positive(t, totals[name], "no seed reached %q", name)
		}
	}
}

// requiredOutcomes keeps a change of the fault model from silently removing a case.
var requiredOutcomes = []string{
	"takeover: encoder", "takeover: abandoned", "takeover: handover", "takeover: stores", "takeover that commits copies",
	"abandoned timeline", "abandoned timeline whose writer still runs", "released timeline", "reverted timeline", "recreated channel",
	"raised sequence limit", "swap applied after its timeout", "confirmed barrier", "history check", "damaged file",
	"ended watch", "proven absence", "dropped member", "required store", "swap for a revoked key", "session of an ended broadcast",
	"event: broadcast.ended", "event: broadcast.away", "event: cue.updated", "coalesced event",
	"lost timeline with proven discontinuities", "batch of swaps",
}

func TestSeedReproducesItsRun(t *testing.T) {
	for seed := range uint64(24) {
		buildWorld := newWorld
		if seed >= 20 {
			buildWorld = newRegionalWorld
		}
		first, err := runSeed(buildWorld, seed)
		require.NoError(t, err)
		second, _ := runSeed(buildWorld, seed)
		require.Equal(t, first, second, "seed %d", seed)
	}
}

func TestKnownIssueSeriesOfShortSegmentsDropsARetainedGeneration(t *testing.T) {
	_, err := runSeed(newWorld, 7200028929)
	if assert.ErrorContains(t, err, "does not serve index", "if the seed passes, check whether the bug is fixed or the seed's run has changed") {
		t.Skipf("expected failure of HANG-608: %v", err)
	}
}
