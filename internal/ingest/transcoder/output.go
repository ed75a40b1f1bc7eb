package transcoder

import (
	"slices"
	"sync"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
)

// Output is one picture of every rung, or one audio frame. In a pause of the video, a keyframe of every rung may follow that frame.
type Output struct {
	// Format has no rung names. It has a keyframe interval once it has all tracks.
	Format media.Format
	Frames []media.Frame
	// Delay is the time since the picture's input was written. It is 0 for audio.
	Delay time.Duration
	// OwnDelay is Delay without the wait behind pictures that the host sent in a burst.
	OwnDelay time.Duration
	// DroppedShare is the recent share of the video's duration that was dropped because ffmpeg was slower than real time.
	DroppedShare float64
	// PeerName names the node that runs ffmpeg, unless that is this one. Problem says why rungs are missing, if any are.
	PeerName, Problem string
}

// collector joins the pipes of one ffmpeg process into Outputs.
type collector struct {
	process *process

	mutex  sync.Mutex
	format media.Format
	// queues holds each rung's pictures until all rungs have one, so that a crash ends them at the same picture.
	queues [][]packet
	// needsKeyframe reports that the newest picture was discarded, so that one which refers to it cannot be decoded.
	needsKeyframe bool
}

func newCollector(source *process) *collector {
	count := len(source.Rungs)
	format := media.Format{Video: make([]media.VideoTrack, count)}
	return &collector{process: source, format: format, queues: make([][]packet, count)}
}

func (c *collector) addPacket(received packet) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch c.process.recordOutput(); received.pipe {
	case thumbnailPipe:
		c.process.transcoder.config.OnThumbnail(received.data)
	case audioPipe:
		c.addAudio(received)
	default:
		c.addVideo(received.pipe-firstRungPipe, received)
	}
}

func (c *collector) addAudio(received packet) {
	if received.isConfiguration {
		c.format.AudioConfig = received.data
		return
	}
	t := c.process.transcoder
	c.emit(func(input *history, _ *Output) {
		// The next process encodes the last audio again, which this one would pad with silence.
		if c.process.endTime > 0 || input.format.audio != c.process.format.audio {
			return
		}
		if sourceTime, isNew := input.resolveAudio(unwrapTime(received.time, input.audioDuration/ticksPerMillisecond)); isNew {
			frames := append([]media.Frame{{Track: media.AudioTrack, DecodeTime: sourceTime, Data: received.data}}, input.takeStill(sourceTime)...)
			t.pendingAudio = append(t.pendingAudio[max(len(t.pendingAudio)-maxHistoryFrameCount, 0):], frames)
		}
	})
	c.releaseAudio()
}

// releaseAudio emits the pending audio whose pictures have been output, or all of it once the video has paused.
func (c *collector) releaseAudio() {
	t := c.process.transcoder
	for isReleased := true; isReleased; {
		isReleased = false
		c.emit(func(input *history, output *Output) {
			pending := t.pendingAudio
			if len(pending) > 0 && (!input.hasOvertakenVideo(pending[0][0].DecodeTime) || !input.hasOvertakenVideo(pending[len(pending)-1][0].DecodeTime)) {
				output.Frames, t.pendingAudio, isReleased = pending[0], pending[1:], true
			}
		})
	}
}

func (c *collector) addVideo(rungIndex int, received packet) {
	if received.isConfiguration {
		configuration, _ := fmp4.ParseAVCConfiguration(received.data) // Without one, the parameter sets are in band.
		configuration.Rung.Bitrate = c.process.Rungs[rungIndex].VideoBitrate + audioBitrate
		c.format.Video = slices.Clone(c.format.Video)
		c.format.Video[rungIndex] = configuration.VideoTrack
		return
	}
	c.queues[rungIndex] = append(c.queues[rungIndex], received)
	if slices.ContainsFunc(c.queues, func(queue []packet) bool { return len(queue) == 0 }) {
		return
	}
	frames := make([]media.Frame, len(c.queues))
	for index, queue := range c.queues {
		frames[index], c.queues[index] = media.Frame{Track: index, Data: queue[0].data}, queue[1:]
	}
	c.emit(func(input *history, output *Output) {
		c.resolvePicture(input, unwrapTime(received.time, input.decodeTime/ticksPerMillisecond), frames, output)
	})
	c.releaseAudio()
}

func (c *collector) resolvePicture(input *history, outputTime int64, frames []media.Frame, output *Output) {
	previousTime, load, now := input.videoOutputTime, &c.process.transcoder.load, time.Now()
	source, followsLoss := input.resolveVideo(outputTime)
	if source == nil {
		input.resolveFiller(outputTime, frames)
		c.needsKeyframe = true
		return
	}
	if areKeyframes(frames) {
		input.keyframeSourceTime, c.needsKeyframe = source.sourceTime, false
	}
	for index := range frames {
		frames[index].DecodeTime, frames[index].CaptureTime, frames[index].FollowsLoss = source.sourceTime, source.captureTime, followsLoss || c.needsKeyframe
	}
	output.Frames, output.Delay, c.needsKeyframe = frames, now.Sub(source.arrivalTime), false
	output.OwnDelay = load.recordPicture(output.Delay,
		time.Duration(source.time-previousTime)*time.Millisecond, time.Duration(input.omittedDuration)*time.Millisecond, now)
	output.DroppedShare = load.droppedShare
}

// emit sends the Output that fill completes, unless it has no frames or its process is obsolete.
func (c *collector) emit(fill func(*history, *Output)) {
	t, output := c.process.transcoder, Output{Format: c.format, PeerName: c.process.peerName, Problem: c.process.problem}
	if c.format.AudioConfig != nil || c.process.format.audio == (audioFormat{}) {
		output.Format.KeyframeInterval = time.Second
	}
	t.mutex.Lock()
	if c.process.ctx.Err() == nil {
		fill(&t.history, &output)
	}
	if output.Delay > 0 {
		t.failureCount = 0
		select {
		case c.process.pictureOutputs <- struct{}{}:
		default:
		}
	}
	t.mutex.Unlock()
	if len(output.Frames) > 0 {
		select {
		case t.outputs <- output:
		case <-t.ctx.Done():
		}
	}
}
