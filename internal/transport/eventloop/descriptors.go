package eventloop

import (
	"sync"

	"golang.org/x/sys/unix"
)

// maxReservedDescriptorCount costs 1 MiB of kernel memory.
const maxReservedDescriptorCount = 128 << 10

// reserveDescriptors grows the process's descriptor table to its final size. Each time that Linux doubles the table, it
// blocks every thread that opens a socket for an RCU grace period: tens of milliseconds, just when connections surge.
var reserveDescriptors = sync.OnceFunc(func() {
	// After any failure, the table grows on demand.
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	highest := int(min(limit.Cur, maxReservedDescriptorCount)) - 1
	if duplicate, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, highest); err == nil {
		_ = unix.Close(duplicate)
	}
})
