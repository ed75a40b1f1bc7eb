package transcoder

import (
	"io"
	"os"
	"time"

	"vaselka/internal/ingest/transcoder/pacer"
	"vaselka/internal/media"
	"vaselka/internal/media/bitstream"
	"vaselka/internal/media/fmp4"
)

// The outputs of an encoder.
const (
	thumbnailOutput = iota
	firstRungOutput
)

// maxPendingFrameCount bounds the frames in an encoder. Further ones wait outside it, where they can still be skipped.
const maxPendingFrameCount = 16

// encoder encodes decoded pictures on a set of rungs. It can start and end at any frame, while the decoder keeps running.
type encoder struct {
	*process
	encoding encoding
	job      *job
	// pending holds the frames whose output is due, in order. isCollected is closed after the result of the last one.
	pending     chan pendingFrame
	isCollected chan struct{}
	// hasEnded is closed after the last thumbnail.
	hasEnded chan struct{}
	// duration is that of all frames so far, in ticks.
	duration int64
}

type pendingFrame struct {
	index, packetTime int64
	keyframes         pacer.KeyframeSchedule
	withheldRungs     media.RungSet
}

// rungReader reads the output of one rung.
type rungReader struct {
	packets chan packet
	track   media.VideoTrack
	// next is a picture that no frame has taken yet, or has no data.
	next packet
}

func startEncoder(group *processGroup, work *job, selected encoding, handleResult func(*result)) (*encoder, error) {
	size, rungs := work.topRung().pictureSize, work.selectRungs(selected.Rungs)
	started, err := group.startProcess("encoder", work.buildEncoderArguments(group.pool.Encoder, selected), firstRungOutput+len(rungs), calculateMemoryLimit(size, rungs))
	if err != nil {
		return nil, err
	}
	e := &encoder{process: started, encoding: selected, job: work, pending: make(chan pendingFrame, maxPendingFrameCount), isCollected: make(chan struct{}), hasEnded: make(chan struct{})}
	group.tasks.Go(func() {
		defer close(e.hasEnded)
		readThumbnails(e.outputs[thumbnailOutput], func(image []byte) { handleResult(&result{Kind: resultThumbnail, payloads: [][]byte{image}}) })
	})
	readers := make([]rungReader, len(rungs))
	for index := range readers {
		packets := make(chan packet, 2*maxPendingFrameCount)
		readers[index].packets = packets
		group.tasks.Go(func() {
			defer close(packets)
			readTags(e.outputs[firstRungOutput+index], func(received packet) {
				select {
				case packets <- received:
				case <-e.isCollected:
				}
			})
		})
	}
	group.tasks.Go(func() { e.collectResults(readers, handleResult) })
	return e, e.write(buildStreamHeader(buildRawVideoTrack(size, work.Source.describeOutputColors())))
}

func (e *encoder) encodeFrame(frame *frameCommand, samples []byte, keyframes *pacer.KeyframeSchedule, withheldRungs media.RungSet) error {
	packetTime := e.duration / ticksPerMillisecond &^ 1
	if !keyframes.AddFrame(frame.StartTime, frame.Duration, frame.FollowsLoss, e.duration == 0 || frame.FollowsSilence) {
		packetTime |= 1
	}
	e.duration += frame.Duration
	err := retryUntilHung(e.getTimeout(), e.readState, func(deadline time.Time) error {
		select {
		case e.pending <- pendingFrame{frame.Index, packetTime, *keyframes, withheldRungs}:
			return nil
		case <-e.isCollected:
			return io.EOF
		case <-time.After(time.Until(deadline)):
			return os.ErrDeadlineExceeded
		}
	})
	if err != nil {
		return e.explainError(err)
	}
	return e.write(buildBlockHeader(packetTime, true, len(samples)), samples)
}

// finish returns once the remaining frames have their results.
func (e *encoder) finish() error {
	e.closeInput()
	close(e.pending)
	for _, done := range []chan struct{}{e.isCollected, e.hasEnded} {
		if err := e.waitForClose(done); err != nil {
			e.group.fail(e.explainError(err))
			<-done
		}
	}
	e.stop()
	return e.group.ctx.Err()
}

// discard ends an encoder that has had no frame. e may be nil.
func (e *encoder) discard() {
	if e != nil {
		e.closeInput()
		close(e.pending)
		e.stop()
	}
}

// collectResults joins the rungs, so that a failure ends them all at the same frame.
func (e *encoder) collectResults(readers []rungReader, handleResult func(*result)) {
	defer close(e.isCollected)
	for hasTracks, needsKeyframe := false, true; ; {
		var frame pendingFrame
		isOpen := false
		select {
		case frame, isOpen = <-e.pending:
		case <-e.group.ctx.Done():
		}
		if !isOpen {
			return
		}
		encoded := &result{Kind: resultEncoded, Index: frame.index, Keyframes: frame.keyframes, WithheldRungs: frame.withheldRungs, payloads: make([][]byte, len(e.job.Rungs))}
		if !hasTracks {
			encoded.Tracks = make([]media.VideoTrack, len(e.job.Rungs))
		}
		isUsable, remaining := true, readers
		for index, output := range e.job.Rungs {
			if !e.encoding.Rungs.Contains(index) {
				continue
			}
			data, hasEnded := remaining[0].takePicture(frame.packetTime)
			if hasEnded {
				return
			} else if !hasTracks {
				encoded.Tracks[index] = remaining[0].track
				encoded.Tracks[index].Rung = media.Rung{Bitrate: output.VideoBitrate + audioBitrate, IsTranscoded: true}
			}
			encoded.payloads[index], remaining = data, remaining[1:]
			isUsable = isUsable && data != nil && (!needsKeyframe || bitstream.InspectFrame(media.VideoH264, data).IsRandomAccess)
		}
		if needsKeyframe = !isUsable; needsKeyframe {
			encoded = &result{Kind: resultOmitted, Index: frame.index}
		}
		hasTracks = hasTracks || isUsable
		handleResult(encoded)
	}
}

// takePicture returns nil if the rung has a later picture in place of the one with packetTime.
func (r *rungReader) takePicture(packetTime int64) (data []byte, hasEnded bool) {
	for r.next.data == nil || unwrapTime(r.next.time, packetTime) < packetTime {
		switch received, isOpen := <-r.packets; {
		case !isOpen:
			return nil, true
		case received.isConfiguration:
			configuration, _ := fmp4.ParseAVCConfiguration(received.data) // Without one, the parameter sets are in band.
			r.track = configuration.VideoTrack
		default:
			r.next = received
		}
	}
	if unwrapTime(r.next.time, packetTime) == packetTime {
		data, r.next = r.next.data, packet{}
	}
	return data, false
}
