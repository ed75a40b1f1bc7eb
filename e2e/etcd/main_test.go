//go:build e2e

// Package etcd tests the membership, the recovery and the load of etcd.
package etcd

import (
	"testing"

	"vaselka/e2e/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }
