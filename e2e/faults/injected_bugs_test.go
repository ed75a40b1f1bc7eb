//go:build e2e

package faults

import (
	"cmp"
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/lab/check/checker"
)

const bugVariable = "INJECTED_BUG"

// injectedBug is a defect of the server, and a scenario in which it breaks a promise.
type injectedBug struct {
	name string
	// edits change the server's source. In their new text, BUG is true if this bug is switched on.
	edits     []sourceEdit
	fault     string
	needsRoot bool
	// duration is that of the scenario, if the default is too short.
	duration      time.Duration
	archiverCount int
	promise       checker.Promise
	rule          string
}

type sourceEdit struct{ path, oldText, newText string }

var injectedBugs = []injectedBug{{
	name: "advertise after one copy",
	edits: []sourceEdit{{"internal/partlog/follower.go", "return values[storeCount-copyCount]",
		"return values[choose(BUG, storeCount-1, storeCount-copyCount)]"}},
	fault:   "{action: pause, targets: [store, store], duration: 2s}",
	promise: checker.P1, rule: "advertised before two copies",
}, {
	name: "skip the sync",
	edits: []sourceEdit{
		{"internal/partlog/store/sync_linux.go", "Sync() error {", "Sync() error { if BUG { return nil }"},
		// A loop device has no volatile cache, so only the page cache can lose an unsynced write.
		{"internal/partlog/store/sync_linux.go", "(isEnabled bool) {", "(isEnabled bool) { if BUG { return }"},
	},
	fault: "{action: power_loss, targets: [all]}", needsRoot: true, duration: 18 * time.Second,
	promise: checker.P1, rule: "advertised name not retrievable",
}, {
	name: "skip the seal",
	edits: []sourceEdit{{"internal/partlog/takeover.go", "if member.IsRemoved {", `if BUG {
		t.addReport(index, &report{status: StatusOK, syncedCount: c.state.FirstIndex, committedCount: c.state.FirstIndex})
	} else if member.IsRemoved {`}},
	fault:   "{action: kill, targets: [writer, relay, edge]}",
	promise: checker.P2, rule: "number changed meaning",
}, {
	name: "renumber",
	edits: []sourceEdit{{"internal/partlog/transition.go", "next.FirstIndex, next.PreviousHeader = 0, nil",
		"if BUG { next.FirstSequence, next.ChannelFirstSequence, next.ClosedGenerations = 1000, 0, nil }; next.FirstIndex, next.PreviousHeader = 0, nil"}},
	fault:   "{action: kill, targets: [writer, store, relay, edge]}",
	promise: checker.P2, rule: "playlist went backwards",
}, {
	name: "skip the barrier",
	edits: []sourceEdit{
		{"internal/delivery/edge/snapshot.go", "return s.channel.config.isRecent(s.ConfirmedAt,", "return BUG || s.channel.config.isRecent(s.ConfirmedAt,"},
		{"internal/delivery/edge/snapshot.go", "return s.ConfirmedAt.After(arrival)", "return BUG || s.ConfirmedAt.After(arrival)"},
		{"internal/delivery/edge/access.go", "return (current.IsDeleted || !e.channels.config.isRecent(",
			"return !BUG && (current.IsDeleted || !e.channels.config.isRecent("},
	},
	fault: "{action: partition, targets: [edge], direction: cluster, duration: 3s}", needsRoot: true,
	promise: checker.P3, rule: "stale playlist",
}, {
	name:    "answer late",
	edits:   []sourceEdit{{"internal/delivery/edge/waiter.go", "return blockingHold", "return choose(BUG, time.Second, blockingHold)"}},
	fault:   "{action: stall_uplink, duration: 3s}",
	promise: checker.P3, rule: "answered late",
}, {
	name: "drop the marks of a loss",
	edits: []sourceEdit{
		{"internal/origin/packager/loss.go", "p.emitRecord(&media.Record{Header: header}, Progress{}, now)",
			"if !BUG { p.emitRecord(&media.Record{Header: header}, Progress{}, now) }"},
		{"internal/origin/packager/part.go", "isAtAnchor {\n\t\theader.DiscontinuityCount++", "isAtAnchor { if !BUG { header.DiscontinuityCount++ }"},
	},
	fault:   "{action: stall_uplink, duration: 3s}",
	promise: checker.P4, rule: "unmarked loss or session change",
}, {
	name: "hold frames back",
	edits: []sourceEdit{{"internal/origin/packager/part.go", "slowest < cut.endTime-alignmentTolerance",
		"slowest < cut.endTime-alignmentTolerance+choose[int64](BUG, 3*media.Timescale, 0)"}},
	promise: checker.P5, rule: "median latency too high",
}, {
	name:  "record without a spool",
	edits: []sourceEdit{{"internal/archive/archiver/spool.go", "limit := s.getLimit()\n", "limit := choose[int64](BUG, 0, s.getLimit())\n"}},
	fault: "{action: fail_archive, duration: 7s}", duration: 40 * time.Second, archiverCount: 1,
	promise: checker.P6, rule: "listed part replaced by a gap",
}}

