//go:build e2e

// Package ingest tests real encoders over RTMP, SRT and HTTP, with and without transcoding.
package ingest

import (
	"testing"

	"vaselka/e2e/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }
