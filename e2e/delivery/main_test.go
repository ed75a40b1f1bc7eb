//go:build e2e

// Package delivery tests edges with stock clients and behind Varnish.
package delivery

import (
	"testing"

	"vaselka/e2e/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }
