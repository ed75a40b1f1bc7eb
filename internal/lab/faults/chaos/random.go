package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/transport/wait"
)

const (
	minRandomDuration = 100 * time.Millisecond
	maxRandomDuration = 6 * time.Second
	maxRandomRest     = 10 * time.Second
)

// lanes draw faults independently of each other, so that faults overlap: two lanes can take two stores of a channel
// at once. No lane waits for the cluster to recover.
var lanes = []func(*rand.Rand) scenario.Fault{drawOriginFault, drawAnyNodeFault, drawHostFault}

// runRandomFaults starts faults for the given duration, and returns when the last one has been undone. The seed
// fixes each lane's sequence of faults, but not how the lanes interleave.
func (i *Injector) runRandomFaults(ctx context.Context, duration time.Duration, seeds *rand.Rand) error {
	deadline := time.Now().Add(duration)
	var group errgroup.Group
	starting, stop := context.WithDeadline(ctx, deadline)
	defer stop()
	for _, drawFault := range lanes {
		random := rand.New(rand.NewPCG(seeds.Uint64(), 0))
		group.Go(func() error {
			for starting.Err() == nil {
				fault := drawFault(random)
				fault.Duration = drawDuration(random, minRandomDuration, maxRandomDuration)
				injection := i.newInjection(fault, rand.New(rand.NewPCG(random.Uint64(), 0)), true)
				if err := injection.run(ctx, random.IntN(1<<10)); err != nil && !errors.Is(err, errNoTarget) {
					stop()
					return fmt.Errorf("%s: %w", describeFault(fault), err)
				}
				wait.Sleep(starting, drawDuration(random, 0, maxRandomRest))
			}
			return nil
		})
	}
	return group.Wait()
}

func drawOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func drawOriginFault(random *rand.Rand) scenario.Fault {
	fault := drawNodeFault(random, drawOne(random, scenario.TargetWriter, scenario.TargetWriter, scenario.TargetStore))
	switch random.IntN(8) {
	case 0:
		return scenario.Fault{Action: drawOne(random, scenario.ActionFullDisk, scenario.ActionSlowDisk), Targets: fault.Targets}
	case 1:
		disk := drawOne(random, scenario.DiskEmpty, scenario.DiskOld, scenario.DiskCorrupt)
		return scenario.Fault{Action: scenario.ActionKill, Targets: fault.Targets, Disk: disk}
	}
	return fault
}

func drawAnyNodeFault(random *rand.Rand) scenario.Fault {
	target := drawOne(random, scenario.TargetWriter, scenario.TargetStore, scenario.TargetRelay, scenario.TargetRelay,
		scenario.TargetEdge, scenario.TargetEdge, scenario.TargetControl, scenario.TargetControl, scenario.TargetRouter, scenario.TargetZone)
	if target == scenario.TargetRelay && random.IntN(3) == 0 {
		return scenario.Fault{Action: scenario.ActionBacklog, Targets: []scenario.Target{target}}
	}
	return drawNodeFault(random, target)
}

func drawNodeFault(random *rand.Rand, target scenario.Target) scenario.Fault {
	fault := scenario.Fault{
		Action: drawOne(random, scenario.ActionKill, scenario.ActionPowerLoss, scenario.ActionPause,
			scenario.ActionPartition, scenario.ActionPartition),
		Targets: []scenario.Target{target},
	}
	if fault.Action == scenario.ActionPartition {
		fault.Direction = drawOne(random,
			scenario.DirectionBoth, scenario.DirectionInbound, scenario.DirectionOutbound, scenario.DirectionCluster)
	}
	return fault
}

func drawHostFault(random *rand.Rand) scenario.Fault {
	fault := scenario.Fault{Action: drawOne(random, scenario.ActionStallUplink, scenario.ActionStallUplink,
		scenario.ActionResetConnection, scenario.ActionRestartEncoder, scenario.ActionSecondEncoder, scenario.ActionStopRung,
		scenario.ActionOmitKeyframe, scenario.ActionRecreateChannel)}
	if fault.Action == scenario.ActionRestartEncoder {
		fault.FrameRate = drawOne(random, 15, 24, 25, 29.97, 30, 50, 60)
		fault.ClockOffset = drawOne(random, -7*time.Second, 0, 5*time.Second)
		fault.DriftPPM = drawOne(random, -2000, 0, 2000)
	}
	return fault
}
