//go:build e2e

// Package watch tests the watch page and other players in real browsers.
package watch

import (
	"testing"

	"vaselka/e2e/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }
