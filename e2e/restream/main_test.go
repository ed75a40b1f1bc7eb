//go:build e2e

// Package recording tests archivers, their stores, and the history of broadcasts.
package restream

import (
	"testing"

	"vaselka/e2e/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }
