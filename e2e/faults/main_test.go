//go:build e2e

// Package faults tests the promises under injected faults, and that the checker and the simulation detect injected bugs.
package faults

import (
	"testing"

	"vaselka/e2e/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }
