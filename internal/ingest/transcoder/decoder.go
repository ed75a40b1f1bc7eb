package transcoder

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

// The decoder writes each held picture as 4:2:0 samples, and a line of ffmpeg's framecrc format with its time.
const (
	samplesOutput = iota
	timesOutput
	decoderOutputCount
)

const (
	// ffmpeg sees a picture at its ID times timeStep, in milliseconds. decodeOnlyFlag is set in the time of one that it is not to output.
	timeStep, decodeOnlyFlag = 4, 1
	// avcEndOfSequence, as a packet of its own, makes ffmpeg output the H.264 picture that it holds for reordering, and keeps all
	// references. ffmpeg drops pictures if only some take this path, so "strict" makes it hold all unless the SPS forbids reordering.
	avcEndOfSequence        = "\x0a"
	hevcAccessUnitDelimiter = "\x46\x01\x50"
	// maxHeldPictureCount exceeds the largest reordering of H.264 and H.265.
	maxHeldPictureCount = 20
	// exitTimeout is the time in which a decoder that has processed its input exits once that is closed.
	exitTimeout = 500 * time.Millisecond
)

var errUndecodable = errors.New("ffmpeg cannot decode the host's video")

// decoder outputs each picture as soon as it is written, in decode order, and holds the decoded ones. One goroutine calls
// writePictures, and another the other methods.
type decoder struct {
	*process
	codec                    media.VideoCodec
	threadCount, pictureSize int
	times                    *bufio.Scanner
	// writeTime is when the process last took a picture before awaitedID, or nil. outputID is that of its newest output.
	writeTime atomic.Pointer[time.Time]
	awaitedID atomic.Int64
	outputID  int64
	// presentationTimes has a key for each picture that is or will be held.
	presentationTimes map[int64]int64
	held              map[int64][]byte
	freeBuffers       [][]byte
}

func startDecoder(group *processGroup, work *job) (*decoder, error) {
	started, err := group.startProcess("decoder", work.buildDecoderArguments(), decoderOutputCount, calculateMemoryLimit(work.Source.codedSize(), work.Rungs[len(work.Rungs)-1:]))
	if err != nil {
		return nil, err
	}
	size := work.topRung().pictureSize
	d := &decoder{
		process: started, codec: work.Source.Codec, threadCount: work.countDecoderThreads(), pictureSize: size.Width * size.Height * 3 / 2,
		times: bufio.NewScanner(outputReader{started, timesOutput, started.getTimeout()}), outputID: -1, presentationTimes: map[int64]int64{}, held: map[int64][]byte{},
	}
	return d, nil
}

// writePictures has no timeout, because the process waits while its output does. readPicture reports every failure.
func (d *decoder) writePictures(commands <-chan *command) {
	_, _ = d.input.Write(buildStreamHeader(buildCodedVideoTrack(d.codec)))
	for next := range commands {
		packetTime := next.Picture.ID * timeStep
		if !next.Picture.IsHeld {
			packetTime |= decodeOnlyFlag
		}
		var data []byte
		if next.Picture.NeedsReset {
			resetTime := next.Picture.ID*timeStep - decodeOnlyFlag
			data = appendPacket(appendPacket(data, resetTime, true, buildResetPicture()), resetTime, false, []byte(startCode+avcEndOfSequence))
		}
		data = appendPacket(data, packetTime, next.Picture.IsKeyframe, next.data)
		emptyUnit, emptyCount := startCode+hevcAccessUnitDelimiter, 0
		if d.codec == media.VideoH264 {
			emptyUnit, emptyCount = startCode+avcEndOfSequence, 1
		}
		if len(commands) == 0 {
			// Each frame thread holds a packet until the next arrives. Pictures are thus decoded in parallel only if they wait.
			emptyCount += d.threadCount - 1
		}
		for range emptyCount {
			data = appendPacket(data, packetTime|timeStep/2|decodeOnlyFlag, false, []byte(emptyUnit))
		}
		if _, err := d.input.Write(data); err == nil && next.Picture.ID < d.awaitedID.Load() {
			d.writeTime.Store(new(time.Now()))
		}
	}
}

