//go:build e2e

// Package sessions tests how broadcasts start, pause and end, and their cues.
package sessions

import (
	"testing"

	"vaselka/e2e/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }
