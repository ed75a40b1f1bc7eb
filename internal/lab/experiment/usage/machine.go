package usage

import "github.com/prometheus/procfs"

// The CPU times of a whole machine that a Series follows, in seconds.
const (
	MetricMachineBusy = "machine_busy"
	MetricMachineIdle = "machine_idle"
	// MetricMachineStolen is the time for which the host did not run a virtual processor that had work.
	MetricMachineStolen = "machine_stolen"
)

// readStatistics returns zeros on a system without /proc.
func readStatistics() (statistics procfs.Stat) {
	if files, err := procfs.NewDefaultFS(); err == nil {
		statistics, _ = files.Stat()
	}
	return statistics
}

// CountMachineCores includes the cores that this process may not use.
func CountMachineCores() int { return len(readStatistics().CPU) }

// ReadMachineTimes returns each metric's total since the boot.
func ReadMachineTimes() map[string]float64 {
	times := readStatistics().CPUTotal
	return map[string]float64{
		MetricMachineBusy: times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ,
		MetricMachineIdle: times.Idle + times.Iowait, MetricMachineStolen: times.Steal,
	}
}
