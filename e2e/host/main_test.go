//go:build e2e

// Package host tests the host page and WHIP, with a browser as the encoder.
package host

import (
	"testing"

	"vaselka/e2e/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }
