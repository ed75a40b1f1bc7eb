//go:build linux

package edgebench

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"vaselka/internal/lab/experiment/affinity"
)

// clockTick is the unit of CPU times in /proc, on every Linux architecture.
const clockTick = 10 * time.Millisecond

// listProcessTree returns the given processes and all their descendants.
func listProcessTree(roots []int) []int {
	childrenByParent := map[int][]int{}
	paths, _ := filepath.Glob("/proc/[0-9]*") // The pattern is valid.
	for _, path := range paths {
		pid, _ := strconv.Atoi(filepath.Base(path))
		if fields, err := readStatusFields(pid); err == nil { // A process may exit at any time.
			childrenByParent[fields[1]] = append(childrenByParent[fields[1]], pid)
		}
	}
	pids := slices.Clone(roots)
	for index := 0; index < len(pids); index++ {
		pids = append(pids, childrenByParent[pids[index]]...)
	}
	return pids
}

// readStatusFields returns the fields of /proc/pid/stat after the command name, with 0 for those that are no number.
func readStatusFields(pid int) ([]int, error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return nil, err
	}
	var fields []int
	for field := range bytes.FieldsSeq(text[bytes.LastIndexByte(text, ')')+1:]) {
		value, _ := strconv.Atoi(string(field))
		fields = append(fields, value)
	}
	return fields, nil
}

// processUsage is the total of several processes.
type processUsage struct {
	cpuTime time.Duration
	// memoryBytes excludes the kernel's socket buffers.
	memoryBytes int
}

func readProcessUsage(pids []int) (processUsage, error) {
	const userTimeField, systemTimeField, residentPagesField = 11, 12, 21
	var total processUsage
	for _, pid := range pids {
		fields, err := readStatusFields(pid)
		if err != nil {
			return processUsage{}, fmt.Errorf("server process %d has exited: %w", pid, err)
		}
		total.cpuTime += time.Duration(fields[userTimeField]+fields[systemTimeField]) * clockTick
		total.memoryBytes += fields[residentPagesField] * os.Getpagesize()
	}
	return total, nil
}

// startProcess runs a program on the cores, with its output appended to logPath. The result kills it and its
// descendants.
func startProcess(cores affinity.Cores, logPath string, arguments ...string) (pid int, kill func(), err error) {
	if _, err := exec.LookPath(arguments[0]); err != nil {
		return 0, nil, err
	}
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return 0, nil, err
	}
	defer logFile.Close()
	arguments = append(cores.BuildCommandPrefix(), arguments...)
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	if err := command.Start(); err != nil {
		return 0, nil, err
	}
	return command.Process.Pid, func() {
		for _, pid := range listProcessTree([]int{command.Process.Pid}) {
			_ = syscall.Kill(pid, syscall.SIGKILL) // It fails only if the process has exited.
		}
		_ = command.Wait() // It reports the signal.
	}, nil
}
