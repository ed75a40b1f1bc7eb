//go:build !linux

package sandbox

import "os/exec"

// Start starts command without restrictions.
func Start(command *exec.Cmd, _ uint64) error { return command.Start() }
