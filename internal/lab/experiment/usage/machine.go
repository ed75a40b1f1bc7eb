package usage

import "github.com/prometheus/procfs"

// The CPU times of a whole machine that a Series follows, in seconds.
const (
	MetricMachineBusy = "machine_busy"
	MetricMachineIdle = "machine_idle"
	// MetricMachineStolen is the time for which the host did not run a virtual processor that had work.
	MetricMachineStolen = "machine_stolen"
)

// readMachineTimes returns no values on a system without /proc.
func readMachineTimes() map[string]float64 {
	var statistics procfs.Stat
	files, err := procfs.NewDefaultFS()
	if err == nil {
		statistics, err = files.Stat()
	}
	if err != nil {
		return map[string]float64{}
	}
	times := statistics.CPUTotal
	return map[string]float64{
		MetricMachineBusy: times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ,
		MetricMachineIdle: times.Idle + times.Iowait, MetricMachineStolen: times.Steal,
	}
}
