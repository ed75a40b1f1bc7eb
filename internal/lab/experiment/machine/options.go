// Package machine runs one machine's part of a benchmark that spans many: its nodes, its encoders, its viewers, and
// its part of a zone loss.
package machine

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"vaselka/internal/lab/experiment/affinity"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/node/launcher"
)

// minDividedCoreCount leaves the nodes two cores. One cannot carry them.
const minDividedCoreCount = 4

// Options holds the flags of `vaselka bench machine`.
type Options struct {
	ScenarioPath, TraceDirectory string
	// Shard numbers this machine among those that carry load.
	Shard scenario.Shard
	// Host is this machine's address. A machine whose Host is in ControlHosts runs a control node, and without regions nothing else.
	Host         string
	ControlHosts []string
	// BasePort is the same on all machines. The first control machine serves the barriers on the port below it.
	BasePort int
	// CredentialDirectory holds ca.crt, ca.key and admin-token, which all machines share.
	CredentialDirectory string
	// DataDirectory must not hold an earlier run.
	DataDirectory, OutputDirectory string
	// ViewerProcessCount processes divide the viewers' cores, and each has WorkerCount event loops. 0 means one per core.
	ViewerProcessCount, WorkerCount int
	// ViewerCoreCount is the number of cores that run the viewers, or 0 for half. The others run the nodes.
	ViewerCoreCount int
	// CalibrationDuration is 0 to give all machines the same number of viewers.
	CalibrationDuration time.Duration
	// CrossesNetwork makes viewers and encoders use the nodes of all machines, and not only those of their own.
	CrossesNetwork bool
	// NodeFlags are further flags of nodes.
	NodeFlags launcher.NodeFlags
	Progress  io.Writer
}

// isControl reports that the machine runs only a control node.
func (m *machine) isControl() bool {
	return m.getRegion() == 0 && slices.Contains(m.ControlHosts, m.Host)
}

func (m *machine) machineName() string {
	if m.isControl() {
		return "c" + strconv.Itoa(slices.Index(m.ControlHosts, m.Host))
	}
	return "m" + strconv.Itoa(m.Shard.Index)
}

// divideCores keeps the nodes' bursts from delaying the viewers' timers, and the viewers from starving the edges.
func (o *Options) divideCores(cores affinity.Cores) (nodeCores, viewerCores affinity.Cores, err error) {
	if o.ViewerCoreCount < 0 || o.ViewerCoreCount >= len(cores) {
		return nil, nil, fmt.Errorf("--viewer-cores is %d, expected 0 to %d", o.ViewerCoreCount, len(cores)-1)
	}
	if o.ViewerCoreCount == 0 && len(cores) < minDividedCoreCount {
		return cores, cores, nil
	}
	// A node's threads can leave a core that is busy with interrupts, and a pinned viewer process cannot.
	cores.SortByDeviceInterrupts()
	viewerCoreCount := cmp.Or(o.ViewerCoreCount, len(cores)/2)
	return cores[viewerCoreCount:], cores[:viewerCoreCount], nil
}

// location is that of the machine's nodes, viewers and encoders.
func (m *machine) location() string {
	if m.CrossesNetwork {
		return ""
	}
	return m.machineName()
}

func (o *Options) validate(description *scenario.Scenario) error {
	if len(o.ControlHosts) == 0 || slices.Contains(o.ControlHosts, "") {
		return fmt.Errorf("--control-hosts is %q, expected one or more addresses", o.ControlHosts)
	}
	if o.ViewerProcessCount < 0 || o.WorkerCount < 0 {
		return fmt.Errorf("--viewer-processes is %d and --workers is %d, expected no negative number", o.ViewerProcessCount, o.WorkerCount)
	}
	if o.CalibrationDuration < 0 {
		return fmt.Errorf("--calibration is %v, expected 0 or more", o.CalibrationDuration)
	}
	if description.Cluster.RegionCount > 0 {
		return o.validateRegions(description)
	}
	if o.Shard.Count < zoneCount {
		return fmt.Errorf("--shard is %v, expected at least %d machines, one per zone", o.Shard, zoneCount)
	}
	for index, fault := range description.Faults {
		if fault.Action != scenario.ActionKill || fault.Disk != scenario.DiskEmpty || fault.RepeatCount > 1 ||
			!slices.Equal(fault.Targets, []scenario.Target{scenario.TargetZone}) {
			return fmt.Errorf("faults[%d] is %s of %v, expected {action: kill, targets: [zone], disk: empty} without repeat",
				index, fault.Action, fault.Targets)
		}
	}
	return nil
}
