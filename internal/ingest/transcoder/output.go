package transcoder

import (
	"io"
	"slices"
	"sync"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
)

// Output is one picture of every rung, or one audio frame.
type Output struct {
	// Format has no rung names. It has a keyframe interval once it has all tracks.
	Format media.Format
	Frames []media.Frame
	// Delay is the time since the picture's input was written. It is 0 for audio.
	Delay time.Duration
}

// collector joins the pipes of one ffmpeg process into Outputs.
type collector struct {
	process *process

	mutex  sync.Mutex
	format media.Format
	// queues holds each rung's pictures until all rungs have one, so that a crash ends them at the same picture.
	queues [][]packet
}

func newCollector(source *process) *collector {
	count := len(source.rungs)
	format := media.Format{Video: make([]media.VideoTrack, count)}
	return &collector{process: source, format: format, queues: make([][]packet, count)}
}

func (c *collector) readOutput(pipe int, output io.Reader) {
	if pipe == thumbnailPipe {
		readThumbnails(output, c.process.transcoder.config.OnThumbnail)
		return
	}
	readPackets(output, func(received packet) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.process.recordOutput()
		if pipe == audioPipe {
			c.addAudio(received)
		} else {
			c.addVideo(pipe-firstRungPipe, received)
		}
	})
}

func (c *collector) addAudio(received packet) {
	if received.isConfiguration {
		c.format.AudioConfig = received.data
		return
	}
	c.emit(func(input *history, output *Output) {
		if sourceTime, isNew := input.resolveAudio(received.time); isNew {
			output.Frames = []media.Frame{{Track: media.AudioTrack, DecodeTime: sourceTime, Data: received.data}}
		}
	})
}

func (c *collector) addVideo(rungIndex int, received packet) {
	if received.isConfiguration {
		configuration, _ := fmp4.ParseAVCConfiguration(received.data) // Without one, the parameter sets are in band.
		configuration.Rung.Bitrate = c.process.rungs[rungIndex].videoBitrate + audioBitrate
		c.format.Video = slices.Clone(c.format.Video)
		c.format.Video[rungIndex] = configuration.VideoTrack
		return
	}
	c.queues[rungIndex] = append(c.queues[rungIndex], received)
	if slices.ContainsFunc(c.queues, func(queue []packet) bool { return len(queue) == 0 }) {
		return
	}
	c.emit(func(input *history, output *Output) {
		if source, followsLoss := input.resolveVideo(received.time); source != nil {
			output.Delay = time.Since(source.arrivalTime)
			for index, queue := range c.queues {
				output.Frames = append(output.Frames, media.Frame{
					Track: index, DecodeTime: source.sourceTime, CaptureTime: source.captureTime, FollowsLoss: followsLoss, Data: queue[0].data,
				})
			}
		}
	})
	for index, queue := range c.queues {
		c.queues[index] = queue[1:]
	}
}

// emit sends the Output that fill completes, unless it has no frames or its process is obsolete.
func (c *collector) emit(fill func(*history, *Output)) {
	t, output := c.process.transcoder, Output{Format: c.format}
	if c.format.AudioConfig != nil || c.process.format.audio == (audioFormat{}) {
		output.Format.KeyframeInterval = time.Second
	}
	t.mutex.Lock()
	if t.history.format == c.process.format {
		fill(&t.history, &output)
	}
	if output.Delay > 0 && c.process.shedder.firstOutputTime.IsZero() {
		t.failureCount, c.process.shedder.firstOutputTime = 0, time.Now()
	}
	t.mutex.Unlock()
	if len(output.Frames) > 0 {
		select {
		case t.outputs <- output:
		case <-t.ctx.Done():
		}
	}
}
