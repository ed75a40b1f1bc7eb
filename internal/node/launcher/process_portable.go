//go:build !linux

package launcher

import "syscall"

// buildProcessAttributes leaves the child in the launcher's process group. Without a parent-death signal, that is
// what ends it when the terminal closes.
func buildProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{} }
