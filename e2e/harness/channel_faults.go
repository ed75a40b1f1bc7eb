//go:build e2e

package harness

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/faults/chaos"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/node/launcher"
)

// MeasureInterruption returns the longest time between two parts that are not gaps, and the duration of the gaps.
func MeasureInterruption(parts []RecordedPart) (longestInterval, gapDuration time.Duration) {
	previous := parts[0]
	for _, part := range parts {
		if part.IsGap {
			gapDuration += part.Duration
		} else {
			longestInterval, previous = max(longestInterval, part.ListedTime.Sub(previous.ListedTime)), part
		}
	}
	return longestInterval.Round(time.Millisecond), gapDuration
}

// NamedFault is a fault after which a host of an ingest node must have lost no frame.
type NamedFault struct {
	Name string
	scenario.Fault
}

var (
	writerTarget   = []scenario.Target{scenario.TargetWriter}
	LosslessFaults = []NamedFault{
		{"writer killed", scenario.Fault{Action: scenario.ActionKill, Targets: writerTarget, Duration: time.Second}},
		{"writer paused", scenario.Fault{Action: scenario.ActionPause, Targets: writerTarget, Duration: 2 * time.Second}},
		{"writer partitioned", scenario.Fault{Action: scenario.ActionPartition, Targets: writerTarget, Duration: 2 * time.Second}},
		{"writer slowed", scenario.Fault{
			Action: scenario.ActionDelay, Targets: writerTarget, Duration: 5 * time.Second, Delay: 450 * time.Millisecond, Direction: scenario.DirectionOutbound,
		}},
		{"writer drained", scenario.Fault{Action: scenario.ActionDrain, Targets: writerTarget}},
		{"all other nodes redeployed", scenario.Fault{Action: scenario.ActionDrain, Targets: []scenario.Target{scenario.TargetAll}}},
	}
)

// FaultedChannel is the only channel of a cluster that can receive LosslessFaults.
type FaultedChannel struct {
	*RecordedChannel
	injector *chaos.Injector
}

// StartFaultedChannel starts a cluster with two ingest nodes. Call it directly after EnterNetworkNamespace, because the
// first call executes the test binary again.
func StartFaultedChannel(t testing.TB, rung string) *FaultedChannel {
	plan := scenario.Scenario{Channels: scenario.Channels{Count: 1}}
	for _, fault := range LosslessFaults {
		plan.Faults = append(plan.Faults, fault.Fault)
	}
	require.NoError(t, chaos.EnterNamespaces(&plan))
	config, injector := ConfigureIngestNodes(nil, nil), chaos.NewInjector(&plan)
	config.ConfigureNode = injector.ConfigureNode
	return &FaultedChannel{RecordChannel(t, StartCluster(t, config), "shop", rung), injector}
}

// InjectFault returns when the cluster has recovered.
func (c *FaultedChannel) InjectFault(t testing.TB, fault NamedFault) {
	require.NoError(t, c.injector.InjectFault(t.Context(), DescribeTestbed(c.Cluster, c.ChannelName), fault.Fault), fault.Name)
}

// DescribeTestbed returns a testbed whose faults target the named channel.
func DescribeTestbed(cluster *launcher.Cluster, channel string) chaos.Testbed {
	// This host is not run. It only names the channel.
	hosts := []*encoder.Host{encoder.NewHost(encoder.HostConfig{Channel: channel})}
	return chaos.Testbed{Cluster: cluster, Hosts: hosts, Logger: slog.New(slog.DiscardHandler)}
}

// ReportFault returns the parts from the last one before inject to the partCount-th after it, and logs their interruption.
func (s *RecordedChannel) ReportFault(t testing.TB, name string, partCount int, inject func()) []RecordedPart {
	start := len(s.ListParts()) - 1
	inject()
	for range partCount / 5 {
		s.WaitForParts(t, 5)
	}
	parts := s.ListParts()[start:]
	longestInterval, gapDuration := MeasureInterruption(parts)
	t.Logf("%s: %d parts at most %v apart, gaps %v, loss %v", name, len(parts), longestInterval, gapDuration, FindLoss(parts))
	return parts
}
