package node

import (
	"io/fs"
	"math"
	"os"
	"path"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/prometheus/procfs"
)

// applyMemoryLimit keeps the Go runtime within the memory of the machine and of the process's cgroup, or within
// GOMEMLIMIT if that is less. It returns the bytes that media may take, or 0 if no limit is known. The other half
// is for garbage and connections.
var applyMemoryLimit = sync.OnceValue(func() (mediaBudget int) {
	available := readCgroupMemoryLimit(os.DirFS("/"))
	if files, err := procfs.NewDefaultFS(); err == nil {
		if info, err := files.Meminfo(); err == nil && info.MemTotalBytes != nil {
			available = min(available, int64(*info.MemTotalBytes))
		}
	}
	limit := debug.SetMemoryLimit(-1)
	if available < math.MaxInt64 {
		// The cgroup also pays for socket buffers and the binary.
		limit = min(limit, available/5*4)
	}
	if limit == math.MaxInt64 {
		return 0
	}
	debug.SetMemoryLimit(limit)
	return int(limit / 2)
})

// heapBallast is never touched, and so takes no physical memory.
var heapBallast []byte //nolint:unused // Only the garbage collector reads it.

// enlargeHeapGoal makes the garbage collector count up to size more bytes as live. An HTTP server's heap is small and
// full of pointers, and each TLS handshake leaves about 100 kB of garbage. Without a ballast, collections take a third
// of the time in a crowd of handshakes, and delay a part every second or two.
func enlargeHeapGoal(size int64) {
	applyMemoryLimit()
	heapBallast = make([]byte, min(size, debug.SetMemoryLimit(-1)/16))
}

// readCgroupMemoryLimit returns the lowest limit of the process's cgroup and its ancestors, in version 1 or 2.
func readCgroupMemoryLimit(root fs.FS) int64 {
	limit := int64(math.MaxInt64)
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup") // A system without cgroups has no limit.
	for line := range strings.Lines(string(memberships)) {
		_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(line, ":")
		mountPoint, fileName := "sys/fs/cgroup", "memory.max"
		if slices.Contains(strings.Split(controllers, ","), "memory") {
			mountPoint, fileName = "sys/fs/cgroup/memory", "memory.limit_in_bytes"
		} else if controllers != "" {
			continue
		}
		for child := ""; group != child; child, group = group, path.Dir(group) {
			// A container lacks the files of its ancestors, and a group without a limit has the value "max".
			text, _ := fs.ReadFile(root, path.Join(mountPoint, group, fileName))
			if value, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
				limit = min(limit, value)
			}
		}
	}
	return limit
}
