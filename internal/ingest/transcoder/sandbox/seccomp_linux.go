package sandbox

import (
	"errors"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The offsets are those of struct seccomp_data on a little-endian machine.
const (
	syscallNumberOffset = 0
	architectureOffset  = 4
	firstArgumentOffset = 16
	// x32SyscallBit marks the system calls of amd64's second ABI.
	x32SyscallBit = 0x40000000
)

// denyNetworkSockets lets the calling thread and its future children create only Unix and netlink sockets, which video drivers use.
// Landlock denies TCP only from version 4, and UDP from version 10. It does nothing on a system without seccomp filters.
func denyNetworkSockets() error {
	architecture, isSupported := map[string]uint32{"amd64": unix.AUDIT_ARCH_X86_64, "arm64": unix.AUDIT_ARCH_AARCH64}[runtime.GOARCH]
	if !isSupported {
		return nil
	}
	const load, jumpIfEqual, jumpIfAtLeast = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ, unix.BPF_JMP | unix.BPF_JGE
	// Jt and Jf are the numbers of instructions to skip.
	filter := []unix.SockFilter{
		{Code: load, K: architectureOffset},
		{Code: jumpIfEqual, K: architecture, Jf: 7},
		{Code: load, K: syscallNumberOffset},
		{Code: jumpIfAtLeast, K: x32SyscallBit, Jt: 5},
		{Code: jumpIfEqual, K: unix.SYS_IO_URING_SETUP, Jt: 4}, // A ring can create sockets too.
		{Code: jumpIfEqual, K: unix.SYS_SOCKET, Jf: 4},
		{Code: load, K: firstArgumentOffset},
		{Code: jumpIfEqual, K: unix.AF_UNIX, Jt: 2},
		{Code: jumpIfEqual, K: unix.AF_NETLINK, Jt: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	_, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 && !errors.Is(errno, unix.EINVAL) {
		return errno
	}
	return nil
}
