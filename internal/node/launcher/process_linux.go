package launcher

import "syscall"

// buildProcessAttributes keeps a terminal's Ctrl-C from the child, and ends the child if the launcher is killed.
func buildProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
