package main

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// parentDeathSignal is an attribute of the main thread, on which variables are initialized. `vaselka up` sets it for its nodes.
var parentDeathSignal = func() (signal int32) {
	_, _, _ = unix.Syscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0) // It fails only for an invalid pointer.
	return signal
}()

// inheritParentDeathSignal gives parentDeathSignal to the calling thread, which is the only one that outlasts an exec.
func inheritParentDeathSignal() error {
	return unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(parentDeathSignal), 0, 0, 0)
}
