package restream

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"time"

	"golang.org/x/time/rate"

	"vaselka/internal/ingest/rtmp"
	"vaselka/internal/transport/wait"
)

const (
	// finishTimeout is how long a server may take to close the connection after the end of the stream.
	finishTimeout = 3 * time.Second
	// maxAnswerRate, in bytes per second, bounds the CPU time that a server can take from the relay. It needs a thousandth of that.
	maxAnswerRate = 32 << 10
)

// throttledSocket limits the rate of reads.
type throttledSocket struct {
	net.Conn
	ctx     context.Context
	limiter *rate.Limiter
}

func (s throttledSocket) Read(buffer []byte) (int, error) {
	size, err := s.Conn.Read(buffer[:min(len(buffer), maxAnswerRate)])
	return size, cmp.Or(err, s.limiter.WaitN(s.ctx, size))
}

type rtmpConnection struct {
	socket    net.Conn
	publisher *rtmp.Publisher
	// format is that of the previous packet.
	format *streamFormat
}

func startRTMP(ctx context.Context, socket net.Conn, target Target, fail context.CancelCauseFunc) (_ connection, err error) {
	c := &rtmpConnection{socket: socket}
	context.AfterFunc(ctx, func() {
		if tcp, isTCP := socket.(*net.TCPConn); isTCP {
			_ = tcp.SetLinger(0) // The kernel would go on sending the media of a suspended channel.
		}
		_ = socket.Close()
	})
	if target.scheme == "rtmps" {
		c.socket = tls.Client(socket, &tls.Config{ServerName: target.host, MinVersion: tls.VersionTLS12})
	}
	_ = socket.SetDeadline(time.Now().Add(connectTimeout)) // The next read reports a closed socket.
	if c.publisher, err = rtmp.Publish(throttledSocket{c.socket, ctx, rate.NewLimiter(maxAnswerRate, maxAnswerRate)}, target.applicationURL, target.application, target.streamName); err != nil {
		return nil, err
	}
	go func() { fail(c.publisher.ReadUntilFailure()) }()
	return c, socket.SetDeadline(time.Time{})
}

func (c *rtmpConnection) writePacket(next packet) error {
	if err := c.socket.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	if next.format != c.format {
		if err := c.writeFormat(next.format, next.DecodeTime); err != nil {
			return err
		}
		c.format = next.format
	}
	return c.publisher.WriteFrame(next.Frame)
}

func (c *rtmpConnection) writeFormat(format *streamFormat, decodeTime int64) (err error) {
	previous := c.format
	if previous == nil {
		previous, err = new(streamFormat), c.publisher.WriteMetadata(format.rung, format.audio.SampleRate)
	}
	if err == nil && !format.hasVideoOf(previous) {
		err = c.publisher.WriteVideoFormat(decodeTime, format.sps, format.pps)
	}
	if err == nil && !format.hasAudioOf(previous) {
		err = c.publisher.WriteAudioFormat(decodeTime, format.audio.Config)
	}
	return err
}

func (*rtmpConnection) hasNewDrops() bool { return false }

func (c *rtmpConnection) finish(ctx context.Context) {
	if c.socket.SetWriteDeadline(time.Now().Add(finishTimeout)) != nil || c.publisher.Unpublish() != nil {
		return
	}
	if socket, canCloseWrite := c.socket.(interface{ CloseWrite() error }); canCloseWrite && socket.CloseWrite() == nil {
		wait.Sleep(ctx, finishTimeout)
	}
}
