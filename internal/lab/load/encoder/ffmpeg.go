package encoder

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"slices"
	"time"

	"vaselka/internal/media"
)

const (
	// FFmpegRungIndex is the only rung that a host sends through ffmpeg.
	FFmpegRungIndex = 2
	// ffmpegFrameRate gives frames a whole number of milliseconds, which is RTMP's resolution.
	ffmpegFrameRate    = 25
	ffmpegRestartDelay = 500 * time.Millisecond
)

var errFFmpegExited = errors.New("ffmpeg has exited")

// ffmpegPublisher passes one rung, unchanged, through an ffmpeg process that publishes it over RTMP. Viewers can
// therefore verify each byte and capture time, as they do for a native host.
type ffmpegPublisher struct {
	command *exec.Cmd
	input   io.Writer
	cancel  context.CancelFunc
}

// startFFmpegPublisher connects ffmpeg to address through uplink.
func startFFmpegPublisher(ctx context.Context, config HostConfig, address string, uplink *uplink) (*ffmpegPublisher, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go forwardConnection(ctx, listener, address, uplink)

	command := exec.CommandContext(ctx, "ffmpeg", "-v", "error", "-probesize", "32", "-f", "live_flv", "-i", "-", "-c", "copy",
		"-flush_packets", "1", "-tcp_nodelay", "1", "-f", "flv", fmt.Sprintf("rtmp://%s/%s/%s", listener.Addr(), config.Channel, config.StreamKey))
	p := &ffmpegPublisher{command: command, cancel: cancel}
	if p.input, err = command.StdinPipe(); err == nil {
		err = command.Start()
	}
	if err != nil {
		cancel()
		return nil, fmt.Errorf("start ffmpeg: %w", err)
	}
	return p, nil
}

// forwardConnection connects the listener's first client to address. Any failure closes the client's connection.
func forwardConnection(ctx context.Context, listener net.Listener, address string, uplink *uplink) {
	client, err := listener.Accept()
	if err != nil {
		return
	}
	defer client.Close()
	server, err := uplink.dial(ctx, address)
	if err != nil {
		return
	}
	go func() {
		defer server.Close()
		_, _ = io.Copy(server, client)
	}()
	_, _ = io.Copy(client, server)
}

// WriteFrames blocks while ffmpeg's connection does.
func (p *ffmpegPublisher) WriteFrames(frames ...media.Frame) error {
	const (
		fileHeader       = "FLV\x01\x01\x00\x00\x00\x09\x00\x00\x00\x00"
		sequenceHeader   = "\x17\x00\x00\x00\x00"
		keyframeHeader   = "\x17\x01\x00\x00\x00"
		deltaFrameHeader = "\x27\x01\x00\x00\x00"
	)
	var data []byte
	for _, frame := range frames {
		switch {
		case frame.Track != FFmpegRungIndex:
		case frame.DecodeTime == 0:
			data = appendVideoTag([]byte(fileHeader), 0, sequenceHeader, buildDecoderConfiguration())
			fallthrough
		case frame.IsKeyframe:
			data = appendVideoTag(data, frame.DecodeTime, keyframeHeader, frame.Data)
		default:
			data = appendVideoTag(data, frame.DecodeTime, deltaFrameHeader, frame.Data)
		}
	}
	if _, err := p.input.Write(data); err != nil {
		return fmt.Errorf("%w: %w", errFFmpegExited, err)
	}
	return nil
}

// WriteCue drops the cue, because RTMP carries none.
func (*ffmpegPublisher) WriteCue(media.Cue, int64) error { return nil }

// Abort kills ffmpeg.
func (p *ffmpegPublisher) Abort() {
	p.cancel()
	_ = p.command.Wait() // It reports the kill.
}

// buildDecoderConfiguration returns the rung's AVCDecoderConfigurationRecord.
func buildDecoderConfiguration() []byte {
	sps, pps := buildSPS(&rungs[FFmpegRungIndex]), buildPPS()
	return slices.Concat([]byte{1}, sps[1:4], []byte{0xff, 0xe1, 0, byte(len(sps))}, sps, []byte{1, 0, byte(len(pps))}, pps)
}

// appendVideoTag appends an FLV tag and its trailing size.
func appendVideoTag(buffer []byte, decodeTime int64, header string, body []byte) []byte {
	const typeVideo, tagHeaderSize = 9, 11
	size, milliseconds := uint32(len(header)+len(body)), uint32(media.TicksToDuration(decodeTime).Milliseconds())
	buffer = binary.BigEndian.AppendUint32(buffer, typeVideo<<24|size)
	buffer = binary.BigEndian.AppendUint32(buffer, milliseconds<<8|milliseconds>>24)
	buffer = append(append(append(buffer, 0, 0, 0), header...), body...)
	return binary.BigEndian.AppendUint32(buffer, tagHeaderSize+size)
}
