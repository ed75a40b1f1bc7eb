package transcoder

import (
	"errors"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// progressTimeout is the time without reading, or without the output that is due, after which ffmpeg is taken to hang.
	progressTimeout = 2 * time.Second
	// recheckInterval separates the samples of a process whose timeout has passed.
	recheckInterval = 50 * time.Millisecond
)

// processState is a sample of a process.
type processState struct {
	// isRunnable reports a thread that has a core or waits for one.
	isRunnable bool
	cpuTime    time.Duration
}

// readProcessState returns the zero value on a system without /proc.
func readProcessState(processID int) (state processState) {
	threads, _ := procfs.AllThreads(processID)
	var statuses []procfs.ProcStat
	for _, thread := range threads {
		if status, err := thread.Stat(); err == nil {
			statuses, state.cpuTime = append(statuses, status), state.cpuTime+time.Duration(status.CPUTime()*float64(time.Second))
		}
	}
	state.isRunnable = slices.ContainsFunc(statuses, func(status procfs.ProcStat) bool { return status.State == "R" })
	return state
}

// retryUntilHung repeats an attempt that has exceeded its deadline, unless the process is idle or has since used progressTimeout of
// CPU time. A process that waits for a core does not hang, and its replacement would need more CPU time than it does.
func retryUntilHung(timeout time.Duration, readState func() processState, attempt func(deadline time.Time) error) error {
	err := attempt(time.Now().Add(timeout))
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	for first, isHung := readState(), false; !isHung && errors.Is(err, os.ErrDeadlineExceeded); {
		// An attempt follows each sample, because a process is idle too once it has done its work.
		state := readState()
		isHung, err = !state.isRunnable || state.cpuTime-first.cpuTime >= progressTimeout, attempt(time.Now().Add(recheckInterval))
	}
	return err
}

// retryAfterProgress repeats an attempt that has timed out although loadProgressTime has changed. The timeout then counts from that
// time, and does not start anew, because the socket of a process that hangs takes some input too.
func retryAfterProgress(timeout time.Duration, loadProgressTime func() *time.Time, attempt func(timeout time.Duration) error) error {
	for remaining := timeout; ; {
		previousTime := loadProgressTime()
		err := attempt(remaining)
		progressTime := loadProgressTime()
		if !errors.Is(err, os.ErrDeadlineExceeded) || progressTime == previousTime {
			return err
		}
		remaining = max(timeout-time.Since(*progressTime), recheckInterval)
	}
}

func (p *process) getTimeout() time.Duration { return progressTimeout + p.group.pool.ExtraTimeout }

func (p *process) readState() processState { return readProcessState(p.id) }

// write returns an error if the process hangs before it has taken all chunks.
func (p *process) write(chunks ...[]byte) error {
	err := retryUntilHung(p.getTimeout(), p.readState, func(deadline time.Time) error {
		_ = p.input.SetWriteDeadline(deadline) // Write reports a closed file.
		for ; len(chunks) > 0; chunks = chunks[1:] {
			if size, err := p.input.Write(chunks[0]); err != nil {
				chunks[0] = chunks[0][size:]
				return err
			}
		}
		return nil
	})
	if err != nil {
		return p.explainError(err)
	}
	return nil
}

// waitForClose returns os.ErrDeadlineExceeded if the process hangs before done is closed.
func (p *process) waitForClose(done <-chan struct{}) error {
	return retryUntilHung(p.getTimeout(), p.readState, func(deadline time.Time) error {
		select {
		case <-done:
			return nil
		case <-time.After(time.Until(deadline)):
			return os.ErrDeadlineExceeded
		}
	})
}

// outputReader reads one output of a process, and returns os.ErrDeadlineExceeded if the process hangs.
type outputReader struct {
	process *process
	index   int
	timeout time.Duration
}

func (r outputReader) Read(buffer []byte) (size int, err error) {
	output := r.process.outputs[r.index]
	err = retryUntilHung(r.timeout, r.process.readState, func(deadline time.Time) (err error) {
		_ = output.SetReadDeadline(deadline) // Read reports a closed file.
		size, err = output.Read(buffer)
		return err
	})
	return size, err
}
