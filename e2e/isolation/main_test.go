//go:build e2e

// Package isolation tests that a misbehaving host, viewer or node does not harm others.
package isolation

import (
	"testing"

	"vaselka/e2e/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }
