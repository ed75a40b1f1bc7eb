package ingest

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"vaselka/internal/ingest/classifier"
	"vaselka/internal/media"
)

// hostInput belongs to the caller of readSource. Reads of the source run in a goroutine, so that the classifier also gets the time
// while the host is silent.
type hostInput struct {
	// reads is nil unless a read is in progress.
	reads   chan sourceRead
	outputs []classifier.Output
	// format describes the frames that readSource has returned last, and declared is the source's newest.
	format, declared media.Format
	// err ends the stream after outputs.
	err error
}

type sourceRead struct {
	frames []media.Frame
	err    error
}

// readSource returns the next classified frames, or none after classifier.TickInterval.
func (h *host) readSource() ([]media.Frame, error) {
	input := &h.input
	if len(input.outputs) == 0 && input.err == nil {
		h.classifyNextRead()
	}
	if input.format = input.declared; len(input.outputs) == 0 {
		return nil, input.err
	}
	output := input.outputs[0]
	input.format, input.outputs = output.Format, slices.Delete(input.outputs, 0, 1)
	return output.Frames, nil
}

func (h *host) classifyNextRead() {
	input := &h.input
	if input.reads == nil {
		input.reads = make(chan sourceRead, 1)
		go func(reads chan<- sourceRead) {
			frames, err := h.readLiveFrames()
			reads <- sourceRead{frames, err}
		}(input.reads)
	}
	var read sourceRead
	select {
	case read = <-input.reads:
		input.reads = nil
	case <-time.After(classifier.TickInterval):
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case input.reads != nil:
		h.classifier.Tick(time.Now())
	case read.err != nil:
		input.err = read.err
		h.classifier.Flush()
	default:
		input.err = h.classifyFrames(read.frames)
	}
	input.outputs = h.classifier.TakeOutputs()
	for _, output := range input.outputs {
		h.intervals.recordInput(output.Frames)
		h.fingerprinter.addOutput(&output)
	}
}

// classifyFrames takes the frames of one read. The caller holds the mutex.
func (h *host) classifyFrames(frames []media.Frame) error {
	arrivalTime := time.Now()
	if named, hasName := h.source.(interface{ EncoderName() string }); hasName {
		// OBS is "obs-output module" over RTMP, and "obs-studio" in a transport stream.
		h.encodesLive = strings.HasPrefix(named.EncoderName(), "obs-")
	}
	isKeyframe := func(frame media.Frame) bool { return frame.Track != media.AudioTrack && frame.IsKeyframe }
	if h.getSendTime != nil && !h.classifier.HasStarted() && slices.ContainsFunc(frames, isKeyframe) {
		// On an uplink that is slow from the start, no frame arrives without delay, not even the first.
		arrivalTime = h.getSendTime()
	}
	// Adding monotonic time keeps a step of the wall clock out of the dates.
	now := h.startTime.Add(cmp.Or(h.backlog.dueTime, arrivalTime).Sub(h.startTime))
	h.meter.addFrames(frames, now)
	h.input.declared = h.source.Format()
	h.input.declared.Video = slices.Clone(h.input.declared.Video) // The next read may change the source's.
	h.classifier.DeclaredDelay, h.classifier.HasLookahead = h.calculateDeclaredDelay(), h.meter.lookaheadFrameCount > 0
	defer h.requestReconnectIfLate(now)
	return h.classifier.Add(&h.input.declared, frames, now)
}

// stopReading returns when no read is in progress. A read that starts after an interruption renews its deadline, so that is repeated.
func (h *host) stopReading() {
	for h.input.reads != nil {
		h.interrupt()
		select {
		case <-h.input.reads:
			h.input.reads = nil
		case <-time.After(classifier.TickInterval):
		}
	}
}
