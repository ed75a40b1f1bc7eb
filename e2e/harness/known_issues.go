//go:build e2e

package harness

import (
	"fmt"
	"testing"
)

// ExpectKnownIssue ends a test that is expected to fail, whose name starts with TestKnownIssue. id is its entry in the
// README, and violation is nil if the bug did not show in this run. Only a failed set-up fails such a test.
func ExpectKnownIssue(t *testing.T, id string, violation error) {
	t.Helper()
	if violation != nil {
		t.Skipf("expected failure of %s: %v", id, violation)
	}
	t.Logf("%s did not show in this run", id)
}

// DescribeViolation returns nil unless isViolated.
func DescribeViolation(isViolated bool, format string, arguments ...any) error {
	if !isViolated {
		return nil
	}
	return fmt.Errorf(format, arguments...)
}
