package restream

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"
	gosrt "github.com/datarhei/gosrt"
	"golang.org/x/time/rate"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
	"vaselka/internal/transport/wait"
)

const (
	// srtPayloadSize is seven packets of a transport stream.
	srtPayloadSize = 7 * 188
	// A connection sends at most srtPacingFactor times its rung's bitrate, and at least minSRTRate bytes per second. UDP has no congestion
	// control, and would send a start's whole group of pictures at once.
	srtPacingFactor, minSRTRate = 4, 2_500_000
	srtBurstSize                = 32 * srtPayloadSize
	// The library retransmits whatever a listener asks for, at once. That has a budget of the same rate, with this burst size in bytes.
	srtRetransmissionBurstSize = 2 * minSRTRate
	// srtStartTime keeps the clock reference, which precedes the decode times, above 0.
	srtStartTime = media.Timescale
)

var (
	errSRTClosed          = errors.New("the SRT listener closed the connection, or stopped answering")
	errSRTRetransmissions = errors.New("the SRT listener has requested retransmissions at over four times the bitrate")
)

type srtConnection struct {
	ctx        context.Context
	conn       gosrt.Conn
	latency    time.Duration
	pacer      *rate.Limiter
	statistics gosrt.Statistics
	// retransmissionBudget has been charged for chargedSize bytes.
	retransmissionBudget *rate.Limiter
	chargedSize          uint64
	// muxer writes to buffer, with the audio of format.
	buffer       bytes.Buffer
	muxer        *mpegts.Writer
	format       *streamFormat
	video, audio *mpegts.Track
}

func newSRTConfig(target Target) gosrt.Config {
	config := gosrt.DefaultConfig()
	config.StreamId, config.Passphrase, config.PBKeylen, config.PayloadSize = target.streamName, target.passphrase, target.keySize, srtPayloadSize
	config.PeerLatency, config.PeerIdleTimeout = target.latency, 5*time.Second
	return config
}

func startSRT(ctx context.Context, conn gosrt.Conn, target Target, fail context.CancelCauseFunc) connection {
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	go func() {
		_, _ = io.Copy(io.Discard, conn) // Every end is a failure.
		fail(errSRTClosed)
	}()
	return &srtConnection{
		ctx: ctx, conn: conn, latency: target.latency,
		pacer: rate.NewLimiter(minSRTRate, srtBurstSize), retransmissionBudget: rate.NewLimiter(minSRTRate, srtRetransmissionBurstSize),
	}
}

func (c *srtConnection) writePacket(next packet) (err error) {
	// hasNewDrops updates the statistics before each record.
	if size := c.statistics.Accumulated.ByteRetrans; size > c.chargedSize {
		if !c.retransmissionBudget.AllowN(time.Now(), int(size-c.chargedSize)) {
			return errSRTRetransmissions
		}
		c.chargedSize = size
	}
	if next.format != c.format {
		if err := c.applyFormat(next.format); err != nil {
			return err
		}
	}
	c.buffer.Reset()
	if decodeTime := srtStartTime + next.DecodeTime; next.Track == media.AudioTrack {
		err = c.muxer.WriteMPEG4Audio(c.audio, decodeTime, [][]byte{c.format.audio.BuildADTSPayload(next.Data)})
	} else {
		units := slices.DeleteFunc(avc.SplitUnits(next.Data, avc.LengthSize), func(unit []byte) bool { return avc.UnitType(unit) == h264.NALUTypeAccessUnitDelimiter })
		if next.IsKeyframe {
			units = slices.Insert(units, 0, c.format.sps, c.format.pps)
		}
		if len(units) > 0 {
			err = c.muxer.WriteH264(c.video, decodeTime+int64(next.CompositionOffset), decodeTime, units)
		}
	}
	if err != nil {
		return err
	}
	for payload := range slices.Chunk(c.buffer.Bytes(), srtPayloadSize) {
		if err := c.pacer.WaitN(c.ctx, len(payload)); err != nil {
			return err
		}
		if _, err := c.conn.Write(payload); err != nil {
			return errSRTClosed
		}
	}
	return nil
}

// applyFormat keeps the program, because a transport stream has its formats in band.
func (c *srtConnection) applyFormat(format *streamFormat) error {
	c.format = format
	c.pacer.SetLimit(rate.Limit(max(srtPacingFactor*format.rung.Bitrate/8, minSRTRate)))
	c.retransmissionBudget.SetLimit(c.pacer.Limit())
	codec := &codecs.MPEG4Audio{Config: mpeg4audio.AudioSpecificConfig{
		Type: format.audio.ObjectType, SampleRate: format.audio.SampleRate, ChannelConfig: format.audio.GetChannelConfig(),
	}}
	if c.muxer != nil {
		c.audio.Codec = codec
		return nil
	}
	c.video, c.audio = &mpegts.Track{Codec: &codecs.H264{}}, &mpegts.Track{Codec: codec}
	c.muxer = &mpegts.Writer{W: &c.buffer, Tracks: []*mpegts.Track{c.video, c.audio}}
	return c.muxer.Initialize()
}

func (c *srtConnection) hasNewDrops() bool {
	previousCount := c.statistics.Accumulated.PktSendDrop
	c.conn.Stats(&c.statistics)
	return c.statistics.Accumulated.PktSendDrop > previousCount
}

// finish lets the receiver play out its buffer, which it drops at the close.
func (c *srtConnection) finish(ctx context.Context) { wait.Sleep(ctx, c.latency+time.Second) }
