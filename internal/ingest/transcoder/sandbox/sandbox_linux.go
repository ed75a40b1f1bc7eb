// Package sandbox starts a program that parses untrusted input, with as little access as the kernel can enforce.
package sandbox

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	readAccess   = unix.LANDLOCK_ACCESS_FS_EXECUTE | unix.LANDLOCK_ACCESS_FS_READ_FILE | unix.LANDLOCK_ACCESS_FS_READ_DIR
	deviceAccess = readAccess | unix.LANDLOCK_ACCESS_FS_WRITE_FILE | unix.LANDLOCK_ACCESS_FS_IOCTL_DEV
)

// The patterns cover programs, libraries and video hardware. They omit /etc, /usr/local/etc, and /proc of any process.
var (
	readablePatterns = []string{
		"/bin", "/lib*", "/usr/bin", "/usr/lib*", "/usr/share", "/usr/local/bin", "/usr/local/lib*", "/usr/local/*/lib*", "/opt/*/lib*", "/nix/store",
		"/etc/ld.so.cache", "/etc/ld-musl-*", "/proc/cpuinfo", "/proc/driver", "/sys/bus", "/sys/class", "/sys/devices", "/sys/module", "/dev/urandom",
	}
	devicePatterns = []string{"/dev/null", "/dev/dri", "/dev/nvidia*"}
)

// Start starts command without the node's variables or the network, and with at most memoryLimit bytes of private writable memory. On a
// kernel with Landlock, it also cannot open other files than libraries and video devices, or signal
// other processes. The memory limit applies from when Start returns.
func Start(command *exec.Cmd, memoryLimit uint64) error {
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "VASELKA_") })
	err := runOnDisposableThread(func() error {
		if err := restrictThread(command.Path); err != nil {
			return fmt.Errorf("applying Landlock: %w", err)
		}
		if err := denyNetworkSockets(); err != nil {
			return fmt.Errorf("applying seccomp: %w", err)
		}
		return command.Start()
	})
	if err == nil {
		// This fails only if the process has exited, or has inherited a lower limit.
		_ = unix.Prlimit(command.Process.Pid, unix.RLIMIT_DATA, &unix.Rlimit{Cur: memoryLimit, Max: memoryLimit}, nil)
	}
	return err
}

// runOnDisposableThread calls run on a thread that ends afterwards, because its goroutine exits while it is locked.
func runOnDisposableThread(run func() error) error {
	result := make(chan error)
	go func() {
		if runtime.LockOSThread(); unix.Gettid() != unix.Getpid() {
			result <- run()
			return
		}
		// The runtime never ends the main thread. While that is locked here, the next goroutine gets another.
		defer runtime.UnlockOSThread()
		result <- runOnDisposableThread(run)
	}()
	return <-result
}

// readLandlockVersion returns 0 if the kernel has no Landlock.
func readLandlockVersion() int {
	version, _, _ := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, 0, 0, unix.LANDLOCK_CREATE_RULESET_VERSION)
	return max(int(version), 0)
}

// restrictThread restricts the calling thread and its future children. go-landlock would restrict all of the node's threads.
func restrictThread(executablePath string) error {
	version := readLandlockVersion()
	if version < 1 {
		return nil
	}
	handled := listHandledAccess(version)
	ruleset, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, uintptr(unsafe.Pointer(&handled)), unsafe.Sizeof(handled), 0)
	if errno != 0 {
		return errno
	}
	defer unix.Close(int(ruleset))
	resolvedPath, _ := filepath.EvalSymlinks(executablePath) // Starting the program reports a missing file.
	ownPatterns := append(filepath.SplitList(os.Getenv("LD_LIBRARY_PATH")), resolvedPath, filepath.Join(resolvedPath, "../../lib*"))
	allowPaths(ruleset, slices.Concat(readablePatterns, ownPatterns), readAccess)
	allowPaths(ruleset, devicePatterns, deviceAccess&handled.Handled_access_fs)
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	} else if _, _, errno := unix.Syscall(unix.SYS_LANDLOCK_RESTRICT_SELF, ruleset, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// listHandledAccess returns everything that a version of Landlock can deny.
func listHandledAccess(version int) unix.LandlockRulesetAttr {
	since := func(minVersion int, access uint64) uint64 {
		if version < minVersion {
			return 0
		}
		return access
	}
	return unix.LandlockRulesetAttr{
		Handled_access_fs: (unix.LANDLOCK_ACCESS_FS_REFER - 1) | since(2, unix.LANDLOCK_ACCESS_FS_REFER) | since(3, unix.LANDLOCK_ACCESS_FS_TRUNCATE) |
			since(5, unix.LANDLOCK_ACCESS_FS_IOCTL_DEV) | since(9, unix.LANDLOCK_ACCESS_FS_RESOLVE_UNIX),
		Handled_access_net: since(4, unix.LANDLOCK_ACCESS_NET_BIND_TCP|unix.LANDLOCK_ACCESS_NET_CONNECT_TCP) |
			since(10, unix.LANDLOCK_ACCESS_NET_BIND_UDP|unix.LANDLOCK_ACCESS_NET_CONNECT_SEND_UDP),
		Scoped: since(6, unix.LANDLOCK_SCOPE_ABSTRACT_UNIX_SOCKET|unix.LANDLOCK_SCOPE_SIGNAL),
	}
}

// allowPaths leaves a path denied if its rule fails.
func allowPaths(ruleset uintptr, patterns []string, access uint64) {
	for _, pattern := range patterns {
		paths, _ := filepath.Glob(pattern)
		for _, path := range paths {
			if descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0); err == nil {
				// Only a directory accepts the first rule.
				for _, allowed := range []uint64{access, access &^ unix.LANDLOCK_ACCESS_FS_READ_DIR} {
					rule := unix.LandlockPathBeneathAttr{Allowed_access: allowed, Parent_fd: int32(descriptor)}
					_, _, _ = unix.Syscall6(unix.SYS_LANDLOCK_ADD_RULE, ruleset, unix.LANDLOCK_RULE_PATH_BENEATH, uintptr(unsafe.Pointer(&rule)), 0, 0, 0)
				}
				_ = unix.Close(descriptor)
			}
		}
	}
}
