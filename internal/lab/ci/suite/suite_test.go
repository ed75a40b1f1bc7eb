package suite

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/ci/jobs"
)

func parseSource(t *testing.T, source string) ([]endToEndTest, error) {
	path := filepath.Join(t.TempDir(), "a_test.go")
	require.NoError(t, os.WriteFile(path, []byte("package a\n\n"+source), 0o600))
	return parseTestFile(path, "a")
}

func listNames(all []jobs.Job) (names []string) {
	for _, job := range all {
		names = append(names, job.Name)
	}
	return names
}

func TestDirectivesAndNamesChooseTheSuiteAndTheCores(t *testing.T) {
	tests, err := parseSource(t, `
func TestMain() {}
func TestPlain() {}
func BenchmarkPlain() {}
func (r receiver) TestMethod() {}

// TestSlow has a comment.
//
//ci:extended time target
//ci:cores 4
func TestSlow() {}
func TestKnownIssueBug() {}`)
	require.NoError(t, err)
	assert.Equal(t, []endToEndTest{{"a", "TestPlain", false, 2}, {"a", "TestSlow", true, 4}, {"a", "TestKnownIssueBug", true, 2}}, tests)
}

func TestDirectiveWithoutEffectIsAnError(t *testing.T) {
	for _, source := range []string{
		"//ci:extended\nfunc TestA() {}", "// ci:extended reason\nfunc TestA() {}", "//ci:extend reason\nfunc TestA() {}",
		"//ci:cores 0\nfunc TestA() {}", "//ci:cores 4\n\nfunc TestA() {}", "//ci:cores 4\nfunc helper() {}",
	} {
		_, err := parseSource(t, source)
		assert.ErrorContains(t, err, "a_test.go:3:1: directive", source)
	}
}

func TestPatternsSelectAreasAndNames(t *testing.T) {
	all := []jobs.Job{{Name: "etcd/TestA"}, {Name: "etcd/TestKnownIssueB"}, {Name: "race/internal/etcd"}, {Name: "web"}}
	for patterns, expected := range map[string][]string{
		"":                  listNames(all),
		"etcd":              {"etcd/TestA", "etcd/TestKnownIssueB"},
		"*/TestKnownIssue*": {"etcd/TestKnownIssueB"},
		"web race/internal": {"race/internal/etcd", "web"},
	} {
		selected, err := Suite{Checks: all}.Select(strings.Fields(patterns))
		require.NoError(t, err)
		assert.Equal(t, expected, listNames(selected.Checks), patterns)
	}
	_, err := Suite{Checks: all}.Select([]string{"web", "etc"})
	assert.ErrorContains(t, err, `pattern "etc" matches no job`)
}

func TestSelectionKeepsOnlyThePreparationsThatItNeeds(t *testing.T) {
	selected, err := Suite{
		Preparations: []jobs.Job{{Name: "prepare/binaries"}, {Name: "prepare/programs"}, {Name: "prepare/race"}},
		Checks:       []jobs.Job{{Name: "etcd/TestA"}, {Name: "race/player"}},
	}.Select([]string{"etcd"})
	require.NoError(t, err)
	assert.Equal(t, []string{"prepare/binaries", "prepare/programs"}, listNames(selected.Preparations))
}

func TestOnlyCompletedJobsChangeTheRecordedDurations(t *testing.T) {
	durations, path := Durations{"failed": 7}, filepath.Join(t.TempDir(), "durations.json")
	durations.Update([]jobs.Result{
		{Name: "passed", Status: jobs.StatusPassed, Duration: 1500 * time.Millisecond}, {Name: "failed", Status: jobs.StatusFailed, Duration: time.Hour},
	})
	require.NoError(t, durations.Write(path))
	durations, err := ReadDurations(path)
	require.NoError(t, err)
	all := []jobs.Job{{Name: "passed"}, {Name: "failed"}, {Name: "new"}}
	durations.Apply(all)
	assert.Equal(t, []time.Duration{2 * time.Second, 7 * time.Second, defaultDuration},
		[]time.Duration{all[0].ExpectedDuration, all[1].ExpectedDuration, all[2].ExpectedDuration})
}

// The expected names come from the text of the files, so that a build constraint or a directory cannot hide a test from both suites.
func TestEachEndToEndTestIsInExactlyOneSuite(t *testing.T) {
	root, err := filepath.Abs("../../../..")
	require.NoError(t, err)
	t.Setenv("GOOS", "linux")
	gate, err := Config{Root: root}.ListGate()
	require.NoError(t, err)
	extended, err := Config{Root: root}.ListExtended()
	require.NoError(t, err)
	names := listNames(slices.Concat(gate.Checks, extended.Checks))

	var expected []string
	pattern := regexp.MustCompile(`(?m)^func (Test\w*)\(\w+ \*testing\.T\)`)
	require.NoError(t, filepath.WalkDir(filepath.Join(root, "e2e"), func(path string, _ os.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		for _, match := range pattern.FindAllStringSubmatch(string(source), -1) {
			expected = append(expected, filepath.Base(filepath.Dir(path))+"/"+match[1])
		}
		return err
	}))
	require.NotEmpty(t, expected)
	assert.Subset(t, names, expected)
	assert.Len(t, slices.Compact(slices.Sorted(slices.Values(names))), len(names), "a name occurs twice")
	assert.Contains(t, listNames(extended.Checks), "scenarios/origin-crash")
	assert.NotContains(t, names, "scenarios/soak")
}
