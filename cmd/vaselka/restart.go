package main

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
)

// restartProcess replaces the process with a new one that has the same ID and arguments, so it needs no supervisor. It returns only an error.
func restartProcess() error {
	runtime.LockOSThread()
	executable, err := findExecutable()
	if err == nil {
		err = inheritParentDeathSignal()
	}
	if err == nil {
		err = syscall.Exec(executable, os.Args, os.Environ())
	}
	return fmt.Errorf("restart the node: %w", err)
}

// findExecutable returns the path of the program. It prefers the one in os.Args[0], which may be a symbolic link, because the last
// element of an executed path becomes the process name that ps and pgrep use.
func findExecutable() (string, error) {
	resolvedPath, err := os.Executable()
	if err != nil {
		return "", err
	}
	if invokedPath, err := exec.LookPath(os.Args[0]); err == nil {
		invoked, _ := os.Stat(invokedPath) // SameFile is false for nil.
		if resolved, _ := os.Stat(resolvedPath); os.SameFile(invoked, resolved) {
			return invokedPath, nil
		}
	}
	return resolvedPath, nil
}
