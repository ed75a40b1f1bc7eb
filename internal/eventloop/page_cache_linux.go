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
	minUseCount = 3
)

var Off = os.Getenv("NOZC") != ""

// FileRange says that a buffer's bytes are also in a file.
type FileRange struct {
	Index int
	Descriptor int
	Offset int64
}

type pageEntry struct {
	useCount int
	offset int64
}

type pageFile struct {
	descriptor int
	size int64
	entries map[*byte]*pageEntry
}

type PageCache struct {
	files [2]pageFile
	start time.Time
}

func (c *PageCache) Find(chunk []byte, now time.Time) (descriptor int, offset int64, isFound bool) {
	if now.Sub(c.start) > pageFileLifetime {
		c.start = now
		if c.files[1].entries != nil {
			unix.Close(c.files[1].descriptor)
		}
		c.files[1] = c.files[0]
		d, _ := unix.MemfdCreate("parts", unix.MFD_CLOEXEC)
		c.files[0] = pageFile{descriptor: d, entries: map[*byte]*pageEntry{}}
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
		e.offset = f.size
		unix.Pwrite(f.descriptor, chunk, f.size)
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
			size, _, errno := unix.RawSyscall6(unix.SYS_SENDFILE, uintptr(c.descriptor), uintptr(r.Descriptor), uintptr(unsafe.Pointer(&r.Offset)), uintptr(len(buffer)), 0, 0)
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
