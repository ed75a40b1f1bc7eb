package transcoder

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"vaselka/internal/ingest/transcoder/sandbox"
	"vaselka/internal/transport/wait"
)

// runner runs a job's ffmpeg, on this node or another. It calls writeInput once and handleOutput for each packet, all
// concurrently. It returns when ffmpeg has exited and its output is handled; the end of ctx kills ffmpeg.
type runner func(ctx context.Context, writeInput func(context.Context, io.Writer), handleOutput func(packet)) error

func (p *Pool) newLocalRunner(work *job, reserved *reservation) (runner, error) {
	return func(ctx context.Context, writeInput func(context.Context, io.Writer), handleOutput func(packet)) error {
		return p.runFFmpeg(ctx, work, reserved, writeInput, handleOutput)
	}, p.reserve(reserved, work.estimateCores())
}

func (p *Pool) runFFmpeg(ctx context.Context, work *job, reserved *reservation, writeInput func(context.Context, io.Writer), handleOutput func(packet)) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var diagnostics lastLine
	command := exec.CommandContext(ctx, p.Executable, work.buildArguments(p.Encoder)...)
	// Its own process group keeps it running while the node drains after Ctrl-C. The node's exit closes its input.
	command.Stderr, command.SysProcAttr = &diagnostics, &syscall.SysProcAttr{Setpgid: true}
	for pipe := range firstRungPipe + len(work.Rungs) {
		reader, writer, err := os.Pipe()
		if err != nil {
			return err
		}
		defer writer.Close()
		command.ExtraFiles = append(command.ExtraFiles, writer)
		tasks.Go(func() {
			defer reader.Close()
			readPipe(pipe, reader, handleOutput)
		})
	}
	stdin, err := command.StdinPipe()
	if err == nil && p.IsConfined {
		err = sandbox.Start(command, work.calculateMemoryLimit())
	} else if err == nil {
		err = command.Start()
	}
	if err != nil {
		return fmt.Errorf("ffmpeg: %w", err)
	}
	tasks.Go(func() { p.measureUsage(ctx, command.Process.Pid, reserved) })
	tasks.Go(func() {
		defer stdin.Close()
		writeInput(ctx, stdin)
	})
	if err := command.Wait(); err != nil {
		return fmt.Errorf("ffmpeg: %w: %s", err, diagnostics)
	}
	return nil
}

// measureUsage leaves the reservation at its estimate on a system without /proc.
func (p *Pool) measureUsage(ctx context.Context, processID int, reserved *reservation) {
	process, err := procfs.NewProc(processID)
	for previous, sampleTime := (procfs.ProcStat{}), time.Now(); err == nil && wait.Sleep(ctx, time.Second); {
		var current procfs.ProcStat
		if current, err = process.Stat(); err == nil {
			p.recordUsage(reserved, (current.CPUTime()-previous.CPUTime())/time.Since(sampleTime).Seconds())
			previous, sampleTime = current, time.Now()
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
