package main

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
)

// restartProcess replaces the process with a new one that has the same ID and arguments, so it needs no supervisor. It returns only an error.
func restartProcess() error {
	runtime.LockOSThread()
	executable, err := os.Executable()
	if err == nil {
		err = inheritParentDeathSignal()
	}
	if err == nil {
		err = syscall.Exec(executable, os.Args, os.Environ())
	}
	return fmt.Errorf("restart the node: %w", err)
}
