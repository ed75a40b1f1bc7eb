//go:build e2e && linux

// Package calibration compares the lab's models with what they model, on the same traces: the stream-level TCP model
// with the kernel, and the hls.js baseline with hls.js in Chromium. It is a package of its own because the whole
// test process moves to a new network namespace. docs/testing/simulation.md has the commands and the results.
package calibration

import (
	"flag"
	"log"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/faults/namespace"
	"vaselka/internal/lab/network/trace"
)

const defaultDuration = 20 * time.Second

var (
	traceDirectory = flag.String("traces", "", "directory of trace sets (default: synthetic traces)")
	duration       = flag.Duration("duration", defaultDuration, "time that each trace is replayed for")
)

func TestMain(m *testing.M) {
	if err := namespace.Enter(); err != nil {
		log.Fatal(err)
	}
	m.Run()
}

func loadSets(t *testing.T) []trace.Set {
	if *traceDirectory == "" {
		return trace.GenerateSets(1, 16, *duration)
	}
	sets, err := trace.LoadSets(*traceDirectory)
	require.NoError(t, err)
	return sets
}
