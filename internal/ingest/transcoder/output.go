package transcoder

import (
	"cmp"
	"slices"
	"time"

	"vaselka/internal/media"
)

// Output is one frame of every rung, or one audio frame. Audio precedes the video frame in which it starts, unless it is late.
type Output struct {
	// Format has no rung names. It has a keyframe interval once it has all tracks.
	Format media.Format
	Frames []media.Frame
	// Delay is the time since the frame's picture, and every picture before it, was written. It is 0 for audio.
	Delay time.Duration
}

// encodedAudio is an audio frame with its position.
type encodedAudio struct {
	Output
	position int64
}

// Status says what limits a Transcoder. Only UndecodableShare is the host's fault, and video that the host does not send is in no field.
type Status struct {
	// Delay is that of the newest frame or of an overdue one, without the wait for or behind frames that the host sent in a burst.
	Delay time.Duration
	// DroppedShare is the recent share of the frames that ffmpeg was too slow for, or failed to encode.
	DroppedShare float64
	// UndecodableShare is the recent share of the host's pictures that a working decoder could not decode.
	UndecodableShare float64
	// PeerName names the node that runs ffmpeg, unless that is this one. Problem says why rungs are missing, if any are.
	PeerName, Problem string
}

// GetStatus may be called once transcoding has started.
func (t *Transcoder) GetStatus() Status {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return Status{
		Delay: max(min(t.load.delay, t.load.lag+media.PartTarget), t.measureLag(0, time.Now())), DroppedShare: t.load.dropped.share,
		UndecodableShare: max(t.video.undecodable.share, t.rejected.share), PeerName: t.run.peerName, Problem: cmp.Or(t.run.problem, t.rungs.describeProblem()),
	}
}

// measureLag returns the lag of a frame of the given duration that is output now. The caller holds the mutex.
func (t *Transcoder) measureLag(duration int64, now time.Time) time.Duration {
	if due := t.findDueFrame(); due != nil {
		return t.load.calculateLag(due.planTime, duration, now)
	}
	return 0
}

// handleResult turns a result of the current pipeline into outputs, and waits until they have been read.
func (t *Transcoder) handleResult(received *result) {
	if received.Kind == resultThumbnail {
		t.config.OnThumbnail(slices.Concat(received.payloads...))
		return
	}
	if received.Kind == resultEncoded {
		t.waitForAudio(received.Index)
	}
	t.outputMutex.Lock()
	defer t.outputMutex.Unlock()
	t.mutex.Lock()
	outputs := t.resolveResult(received, time.Now())
	t.mutex.Unlock()
	for _, output := range outputs {
		select {
		case t.outputs <- output:
		case <-t.ctx.Done():
		}
	}
}

// waitForAudio keeps a frame from overtaking the audio that the host sent before it, as in a burst, because the packager would
// replace that audio with silence. After one timeout, no frame waits until the audio encoder has an output again.
func (t *Transcoder) waitForAudio(frameIndex int64) {
	const timeout = time.Second
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for !t.isAudioStalled && !t.run.needsNextJob {
		if position, isFound := t.video.findFrame(frameIndex); !isFound || !t.audio.isOverdue(t.video.frames[position].startTime) {
			return
		}
		runEnd, hasProgress := t.run.ctx.Done(), false
		t.mutex.Unlock()
		select {
		case _, hasProgress = <-t.audioProgress:
		case <-time.After(timeout):
		case <-runEnd:
		}
		t.mutex.Lock()
		t.isAudioStalled = !hasProgress
	}
}

