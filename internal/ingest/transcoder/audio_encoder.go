package transcoder

import (
	"sync/atomic"
	"time"
)

// maxAudioDelay is the audio in milliseconds that a working encoder may hold.
const maxAudioDelay = 500

// audioEncoder converts audio of one format to AAC. It has its own process, so that neither track waits for the other's decoder.
type audioEncoder struct {
	*process
	format *audioFormat
	// outputPosition has the low 31 bits of the newest output's position. overdueTime is when that became maxAudioDelay old, or zero.
	outputPosition atomic.Int64
	overdueTime    time.Time
	isCollected    chan struct{}
}

// encodeAudio returns once commands is closed and all results are handled, or at a failure.
func encodeAudio(group *processGroup, commands <-chan *command, handleResult func(*result)) (err error) {
	var current *audioEncoder
	for next := range commands {
		format := next.Audio.Format
		if format == nil && current == nil {
			continue
		} else if format == nil && current.isStalled(next.Audio.Position, time.Now()) {
			// The process hangs, or cannot decode the host's audio. Neither is a reason to interrupt the video.
			format = current.format
			current.closeInput()
			current.stop()
		}
		if format != nil {
			current.finish()
			if current, err = startAudioEncoder(group, format, next.Audio.Position, handleResult); err != nil {
				return err
			}
		}
		if err := current.write(appendPacket(nil, next.Audio.Position, true, next.data)); err != nil {
			return err
		}
	}
	current.finish()
	return nil
}

func startAudioEncoder(group *processGroup, format *audioFormat, position int64, handleResult func(*result)) (*audioEncoder, error) {
	started, err := group.startProcess("audio encoder", buildAudioArguments(), 1, baseMemorySize)
	if err != nil {
		return nil, err
	}
	e := &audioEncoder{process: started, format: format, isCollected: make(chan struct{})}
	e.outputPosition.Store(position)
	group.tasks.Go(func() {
		defer close(e.isCollected)
		readTags(e.outputs[0], func(received packet) {
			kind := resultAudioConfig
			if !received.isConfiguration {
				kind = resultAudio
				e.outputPosition.Store(received.time)
			}
			handleResult(&result{Kind: kind, Index: received.time, payloads: [][]byte{received.data}})
		})
	})
	return e, e.write(buildStreamHeader(buildAudioTrack(format)))
}

// isStalled takes the position of each input, and reports whether the output has been overdue for progressTimeout, without a
// lack of CPU time.
func (e *audioEncoder) isStalled(position int64, now time.Time) bool {
	if e.overdueTime.IsZero() || position-unwrapTime(e.outputPosition.Load(), position) <= maxAudioDelay {
		e.overdueTime = now
	}
	// The limit on the backlog ends a process that spins.
	overdueDuration := now.Sub(e.overdueTime) - e.group.pool.ExtraTimeout
	return overdueDuration > progressTimeout && (overdueDuration > maxBacklogAge || !e.readState().isRunnable)
}

// finish returns once the remaining frames have their results. e may be nil.
func (e *audioEncoder) finish() {
	if e == nil {
		return
	}
	e.closeInput()
	_ = e.waitForClose(e.isCollected) // The audio of a process that hangs is a marked loss.
	e.stop()
	<-e.isCollected
}
