//go:build e2e

// Package kubernetes tests the Helm chart against Kubernetes's own API server, controllers and scheduler.
package kubernetes

import (
	"testing"

	"vaselka/e2e/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }
