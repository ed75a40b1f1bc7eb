//go:build e2e

// Package replay tests rewind, replay, clips and thumbnails with real clients.
package replay

import (
	"testing"

	"vaselka/e2e/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }
