//go:build linux

package edgebench

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"vaselka/internal/lab/experiment/affinity"
)

// Options are the settings that all trials share.
type Options struct {
	// Executable is the vaselka binary under test.
	Executable string
	// Directory receives a temporary directory for the clusters and the static files. It should be in memory.
	Directory string
	// The last ServerCoreCount cores of the process's affinity mask run the server under test, the preceding
	// ClusterCoreCount run the encoders and the other nodes, and the rest run the viewers.
	ServerCoreCount, ClusterCoreCount int
	// Window is the measured part of a trial.
	Window time.Duration
	// Progress receives one line per trial.
	Progress io.Writer
}

type coreAssignment struct {
	server, cluster, viewers affinity.Cores
}

// Testbed owns the cores, the files and the clusters of a series of trials.
type Testbed struct {
	options   Options
	cores     coreAssignment
	directory string
	// clusters has one entry per binary that a trial has used.
	clusters map[string]*cluster
}

// NewTestbed divides the cores, and pins the calling process to those of the viewers.
func NewTestbed(options Options) (*Testbed, error) {
	cores, err := affinity.ListAllowedCores()
	if err != nil {
		return nil, err
	}
	slices.Reverse(cores) // The first cores handle most interrupts.
	serverEnd, clusterEnd := options.ServerCoreCount, options.ServerCoreCount+options.ClusterCoreCount
	if serverEnd < 1 || clusterEnd <= serverEnd || clusterEnd >= len(cores) {
		return nil, fmt.Errorf("%d server cores and %d cluster cores of %d: server, cluster and viewers each need one",
			options.ServerCoreCount, options.ClusterCoreCount, len(cores))
	}
	if options.Window < time.Second {
		return nil, fmt.Errorf("the window is %v, expected at least 1s", options.Window)
	}
	testbed := &Testbed{
		options:  options,
		cores:    coreAssignment{server: cores[:serverEnd], cluster: cores[serverEnd:clusterEnd], viewers: cores[clusterEnd:]},
		clusters: map[string]*cluster{},
	}
	if err := testbed.cores.viewers.PinProcess(os.Getpid()); err != nil {
		return nil, err
	}
	// The viewers' loops do not yield, and must not delay the mirror.
	runtime.GOMAXPROCS(len(testbed.cores.viewers) + 1)
	testbed.directory, err = os.MkdirTemp(options.Directory, "edgebench-")
	return testbed, err
}

// Close stops the clusters and removes their files.
func (t *Testbed) Close() error {
	for _, running := range t.clusters {
		running.stop()
	}
	return os.RemoveAll(t.directory)
}

// cluster returns the cluster of a binary, and starts it with one channel on first use.
func (t *Testbed) cluster(ctx context.Context, executable string) (*cluster, error) {
	if running := t.clusters[executable]; running != nil {
		return running, nil
	}
	directory := filepath.Join(t.directory, fmt.Sprintf("cluster-%d", len(t.clusters)))
	started, err := startCluster(ctx, executable, directory, t.cores)
	if err != nil {
		return nil, err
	}
	t.clusters[executable] = started
	return started, started.startEncoders(ctx, 1)
}
