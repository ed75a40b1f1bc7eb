//go:build e2e

package docs

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
)

const (
	knownIssuesPath = "../../docs/known-issues.md"
	issueIDPattern  = `([A-Z]+-\d+)`
)

// listMatches returns the first group of each match of pattern.
func listMatches(pattern, text string) (matches []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		matches = append(matches, match[1])
	}
	return matches
}

func TestKnownIssuesListEachExpectedFailure(t *testing.T) {
	const namePattern = `(TestKnownIssue[A-Z]\w+)`
	page := harness.ReadTextFile(t, knownIssuesPath)
	source := harness.RunProgram(t, "git", "-C", "../..", "grep", "-hE", "Known(Issue|Error)", "--", "*_test.go", ":!internal/lab/ci")
	assert.ElementsMatch(t, listMatches(`(?m)^func `+namePattern, source), listMatches(namePattern, page))
	assert.Subset(t, listMatches(issueIDPattern, page), listMatches(`Known(?:Issue|Error)\(t, "`+issueIDPattern, source))
}

func TestReadmeListsEachKnownIssueInOrder(t *testing.T) {
	expectedIDs := listMatches(`(?m)^\| `+issueIDPattern+` \|`, harness.ReadTextFile(t, knownIssuesPath))
	require.NotEmpty(t, expectedIDs)
	assert.Equal(t, expectedIDs, listMatches(`(?m)^- `+issueIDPattern+`:`, harness.ReadTextFile(t, "../../README.md")))
}
