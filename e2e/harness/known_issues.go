//go:build e2e

package harness

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// ExpectKnownIssue ends a test that is expected to fail, whose name starts with TestKnownIssue. id is its entry in the
// docs/known-issues.md. violation must be nil unless the run had that entry's exact symptom, so that a fix or another symptom fails the test.
func ExpectKnownIssue(t *testing.T, id string, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatalf("%s did not show its symptom. If it is fixed, make this test assert the right result, and update docs/known-issues.md.", id)
	}
	t.Skipf("expected failure of %s: %v", id, violation)
}

// ExpectKnownError is ExpectKnownIssue for a symptom that is an error whose text matches the regular expression pattern.
func ExpectKnownError(t *testing.T, id string, err error, pattern string) {
	t.Helper()
	if err != nil {
		require.Regexp(t, pattern, err.Error(), "%s has another symptom", id)
	}
	ExpectKnownIssue(t, id, err)
}

// WatchForKnownIssue ends the test of a bug that shows too rarely to be expected. The test fails if it shows, which keeps the logs.
func WatchForKnownIssue(t *testing.T, id string, violation error) {
	t.Helper()
	require.NoError(t, violation, "%s showed", id)
}

// DescribeViolation returns nil unless isViolated.
func DescribeViolation(isViolated bool, format string, arguments ...any) error {
	if !isViolated {
		return nil
	}
	return fmt.Errorf(format, arguments...)
}
