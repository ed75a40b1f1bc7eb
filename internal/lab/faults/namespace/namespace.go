// Package namespace moves a benchmark into private network and mount namespaces, where its devices, firewall rules
// and mounts cannot affect the machine or outlive the run.
package namespace

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
)

// outerVariable carries the IDs of the namespaces that Enter left.
const outerVariable = "LAB_OUTER_NAMESPACES"

var isEntered bool

// Enter executes the program again, with the same arguments, in new namespaces whose only interface is loopback.
// There it returns nil, so call it before any other side effect. It needs Linux, util-linux and iproute2, and a user
// other than root needs unprivileged user namespaces.
func Enter() error {
	if isEntered {
		return nil
	}
	var currentIDs []string
	for _, kind := range []string{"net", "mnt"} {
		id, err := os.Readlink("/proc/self/ns/" + kind)
		if err != nil {
			return fmt.Errorf("namespaces need Linux: %w", err)
		}
		currentIDs = append(currentIDs, id)
	}
	outerIDs := strings.Fields(os.Getenv(outerVariable))
	if len(outerIDs) == 0 || slices.ContainsFunc(currentIDs, func(id string) bool { return slices.Contains(outerIDs, id) }) {
		return executeAgain(currentIDs)
	}
	// A child process that calls Enter must get namespaces of its own.
	if err := os.Unsetenv(outerVariable); err != nil {
		return err
	}
	isEntered = true
	return RunCommand("", "ip", "link", "set", "lo", "up")
}

func executeAgain(currentIDs []string) error {
	unshare, err := exec.LookPath("unshare")
	if err != nil {
		return fmt.Errorf("namespaces need util-linux: %w", err)
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	if err := os.Setenv(outerVariable, strings.Join(currentIDs, " ")); err != nil {
		return err
	}
	arguments := []string{unshare, "--net", "--mount"}
	if os.Geteuid() != 0 {
		arguments = append(arguments, "--map-root-user")
	}
	return syscall.Exec(unshare, slices.Concat(arguments, []string{"--", executable}, os.Args[1:]), os.Environ())
}

// RunCommand runs a program that changes the network or the mounts, with the given standard input. It refuses to
// unless Enter has returned.
func RunCommand(input, name string, arguments ...string) error {
	command := exec.Command(name, arguments...)
	if !isEntered {
		return fmt.Errorf("refusing to run %s outside private namespaces", command)
	}
	command.Stdin = strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, bytes.TrimSpace(output))
	}
	return nil
}
