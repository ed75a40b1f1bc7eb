//go:build e2e

package docs

import (
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
)

func TestKnownIssuesListEachExpectedFailure(t *testing.T) {
	listIDs := func(pattern string, paths ...string) (ids []string) {
		for _, path := range paths {
			for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(harness.ReadTextFile(t, path), -1) {
				ids = append(ids, match[1])
			}
		}
		return slices.Compact(slices.Sorted(slices.Values(ids)))
	}
	testPaths, err := filepath.Glob("../*/*_test.go")
	require.NoError(t, err)
	assert.Equal(t, listIDs(`Known(?:Issue|Error)\(t, "([A-Z]+-\d+)"`, testPaths...), listIDs(`(?m)^\| ([A-Z]+-\d+) \|`, "../../docs/known-issues.md"))
}