func (t *Transcoder) resolveResult(received *result, now time.Time) []Output {
	switch received.Kind {
	case resultAudioConfig:
		if t.audioConfig = slices.Concat(received.payloads...); t.format.AudioConfig == nil {
			t.format.AudioConfig = t.audioConfig
		}
		return nil
	case resultAudio:
		select {
		case t.audioProgress <- struct{}{}:
		default:
		}
		t.isAudioStalled = false
		// The next pipeline encodes the last audio again, which this one would pad with silence.
		if t.run.needsNextJob {
			return nil
		} else if decodeTime, isNew := t.audio.resolveOutput(received.Index); isNew {
			frames := []media.Frame{{Track: media.AudioTrack, DecodeTime: decodeTime, Data: slices.Concat(received.payloads...)}}
			t.pendingAudio = append(t.pendingAudio[max(len(t.pendingAudio)-maxAudioFrameCount, 0):], encodedAudio{
				Output{Format: media.Format{AudioConfig: t.audioConfig}, Frames: frames}, t.audio.outputPosition,
			})
		}
		return t.releaseAudio()
	default:
		return t.resolveFrame(received, now)
	}
}

func (t *Transcoder) resolveFrame(received *result, now time.Time) []Output {
	position, isFound := t.video.findFrame(received.Index)
	if received.Tracks != nil {
		t.format.Video = t.rungs.addTracks(&t.run.job, received.Tracks)
	}
	if !isFound || received.Kind == resultEncoded && (len(t.format.Video) == 0 || len(received.payloads) != len(t.format.Video) || len(received.payloads[0]) == 0) {
		return nil
	}
	frame := t.video.frames[position]
	lag := t.measureLag(frame.duration, now)
	t.run.resultIndex, t.run.passedPictureID = max(t.run.resultIndex, frame.index), max(t.run.passedPictureID, frame.picture.id)
	t.rejected.addSample(received.Kind == resultUndecodable)
	// A pipeline that keeps up with real time skips only a burst of the host.
	t.load.dropped.addSample(received.Kind == resultOmitted || received.Kind == resultSkipped && t.load.lag > media.PartTarget)
	if received.Kind != resultEncoded {
		t.video.removeFrame(position)
		return nil
	}
	t.video.frames = t.video.frames[position+1:]
	t.video.discardPicturesBefore(frame.picture.keyframeID)
	t.load.lag, t.load.delay, t.load.outputTime = lag, max(now.Sub(frame.availableTime), 1), now

	followsLoss := t.keyframes.HasStarted && (frame.followsLoss || frame.index != t.nextOutputIndex)
	if followsLoss || !t.keyframes.HasStarted {
		t.audioStartTime = frame.startTime
	}
	t.keyframes, t.nextOutputIndex, t.failureCount = received.Keyframes, frame.index+1, 0
	t.rungs.withheld = received.WithheldRungs
	frames := t.rungs.buildFrames(received.payloads, frame.captions, media.Frame{
		DecodeTime: frame.startTime, Duration: uint32(frame.duration), CaptureTime: frame.captureTime, FollowsLoss: followsLoss,
	})
	return append(t.releaseAudio(), Output{Format: t.describeFormat(), Frames: frames, Delay: t.load.delay})
}

// releaseAudio returns the audio that starts before the end of the output video, without that beside lost video. The
// positions count the host's samples, so they show every frame that was dropped here or by ffmpeg, whatever the timestamps say.
func (t *Transcoder) releaseAudio() (outputs []Output) {
	for t.keyframes.HasStarted && len(t.pendingAudio) > 0 && t.pendingAudio[0].Frames[0].DecodeTime < t.keyframes.EndTime {
		next := t.pendingAudio[0]
		t.pendingAudio, t.format.AudioConfig = t.pendingAudio[1:], next.Format.AudioConfig
		if next.Format = t.describeFormat(); next.Frames[0].DecodeTime >= t.audioStartTime-audioTolerance*ticksPerMillisecond {
			next.Frames[0].FollowsLoss = t.releasedAudioPosition > 0 && next.position-t.releasedAudioPosition > maxAudioInterval
			outputs, t.releasedAudioPosition = append(outputs, next.Output), next.position
		}
	}
	return outputs
}

func (t *Transcoder) describeFormat() media.Format {
	format := t.format
	if format.AudioConfig != nil || t.audio.format == nil {
		format.KeyframeInterval = time.Second
	}
	return format
}
