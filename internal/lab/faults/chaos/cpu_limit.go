package chaos

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"vaselka/internal/node/launcher"
	"vaselka/internal/transport/wait"
)

const (
	// cpuMeasurementTime is how long a node's use of CPU time is measured before it is limited.
	cpuMeasurementTime = 3 * time.Second
	cpuLimitPeriod     = 2 * time.Millisecond
	// maxCPUCredit is the period of a container's quota, which cannot be saved for longer.
	maxCPUCredit = 100 * time.Millisecond
)

// limitCPU leaves each target a share of the CPU time that it has used just before. Like a container's quota, it stops a process
// that has used its part. The shortage is therefore the same on any machine.
func (j *injection) limitCPU(ctx context.Context) error {
	startSeconds, limits := map[*launcher.Node]float64{}, map[*launcher.Node]float64{}
	var err error
	for _, node := range j.nodes {
		if startSeconds[node], err = readCPUSeconds(node); err != nil {
			return err
		}
	}
	wait.Sleep(ctx, cpuMeasurementTime)
	for _, node := range j.nodes {
		seconds, err := readCPUSeconds(node)
		if err != nil {
			return err
		}
		limits[node] = j.fault.CPUShare * (seconds - startSeconds[node]) / cpuMeasurementTime.Seconds()
	}
	j.begin(ctx)
	ctx, cancel := context.WithTimeout(ctx, j.fault.Duration)
	defer cancel()
	return forEachNode(j.nodes, func(node *launcher.Node) error {
		j.Logger.Info("limiting CPU time", "node", node.Name, "cores", fmt.Sprintf("%.2f", limits[node]))
		return errors.Join(enforceCPULimit(ctx, node, limits[node]), node.Signal(syscall.SIGCONT))
	})
}

func enforceCPULimit(ctx context.Context, node *launcher.Node, coreCount float64) error {
	previousSeconds, err := readCPUSeconds(node)
	previousTime, credit, isStopped := time.Now(), 0.0, false
	for err == nil && wait.Sleep(ctx, cpuLimitPeriod) {
		var seconds float64
		if seconds, err = readCPUSeconds(node); err != nil {
			break
		}
		now := time.Now()
		credit = min(credit+coreCount*now.Sub(previousTime).Seconds()-(seconds-previousSeconds), coreCount*maxCPUCredit.Seconds())
		previousSeconds, previousTime = seconds, now
		switch {
		case credit < 0 && !isStopped:
			isStopped, err = true, node.Signal(syscall.SIGSTOP)
		case credit >= 0 && isStopped:
			isStopped, err = false, node.Signal(syscall.SIGCONT)
		}
	}
	return err
}

func readCPUSeconds(node *launcher.Node) (float64, error) {
	// This is what clock_getcpuclockid returns on Linux. The counters in /proc have a resolution of 10 ms.
	const schedulerClock = 2
	var used unix.Timespec
	if err := unix.ClockGettime(int32(^node.PID()<<3|schedulerClock), &used); err != nil {
		return 0, fmt.Errorf("read the CPU time of %s: %w", node.Name, err)
	}
	return time.Duration(used.Nano()).Seconds(), nil
}
