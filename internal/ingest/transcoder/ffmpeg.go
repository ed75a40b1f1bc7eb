package transcoder

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"vaselka/internal/ingest/transcoder/sandbox"
	"vaselka/internal/transport/wait"
)

// processGroup holds the ffmpeg processes of one pipeline. The first failure ends them all.
type processGroup struct {
	pool *Pool
	// The cause of ctx is the first failure.
	ctx   context.Context
	fail  context.CancelCauseFunc
	tasks sync.WaitGroup
	// processIDs holds a key for each running process.
	processIDs sync.Map
}

// process is one run of ffmpeg. Its exit fails its group, unless its input was closed first.
type process struct {
	name  string
	id    int
	group *processGroup
	input *os.File
	// outputs are the descriptors from firstOutputDescriptor on. Each has one stream, so that no muxer delays a frame to interleave it.
	outputs       []*os.File
	isInputClosed atomic.Bool
	// stop kills the process, and closes its pipes.
	stop context.CancelFunc
}

// firstOutputDescriptor follows the standard streams.
const firstOutputDescriptor = 3

func (g *processGroup) startProcess(name, arguments string, outputCount int, memoryLimit uint64) (_ *process, err error) {
	ctx, stop := context.WithCancel(g.ctx)
	started, diagnostics := &process{name: name, group: g, stop: stop}, new(lastLine)
	command := exec.CommandContext(ctx, g.pool.Executable, strings.Fields(arguments)...)
	// Its own process group keeps it running while the node drains after Ctrl-C. The node's exit closes its input.
	command.Stderr, command.SysProcAttr = diagnostics, &syscall.SysProcAttr{Setpgid: true}
	for index := range 1 + outputCount {
		ownEnd, childEnd, err := openSocketPair()
		if err != nil {
			return nil, err
		}
		defer childEnd.Close()
		context.AfterFunc(ctx, func() { _ = ownEnd.Close() })
		if index == 0 {
			started.input, command.Stdin = ownEnd, childEnd
		} else {
			started.outputs, command.ExtraFiles = append(started.outputs, ownEnd), append(command.ExtraFiles, childEnd)
		}
	}
	if g.pool.IsConfined {
		err = sandbox.Start(command, memoryLimit)
	} else {
		err = command.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("ffmpeg: %w", err)
	}
	started.id = command.Process.Pid
	g.processIDs.Store(started.id, nil)
	g.tasks.Go(func() {
		defer g.processIDs.Delete(command.Process.Pid)
		if _ = command.Wait(); !started.isInputClosed.Load() {
			g.fail(fmt.Errorf("ffmpeg: %v of the %s: %s", command.ProcessState, name, *diagnostics))
		}
	})
	return started, nil
}

// openSocketPair takes the place of a pipe, which would pass a raw picture in 50 steps that each wait for a core. Larger pipes
// count against a limit for each user.
func openSocketPair() (ownEnd, childEnd *os.File, _ error) {
	const bufferSize = 4 << 20
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	for _, descriptor := range descriptors {
		syscall.CloseOnExec(descriptor)
		_ = syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_SNDBUF, bufferSize) // The system's maximum applies.
	}
	_ = syscall.SetNonblock(descriptors[0], true) // The descriptor is valid.
	return os.NewFile(uintptr(descriptors[0]), "ffmpeg"), os.NewFile(uintptr(descriptors[1]), "ffmpeg"), nil
}

func (p *process) closeInput() {
	p.isInputClosed.Store(true)
	_ = p.input.Close() // A second call fails harmlessly.
}

// explainError turns the failure of a pipe into that of the process. A broken pipe precedes the exit status, which says more.
func (p *process) explainError(err error) error {
	if !errors.Is(err, os.ErrDeadlineExceeded) && !wait.Sleep(p.group.ctx, progressTimeout) {
		return context.Cause(p.group.ctx)
	}
	return fmt.Errorf("ffmpeg: the %s has made no progress for %v", p.name, p.getTimeout())
}

// measureUsage leaves the reservation at its estimate on a system without /proc.
func (g *processGroup) measureUsage(reserved *reservation) {
	for previous, sampleTime := (map[int]float64{}), time.Now(); wait.Sleep(g.ctx, time.Second); sampleTime = time.Now() {
		current, seconds := map[int]float64{}, 0.0
		for key := range g.processIDs.Range {
			if running, err := procfs.NewProc(key.(int)); err == nil {
				if status, err := running.Stat(); err == nil {
					current[running.PID], seconds = status.CPUTime(), seconds+status.CPUTime()-previous[running.PID]
				}
			}
		}
		if previous = current; len(current) > 0 {
			g.pool.recordUsage(reserved, seconds/time.Since(sampleTime).Seconds())
		}
	}
}

// lastLine is an io.Writer that keeps the start of the last line of its newest write.
type lastLine string

func (l *lastLine) Write(text []byte) (int, error) {
	if trimmed := bytes.TrimSpace(text); len(trimmed) > 0 {
		*l = lastLine(fmt.Sprintf("%.200s", trimmed[bytes.LastIndexByte(trimmed, '\n')+1:]))
	}
	return len(text), nil
}
