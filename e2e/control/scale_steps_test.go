//go:build e2e

package control

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"vaselka/e2e/harness"
	"vaselka/internal/node/launcher"
)

// stepTimeout is above that of harness.WaitUntil, so that a slow step is measured.
const stepTimeout = 3 * time.Minute

func (f *fleet) waitUntil(description string, condition func() bool) {
	for deadline := time.Now().Add(stepTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		require.True(f.b, time.Now().Before(deadline), "timed out waiting for %s", description)
	}
}

func formatDurations(durations []time.Duration) string {
	slices.Sort(durations)
	getQuantile := func(share float64) int64 { return durations[int(share*float64(len(durations)-1))].Milliseconds() }
	return fmt.Sprintf("first %d, median %d, p99 %d, last %d ms", getQuantile(0), getQuantile(0.5), getQuantile(0.99), getQuantile(1))
}

// readChannels has each machine ask for its channels in turn, for at most 10 s.
func (f *fleet) readChannels() {
	durations, deadline := make([][]time.Duration, *fleetMachineCount), time.Now().Add(10*time.Second)
	var readers sync.WaitGroup
	for machineIndex := range durations {
		readers.Go(func() {
			for offset := 0; offset < *machineChannelCount && time.Now().Before(deadline); offset++ {
				startedAt := time.Now()
				if _, err := f.cluster.Admin.Channel(f.b.Context(), fmt.Sprint("channel-", machineIndex**machineChannelCount+offset)); err == nil {
					durations[machineIndex] = append(durations[machineIndex], time.Since(startedAt))
				}
			}
		})
	}
	readers.Wait()
	answered := slices.Concat(durations...)
	fmt.Printf("%d reads: %s\n", len(answered), formatDurations(answered))
}

// runWithChurn rewrites log states at churnRate while step runs.
func (f *fleet) runWithChurn(step func()) {
	ctx, cancel := context.WithCancel(f.b.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	limiter := rate.NewLimiter(rate.Limit(*churnRate), 10)
	for machineIndex := range *fleetMachineCount {
		writers.Go(func() {
			for count := 0; limiter.Wait(ctx) == nil; count++ {
				f.writeState(machineIndex, fmt.Sprint("channel-", machineIndex**machineChannelCount+count%*machineChannelCount))
			}
		})
	}
	step()
}

// restartControls logs the time from the start of the nodes, which it kills 2 s earlier, until each is ready.
func (f *fleet) restartControls(controls []*launcher.Node, isEmptied bool) {
	ctx, cancel := context.WithTimeout(f.b.Context(), stepTimeout)
	defer cancel()
	var starts sync.WaitGroup
	defer starts.Wait()
	for _, control := range controls {
		starts.Go(func() {
			control.Kill()
			if time.Sleep(2 * time.Second); isEmptied {
				assert.NoError(f.b, os.RemoveAll(control.DataDirectory))
			}
			startedAt := time.Now()
			assert.NoError(f.b, control.Start())
			assert.NoError(f.b, control.WaitUntilHealthy(ctx))
			fmt.Printf("ready after %.1f s\n", time.Since(startedAt).Seconds())
		})
	}
}

// readPeakMemory returns the highest resident size of a measured control node since the last call.
func (f *fleet) readPeakMemory() (peak uint64) {
	for _, control := range f.measured.Nodes {
		process, err := procfs.NewProc(control.PID())
		require.NoError(f.b, err)
		status, err := process.NewStatus()
		require.NoError(f.b, err)
		peak = max(peak, status.VmHWM)
		require.NoError(f.b, os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", control.PID()), []byte("5"), 0)) // It resets VmHWM.
	}
	return peak
}

// enableProfiles restarts a control node with a listener for startProfile.
func (f *fleet) enableProfiles(control *launcher.Node) {
	if *profileDirectory == "" {
		return
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.b, err)
	require.NoError(f.b, listener.Close())
	f.profileAddress = listener.Addr().String()
	control.Command = append(control.Command, "--pprof-listen="+f.profileAddress)
	f.restartControls([]*launcher.Node{control}, false)
}

// startProfile writes profiles of 2 s each, which `go tool pprof` merges, until stop is called.
func (f *fleet) startProfile(description string) (stop func()) {
	ctx, cancel := context.WithCancel(f.b.Context())
	var profiler sync.WaitGroup
	profiler.Go(func() {
		for index := 0; f.profileAddress != "" && ctx.Err() == nil; index++ {
			_, profile := harness.FetchURL(f.b, "http://"+f.profileAddress+"/debug/pprof/profile?seconds=2")
			name := fmt.Sprintf("%s-%d.pprof", strings.ReplaceAll(description, " ", "-"), index)
			assert.NoError(f.b, os.WriteFile(filepath.Join(*profileDirectory, name), []byte(profile), 0o600))
		}
	})
	return func() { cancel(); profiler.Wait() }
}
