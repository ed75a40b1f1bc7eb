//go:build !portable

package eventloop

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	pageFileLifetime = time.Second
	minUseCount      = 3
)

var pipe [2]int
var discard [1 << 20]byte
var Off = os.Getenv("NOZC") != ""

// FileRange says that a buffer's bytes are also in a file.
type FileRange struct {
	Index      int
	Descriptor int
	Offset     int64
}

type pageEntry struct {
	useCount int
	offset   int64
}

type pageFile struct {
	memory     []byte
	descriptor int
	size       int64
	entries    map[*byte]*pageEntry
}

type PageCache struct {
	files [2]pageFile
	start time.Time
}

func (c *PageCache) Find(chunk []byte, now time.Time) (descriptor int, offset int64, isFound bool) {
	if now.Sub(c.start) > pageFileLifetime {
		c.start = now
		if c.files[1].entries != nil {
			unix.Munmap(c.files[1].memory)
		}
		c.files[1] = c.files[0]
		m, _ := unix.Mmap(-1, 0, 256<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
		unix.Madvise(m, unix.MADV_HUGEPAGE)
		c.files[0] = pageFile{memory: m, entries: map[*byte]*pageEntry{}}
	}
	key := unsafe.SliceData(chunk)
	if e := c.files[1].entries[key]; e != nil && e.useCount >= minUseCount {
		return c.files[1].descriptor, e.offset, true
	}
	f := &c.files[0]
	e := f.entries[key]
	if e == nil {
		e = &pageEntry{}
		f.entries[key] = e
	}
	if e.useCount++; e.useCount == minUseCount {
		e.offset = int64(uintptr(unsafe.Pointer(&f.memory[f.size])))
		copy(f.memory[f.size:], chunk)
		f.size += int64(len(chunk)+4095) &^ 4095
	}
	return f.descriptor, e.offset, e.useCount >= minUseCount
}

func (c *Conn) WriteFiles(buffers [][]byte, ranges []FileRange) {
	if len(ranges) == 0 || c.state != stateOpen || c.isWriteClosed || c.IsBlocked() {
		c.Write(buffers...)
		return
	}
	next := 0
	for _, r := range ranges {
		c.loop.writer.flags = unix.MSG_MORE
		c.writeSocket(buffers[next:r.Index])
		c.loop.writer.flags = 0
		buffer := buffers[r.Index]
		if !c.IsBlocked() {
			if pipe[0] == 0 {
				unix.Pipe2(pipe[:], unix.O_NONBLOCK)
				unix.FcntlInt(uintptr(pipe[0]), unix.F_SETPIPE_SZ, 1<<20)
			}
			vector := [2]int64{r.Offset, int64(len(buffer))}
			unix.RawSyscall6(unix.SYS_VMSPLICE, uintptr(pipe[1]), uintptr(unsafe.Pointer(&vector)), 1, 0, 0, 0)
			size, _, errno := unix.RawSyscall6(unix.SYS_SPLICE, uintptr(pipe[0]), 0, uintptr(c.descriptor), 0, uintptr(len(buffer)), 0)
			if errno != 0 || int(size) < len(buffer) {
				unix.Read(pipe[0], discard[:])
			}
			if errno == 0 {
				buffer = buffer[size:]
			}
		}
		c.backlog = append(c.backlog, buffer...)
		next = r.Index + 1
	}
	if rest := buffers[next:]; len(rest) > 1 || len(rest) == 1 && rest[0] != nil {
		c.writeSocket(rest)
	}
	c.updateInterest()
}