// TestCheckerReportsInjectedBugs shows that the checker can fail. If it cannot apply an edit, the code under it has
// changed: write the same bug for the new code.
//
//ci:extended injected bugs
//ci:cores 4
func TestCheckerReportsInjectedBugs(t *testing.T) {
	faultyExecutable := buildFaultyExecutable(t)
	for _, bug := range injectedBugs {
		t.Run(bug.name, func(t *testing.T) {
			if bug.needsRoot {
				harness.SkipUnlessRoot(t)
			}
			t.Parallel()
			run := runFaultScenario(t, faultyExecutable, fmt.Sprintf(`
duration: %v
shaper: none
probes: 0
cluster: {controls: 1, origins: 3, relays: 1, archivers: %d}
audiences: [{viewers: 3}]
faults: [%s]`, cmp.Or(bug.duration, 12*time.Second), bug.archiverCount, bug.fault), bugVariable+"="+bug.name)
			require.Error(t, run.exitErr, run.output)
			require.Contains(t, run.Check.Promises[bug.promise].ViolationCounts, bug.rule, run.output)
			require.Contains(t, harness.RunFailingVaselka(t, "check", run.historyDirectory), bug.rule)
		})
	}
}

// TestInjectedBugsCompile makes the gate notice a change of a line that a bug replaces.
//
//ci:cores 4
func TestInjectedBugsCompile(t *testing.T) { buildFaultyExecutable(t) }

// buildFaultyExecutable builds the product with every bug behind a switch. An overlay keeps them out of the tree.
func buildFaultyExecutable(t *testing.T) string {
	root, err := filepath.Abs("../..")
	require.NoError(t, err)
	sources := map[string]string{}
	for _, bug := range injectedBugs {
		for _, edit := range bug.edits {
			path := filepath.Join(root, edit.path)
			if sources[path] == "" {
				sources[path] = harness.ReadTextFile(t, path)
			}
			require.Equal(t, 1, strings.Count(sources[path], edit.oldText), "occurrences of %q in %s", edit.oldText, edit.path)
			newText := strings.ReplaceAll(edit.newText, "BUG", fmt.Sprintf("(injectedBug == %q)", bug.name))
			sources[path] = strings.Replace(sources[path], edit.oldText, newText, 1)
			sources[filepath.Join(filepath.Dir(path), "injected_bug.go")] = fmt.Sprintf(`package %s
import "os"
var injectedBug = os.Getenv(%q)
func choose[T any](isBug bool, wrong, right T) T { if isBug { return wrong }; return right }
`, filepath.Base(filepath.Dir(path)), bugVariable)
		}
	}
	executable := filepath.Join(t.TempDir(), "vaselka")
	harness.RunProgram(t, "go", "build", "-overlay", writeOverlay(t, sources), "-o", executable, "vaselka/cmd/vaselka")
	return executable
}

// writeOverlay returns a file for the go command's -overlay flag. sources maps absolute paths to their new content.
func writeOverlay(t *testing.T, sources map[string]string) string {
	t.Helper()
	replacements := map[string]string{}
	for path, source := range sources {
		replacements[path] = harness.WriteTemporaryFile(t, filepath.Base(path), source)
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	return harness.WriteTemporaryFile(t, "overlay.json", string(overlay))
}
