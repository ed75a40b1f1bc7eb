//go:build e2e

// Package release tests installation, the documented deployment, and the stored data of earlier releases.
package release

import (
	"testing"

	"vaselka/e2e/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }
