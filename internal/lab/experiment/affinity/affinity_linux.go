package affinity

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// ListAllowedCores returns the cores that the calling thread may run on.
func ListAllowedCores() (Cores, error) {
	var mask unix.CPUSet
	if err := unix.SchedGetaffinity(0, &mask); err != nil {
		return nil, fmt.Errorf("read CPU affinity: %w", err)
	}
	var cores Cores
	for core := 0; len(cores) < mask.Count(); core++ {
		if mask.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// PinProcess moves every thread of a process to the cores.
func (c Cores) PinProcess(pid int) error {
	var mask unix.CPUSet
	for _, core := range c {
		mask.Set(core)
	}
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		if err := unix.SchedSetaffinity(threadID, &mask); err != nil && !errors.Is(err, unix.ESRCH) {
			return fmt.Errorf("pin thread %d to cores %v: %w", threadID, c, err)
		}
	}
	return err
}
