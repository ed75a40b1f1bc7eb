package encoder

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"time"

	"vaselka/internal/media"
)

const (
	// FFmpegRungIndex is the only rung that a host sends through ffmpeg.
	FFmpegRungIndex = 2
	// ffmpegFrameRate gives frames a whole number of milliseconds, which is RTMP's resolution.
	ffmpegFrameRate = 25
	// FFmpegRestartDelay is the time from an exit of ffmpeg to its next start.
	FFmpegRestartDelay = 500 * time.Millisecond
)

var errFFmpegExited = errors.New("ffmpeg has exited")

// ffmpegPublisher passes one rung, unchanged, through an ffmpeg process that publishes it over RTMP or SRT. Viewers can
// therefore verify each byte and capture time, as they do for a native host.
type ffmpegPublisher struct {
	command *exec.Cmd
	input   io.Writer
	cancel  context.CancelFunc
	// header is the start of the FLV stream, until it has been written.
	header []byte
}

// ListOutputArguments returns the ffmpeg arguments that send a stream to the ingest port at address.
func ListOutputArguments(protocol Protocol, address, channel, streamKey string) []string {
	if protocol == ProtocolSRT {
		return []string{"-flush_packets", "1", "-f", "mpegts", "-pes_payload_size", "0", fmt.Sprintf("srt://%s?streamid=%s/%s", address, channel, streamKey)}
	}
	return []string{"-flush_packets", "1", "-tcp_nodelay", "1", "-f", "flv", fmt.Sprintf("rtmp://%s/%s/%s", address, channel, streamKey)}
}

// startFFmpegPublisher connects ffmpeg to address through uplink.
func startFFmpegPublisher(ctx context.Context, config HostConfig, address string, uplink *uplink) (_ *ffmpegPublisher, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		if err != nil {
			cancel()
			err = fmt.Errorf("start ffmpeg: %w", err)
		}
	}()
	if config.Protocol == ProtocolSRT {
		uplink.setConnection(address, cancel)
		address, err = uplink.attachment.TranslateText(address)
	} else {
		address, err = startForwarder(ctx, address, uplink)
	}
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, "ffmpeg", append([]string{"-v", "error", "-probesize", "32", "-f", "live_flv", "-i", "-", "-c", "copy"},
		ListOutputArguments(config.Protocol, address, config.Channel, config.StreamKey)...)...)
	p := &ffmpegPublisher{command: command, cancel: cancel, header: buildFLVHeader(config.HasAudio)}
	if p.input, err = command.StdinPipe(); err != nil {
		return nil, err
	}
	if config.Protocol == ProtocolSRT {
		p.input = &stallingWriter{ctx, p.input, uplink}
	}
	return p, command.Start()
}

// stallingWriter applies the stalls of an uplink to the input of a sender whose socket is out of reach.
type stallingWriter struct {
	ctx    context.Context
	writer io.Writer
	uplink *uplink
}

func (w *stallingWriter) Write(data []byte) (int, error) {
	if err := w.uplink.waitUntilRunning(w.ctx); err != nil {
		return 0, err
	}
	return w.writer.Write(data)
}

// startForwarder returns a local address whose first client is connected to address through uplink.
func startForwarder(ctx context.Context, address string, uplink *uplink) (string, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go forwardConnection(ctx, listener, address, uplink)
	return listener.Addr().String(), nil
}

// forwardConnection closes the client's connection on any failure.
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
	data := p.header
	p.header = nil
	for _, frame := range frames {
		if frame.Track == FFmpegRungIndex || frame.Track == media.AudioTrack {
			data = appendFLVFrame(data, frame)
		}
	}
	if _, err := p.input.Write(data); err != nil {
		return fmt.Errorf("%w: %w", errFFmpegExited, err)
	}
	return nil
}

// WriteCue drops the cue, because neither protocol carries one.
func (*ffmpegPublisher) WriteCue(media.Cue, int64) error { return nil }

// Abort kills ffmpeg.
func (p *ffmpegPublisher) Abort() {
	p.cancel()
	_ = p.command.Wait() // It reports the kill.
}
