//go:build e2e

// Package storage tests full, hung and lost disks of the origins.
package storage

import (
	"testing"

	"vaselka/e2e/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }
