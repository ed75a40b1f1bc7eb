//go:build e2e

// Package control tests the admin API, the cluster page, monitoring and webhooks.
package control

import (
	"testing"

	"vaselka/e2e/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }
