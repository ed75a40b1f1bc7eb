package transcoder

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"mime/multipart"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"vaselka/internal/media"
)

// writeTimeout is the time without reading, or without the output that is due, after which ffmpeg is taken to hang.
const writeTimeout = 2 * time.Second

var errHung = fmt.Errorf("ffmpeg has made no progress for %v", writeTimeout)

// process is one run of ffmpeg.
type process struct {
	job
	transcoder *Transcoder
	// The closing of input lets ffmpeg finish, and stop kills it.
	input chan *inputFrame
	stop  context.CancelCauseFunc
	// shedder is guarded by the Transcoder's mutex.
	shedder shedder
	// unansweredCount counts the pictures to encode that were written since the last output. Above maxHeldCount, outputWatchdog
	// runs, because a pipe takes many seconds of a low bitrate before a write blocks.
	unansweredCount atomic.Int64
	outputWatchdog  *time.Timer
}

func (p *process) recordOutput() {
	p.unansweredCount.Store(0)
	p.outputWatchdog.Stop()
}

// run returns when ffmpeg has exited and every output has been read. ctx is the one that stop ends.
func (p *process) run(ctx context.Context) error {
	outputs := newCollector(p)
	p.outputWatchdog = time.AfterFunc(writeTimeout, func() {
		if p.unansweredCount.Load() > maxHeldCount {
			p.stop(errHung)
		}
	})
	defer p.outputWatchdog.Stop()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var diagnostics lastLine
	command := exec.CommandContext(ctx, p.transcoder.config.Pool.Executable, p.buildArguments()...)
	// Its own process group keeps it running while the node drains after Ctrl-C. The node's exit closes its input.
	command.Stderr, command.SysProcAttr = &diagnostics, &syscall.SysProcAttr{Setpgid: true}
	for pipe := range firstRungPipe + len(p.rungs) {
		reader, writer, err := os.Pipe()
		if err != nil {
			return err
		}
		defer writer.Close()
		command.ExtraFiles = append(command.ExtraFiles, writer)
		tasks.Go(func() {
			defer reader.Close()
			outputs.readOutput(pipe, reader)
		})
	}
	stdin, err := command.StdinPipe()
	if err != nil {
		return err
	}
	tasks.Go(func() { p.writeInput(ctx, stdin) })
	if err := command.Run(); err != nil {
		return fmt.Errorf("ffmpeg: %w: %s", err, diagnostics)
	}
	return nil
}

// writeInput leaves a failure to the exit status of ffmpeg.
func (p *process) writeInput(ctx context.Context, stdin io.WriteCloser) {
	defer stdin.Close()
	_, err := stdin.Write(buildStreamHeader(p.format))
	for err == nil {
		select {
		case frame, isOpen := <-p.input:
			if !isOpen {
				return
			}
			watchdog := time.AfterFunc(writeTimeout, func() { p.stop(errHung) })
			_, err = stdin.Write(p.marshalFrame(*frame))
			watchdog.Stop()
		case <-ctx.Done():
			return
		}
	}
}

// marshalFrame returns nothing for a picture that is neither output nor a reference.
func (p *process) marshalFrame(frame inputFrame) []byte {
	t := p.transcoder
	t.mutex.Lock()
	isOutput := frame.isAudio || p.shedder.shouldEncode(&t.history, &frame, time.Now())
	t.mutex.Unlock()
	if !isOutput {
		if frame.time |= decodeOnlyFlag; p.format.videoCodec == media.VideoH264 && !isReference(frame.data) {
			return nil
		}
	} else if !frame.isAudio && p.unansweredCount.Add(1) == maxHeldCount+1 {
		p.outputWatchdog.Reset(writeTimeout)
	}
	return buildCluster(&frame)
}

// lastLine is an io.Writer that keeps the start of the last line of its newest write.
type lastLine string

func (l *lastLine) Write(text []byte) (int, error) {
	if trimmed := bytes.TrimSpace(text); len(trimmed) > 0 {
		*l = lastLine(fmt.Sprintf("%.200s", trimmed[bytes.LastIndexByte(trimmed, '\n')+1:]))
	}
	return len(text), nil
}

// packet is the content of an FLV tag with H.264 or AAC.
type packet struct {
	time            int64
	isConfiguration bool
	data            []byte
}

// readPackets calls handle for each packet of an FLV stream, until reading fails.
func readPackets(output io.Reader, handle func(packet)) {
	const fileHeaderSize, tagHeaderSize, tagTrailerSize = 13, 11, 4
	const configurationType, frameType = 0, 1
	// payloadOffsets is keyed by the tag types of audio and video.
	payloadOffsets := map[byte]int{8: 2, 9: 5}
	reader, header := bufio.NewReader(output), make([]byte, tagHeaderSize)
	_, _ = reader.Discard(fileHeaderSize) // The next read fails too.
	for {
		if _, err := io.ReadFull(reader, header); err != nil {
			return
		}
		size := int(binary.BigEndian.Uint32(header) & 0xffffff)
		body := make([]byte, size+tagTrailerSize)
		if _, err := io.ReadFull(reader, body); err != nil {
			return
		}
		if offset, isMedia := payloadOffsets[header[0]]; isMedia && size > offset && body[1] <= frameType {
			timestamp := int64(header[7])<<24 | int64(binary.BigEndian.Uint32(header[4:])>>8)
			handle(packet{time: timestamp, isConfiguration: body[1] == configurationType, data: body[offset:size]})
		}
	}
}

// readThumbnails calls handle for each image of ffmpeg's mpjpeg muxer, until reading fails.
func readThumbnails(output io.Reader, handle func(image []byte)) {
	for parts := multipart.NewReader(output, "ffmpeg"); ; {
		part, err := parts.NextPart()
		if err != nil {
			return
		}
		if image, err := io.ReadAll(part); err == nil {
			handle(image)
		}
	}
}
