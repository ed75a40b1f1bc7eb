//go:build e2e

package faults

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
)

// logMutations each remove one rule of the channel log. The compiler's overlay applies them, so the product has no
// switch that turns a rule off.
var logMutations = []struct {
	name, file, original, replacement string
	// expected matches the violation that the simulation must report.
	expected string
}{
	{"commit after one copy", "partlog/follower.go",
		"return values[storeCount-copyCount]", "return values[storeCount-1]", "two copies|fresh barriers"},
	{"acknowledge after the seal", "partlog/replica.go",
		"if r.isSealed {\n\t\t\treturn", "if false {\n\t\t\treturn", "no loss|one name|fresh barriers"},
	{"skip the seal", "partlog/replica.go",
		"r.isSealed = true", "r.isSealed = false", "no loss|one name|fresh barriers"},
	{"trust a restarted store", "partlog/replica.go",
		"case request.TargetBootID != c.node.self.BootID:", "case false:", "no loss|one name|fresh barriers"},
	{"acknowledge after a failed sync", "partlog/replica.go",
		"r.isFailed || err != nil", "false", "two copies"},
	{"close with one report", "partlog/takeover.go",
		"selectedCount > len(t.reports)-copyCount", "selectedCount > 0", "no loss|one name|fresh barriers"},
	{"close at the lowest report", "partlog/takeover.go",
		"result.syncedCount > t.reports[sourceIndex].syncedCount", "result.syncedCount < t.reports[sourceIndex].syncedCount",
		"no loss|one name|fresh barriers"},
	{"skip the copies", "partlog/copier.go",
		"for index := start; index < end; index++", "for index := end; index < end; index++", "two copies"},
	{"commit after the final report", "partlog/writer.go",
		"return w.channel.finalReport != nil || ", "return ", "no loss|one name|fresh barriers"},
	{"confirm with an earlier round", "partlog/barrier.go",
		"round: w.round + 1", "round: 0", "fresh barriers"},
	{"report absence from a stale cache", "partlog/watch.go",
		"n.takeAbsenceChecks(uptime + clockOffset)", "n.takeAbsenceChecks(uptime + clockOffset + time.Second)", "fresh barriers"},
	{"ignore the lease", "partlog/barrier.go",
		"w.node.readClock() >= leaseEnd", "false", "fresh barriers"},
	{"skip the fence delay", "partlog/lease.go",
		"return duration * 5 / 4", "return 0", "fresh barriers"},
	{"grant a revoked lease", "partlog/lease.go",
		"isRevoked := c != nil &&", "isRevoked := false &&", "fresh barriers"},
	{"grant a lease after a restart", "partlog/lease.go",
		"Uptime() > calculateFenceDelay(leaseDuration)", "Uptime() > 0", "fresh barriers"},
	{"commit without the required store", "partlog/follower.go",
		"min(getValue(f), limit)", "min(getValue(f), limit|math.MaxUint64)", "no loss|one name|fresh barriers"},
	{"pass the sequence limit", "partlog/follower.go",
		"record.Sequence > w.channel.state.SequenceLimit", "false", "increasing positions"},
	{"serve history beyond the end", "partlog/history.go",
		"return g.EndIndex", "return 1 << 60", "two copies|one name"},
	{"serve a single copy of an old timeline", "partlog/history.go",
		"n.countMachines(r.holders) >= copyCount", "true", "two copies"},
	{"drop a member that a commit depends on", "partlog/maintenance.go",
		"return f.syncedCount < w.committedCount", "return false", "no loss|one name|fresh barriers"},
	{"share a machine", "partlog/placement.go",
		"option.Machine == chosen[len(chosen)-1].Machine", "option.Name == chosen[len(chosen)-1].Name", "placement"},
	{"trust a cached stream key", "partlog/swap_queue.go",
		"ChannelRevision: c.findOldestChannelRevision()", "ChannelRevision: 0", "lasting changes"},
	{"let a session outlive its broadcast", "partlog/acquire.go",
		"return r.ContinuesBroadcast &&", "return false &&", "lasting changes"},
	{"lose the end with the stores", "partlog/transition.go",
		"decodeHeader(s.EndHeader)", "decodeHeader(nil)", "lasting changes|no loss"},
	{"release the previous broadcast's window", "partlog/channel.go",
		"&& c.state.Predecessor != nil:", "&& false:", "no loss: a broadcast without a record"},
	{"send a record before etcd has its ladder", "partlog/follower.go",
		" || w.channel.state.isProvenEmpty()", "", "no loss|one name|fresh barriers"},
	{"pass the discontinuity reserve", "partlog/discontinuity.go",
		"count > f.knownDiscontinuityCount+discontinuityReserve", "f == nil", "increasing discontinuities"},
	{"lose the events of a takeover", "partlog/transition.go",
		"slices.Concat(s.unqueuedEvents, events)", "slices.Concat(events)", "events: "},
	{"add an event twice", "partlog/transition.go",
		"s.EventPosition = events[len(events)-1].Position", "s.EventPosition = events[0].Position", "events: "},
	{"commit without the region lease", "partlog/writer.go",
		" || now >= w.findRegionLeaseEnd()", "", "one writer"},
	{"skip the region's fence delay", "partlog/region_fence.go",
		"now-grantedAt >= calculateFenceDelay(regionLeaseDuration)", "now >= grantedAt", "one writer|fresh barriers"},
	{"use a revoked region lease", "partlog/region_lease.go",
		"a != nil && a.revokedEpoch < lease.Epoch", "a != nil", "one writer|fresh barriers"},
	{"use the region lease of an earlier process", "partlog/region_lease.go",
		" || message.TargetBootID != n.self.BootID", "", "one writer|fresh barriers"},
	{"skip the sync", "partlog/store/store.go",
		"err = file.Sync()", "err = nil", "does not serve|its proven end is"},
}

// TestRemovedRulesMatchTheSource makes the gate notice a change of a line that a mutation replaces.
func TestRemovedRulesMatchTheSource(t *testing.T) {
	for _, mutation := range logMutations {
		source := harness.ReadTextFile(t, filepath.Join("../../internal", mutation.file))
		assert.Equal(t, 1, strings.Count(source, mutation.original), "occurrences of %q in %s", mutation.original, mutation.file)
	}
}

//ci:extended injected bugs
//ci:cores 4
func TestSimulationDetectsRemovedRules(t *testing.T) {
	violationPattern := regexp.MustCompile(`seed \d+ at \S+ violation: .{0,120}`)
	for _, mutation := range logMutations {
		t.Run(mutation.name, func(t *testing.T) {
			path, err := filepath.Abs(filepath.Join("../..", "internal", mutation.file))
			require.NoError(t, err)
			source := harness.ReadTextFile(t, path)
			require.Equal(t, 1, strings.Count(source, mutation.original), "the mutation must match once")
			overlayPath := writeOverlay(t, map[string]string{path: strings.Replace(source, mutation.original, mutation.replacement, 1)})

			testName := "TestSeeds"
			if strings.Contains(mutation.name, "region") {
				testName = "TestRegionalSeeds"
			}
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlayPath, "-vet=off",
				"vaselka/internal/partlog/simulation", "-run", testName, "-seeds", "20000").CombinedOutput()
			violations := strings.Join(violationPattern.FindAllString(string(output), -1), "\n")
			require.Regexp(t, mutation.expected, violations, "output: %s", output)
			t.Log(violations)
		})
	}
}
