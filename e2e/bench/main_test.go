//go:build e2e

// Package bench tests the commands that generate load and simulate links.
package bench

import (
	"testing"

	"vaselka/e2e/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }
