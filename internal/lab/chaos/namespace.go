package chaos

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"vaselka/internal/lab/scenario"
)

// outerNamespacesVariable carries the IDs of the namespaces that EnterNamespaces left.
const outerNamespacesVariable = "CHAOS_OUTER_NAMESPACES"

// isIsolated is set once the process is known to have its own network and mount namespaces.
var isIsolated bool

func hasAction(faults []scenario.Fault, actions ...scenario.Action) bool {
	return slices.ContainsFunc(faults, func(fault scenario.Fault) bool {
		return fault.Action == scenario.ActionRandom || slices.Contains(actions, fault.Action)
	})
}

func needsNetwork(faults []scenario.Fault) bool {
	return hasAction(faults, scenario.ActionPartition, scenario.ActionBacklog)
}

func needsDisks(faults []scenario.Fault) bool {
	return hasAction(faults, scenario.ActionPowerLoss, scenario.ActionFullDisk, scenario.ActionSlowDisk)
}

// EnterNamespaces starts the program again in new network and mount namespaces if the faults need firewall rules or
// mounts, which then cannot affect or outlive anything else. Call it before any other side effect.
func EnterNamespaces(faults []scenario.Fault) error {
	if !needsNetwork(faults) && !needsDisks(faults) {
		return nil
	}
	network, networkErr := os.Readlink("/proc/self/ns/net")
	mount, mountErr := os.Readlink("/proc/self/ns/mnt")
	if networkErr != nil || mountErr != nil || os.Geteuid() != 0 {
		return errors.New("network and disk faults need Linux and root")
	}
	outer := os.Getenv(outerNamespacesVariable)
	if outer == "" || strings.Contains(outer, network) || strings.Contains(outer, mount) {
		return executeInNamespaces(network + mount)
	}
	isIsolated = true
	return errors.Join(runCommand("", "ip", "link", "set", "lo", "up"), prepareNetwork())
}

func executeInNamespaces(outer string) error {
	unshare, err := exec.LookPath("unshare")
	if err != nil {
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	if err := os.Setenv(outerNamespacesVariable, outer); err != nil {
		return err
	}
	return syscall.Exec(unshare, append([]string{unshare, "--net", "--mount", executable}, os.Args[1:]...), os.Environ())
}

func runCommand(input, name string, arguments ...string) error {
	command := exec.Command(name, arguments...)
	command.Stdin = strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, bytes.TrimSpace(output))
	}
	return nil
}