// buildResetPicture returns an H.264 picture of 16x16. A change of size is the only input after which ffmpeg has neither references
// nor order counts. B-frames after a recovery point could otherwise refer to pictures from before a loss.
func buildResetPicture() []byte {
	const baselineSPS = "\x67\x42\x00\x0a\xda\x79"
	gray, _ := avc.BuildGrayPicture([]byte(baselineSPS), 0) // The SPS is valid.
	return bytes.Join(append([][]byte{nil, []byte(baselineSPS)}, avc.SplitUnits(gray, avc.LengthSize)...), []byte(startCode))
}

func (d *decoder) expectPicture(expected *pictureCommand) {
	d.presentationTimes[expected.ID] = expected.PresentationTime
}

// getPicture returns the samples of a picture, which are valid until the next call, and releases those that are presented before it.
// It returns nil if the process has output a later picture instead.
func (d *decoder) getPicture(id int64) ([]byte, error) {
	maps.DeleteFunc(d.presentationTimes, func(otherID, presentationTime int64) bool {
		isPassed := presentationTime < d.presentationTimes[id]
		if isPassed {
			d.releasePicture(otherID)
		}
		return isPassed
	})
	for d.outputID < id {
		if err := d.readPicture(id); err != nil {
			return nil, err
		}
	}
	return d.held[id], nil
}

func (d *decoder) releasePicture(id int64) {
	if samples := d.held[id]; samples != nil {
		d.freeBuffers = append(d.freeBuffers, samples)
		delete(d.held, id)
	}
}

// readPicture reads the next output. The process makes progress while it takes the pictures before awaitedID.
func (d *decoder) readPicture(awaitedID int64) error {
	if len(d.held) == maxHeldPictureCount {
		d.releasePicture(slices.Min(slices.Collect(maps.Keys(d.held))))
	}
	if len(d.freeBuffers) == 0 {
		d.freeBuffers = append(d.freeBuffers, make([]byte, d.pictureSize))
	}
	samples := d.freeBuffers[len(d.freeBuffers)-1]
	d.awaitedID.Store(awaitedID)
	if err := d.readSamples(samples); errors.Is(err, os.ErrDeadlineExceeded) {
		return d.explainTimeout(err)
	} else if err != nil {
		return d.explainError(err)
	}
	id, err := d.readPictureID()
	if _, isExpected := d.presentationTimes[id]; err == nil && isExpected && id > d.outputID {
		d.held[id], d.freeBuffers = samples, d.freeBuffers[:len(d.freeBuffers)-1]
	}
	d.outputID = max(d.outputID, id)
	return err
}

func (d *decoder) readSamples(samples []byte) error {
	return retryAfterProgress(d.getTimeout(), d.writeTime.Load, func(timeout time.Duration) error {
		size, err := io.ReadFull(outputReader{d.process, samplesOutput, timeout}, samples)
		samples = samples[size:]
		return err
	})
}

func (d *decoder) readPictureID() (int64, error) {
	const presentationTimeField = 2
	for d.times.Scan() {
		if fields := strings.Split(d.times.Text(), ","); len(fields) > presentationTimeField && !strings.HasPrefix(fields[0], "#") {
			packetTime, err := strconv.ParseInt(strings.TrimSpace(fields[presentationTimeField]), 10, 64)
			if err != nil {
				return 0, fmt.Errorf("ffmpeg: the time of a decoded picture: %w", err)
			}
			return packetTime / timeStep, nil
		}
	}
	return 0, d.explainError(d.times.Err())
}

// explainTimeout tells a process that hangs from one that has rejected its pictures, which ends without output once its input does.
func (d *decoder) explainTimeout(timeout error) error {
	d.closeInput()
	if _, err := (outputReader{d.process, samplesOutput, exitTimeout}).Read(make([]byte, 1)); errors.Is(err, io.EOF) {
		return errUndecodable
	}
	return d.explainError(timeout)
}
