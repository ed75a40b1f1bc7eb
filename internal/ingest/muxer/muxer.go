// Package muxer arranges normalized H.264 and AAC, from a host or from the transcoder, into sessions that the packager
// stores without loss. It carries dates and loss marks unchanged, and has no I/O and no clock.
//
// A frame passes these stages, each in its own file:
//
//	assembler  one access unit per frame, with the parameter sets that it uses
//	video      frames that each start where the previous one ended, and fit in a part
//	order      late B-frames in the host's order, or omitted before a mark
//	repeat     held pictures that a skip picture cannot show
//	ladder     equal pauses on all rungs
//	audio      times that follow the count of samples
//	probe      bitrates and the keyframe interval, before the first session
//	output     interleaved tracks, and a new session for each change of format
package muxer

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

const (
	millisecond = media.Timescale / 1000
	// The queues hold at most a probe. These limits end a stream that is oversized, or whose timestamps do not advance.
	maxQueuedSize       = 32 << 20
	maxQueuedFrameCount = 20_000
	// maxRecoveryDuration is how long a stream may have recovery points in place of IDR pictures.
	maxRecoveryDuration = 10_000 * millisecond
)

// ErrUnjoinable is the error for a stream that a viewer can decode only from its start.
var ErrUnjoinable = errors.New("the video has had recovery points but no IDR picture for 10 s, so viewers cannot join it; " +
	"turn off the encoder's open GOP or intra refresh")

// Output is a batch of frames, in the order in which the packager expects them. The last one is video.
type Output struct {
	// Format is set, instead of Frames, where a new session starts.
	Format *media.Format
	Frames []media.Frame
}

// Muxer multiplexes one stream. The zero value is ready for use. It is not safe for concurrent use.
type Muxer struct {
	// HasIndependentAudio reports that the host's audio never waits for its video, as it does behind an interleaving muxer.
	// Silence on both tracks is then always a stall.
	HasIndependentAudio bool

	video []*videoTrack
	audio audioTrack
	probe probe
	// session is nil until the probe is complete.
	session *session
	outputs []Output

	// videoTime is the newest time of any video track. motionDuration is the time up to it without pauses and losses.
	videoTime, motionDuration int64
	// originDate is the date of time 0, according to the newest picture.
	originDate time.Time
	// now is the current time, and audioArrivalTime that of the newest audio or 0. Both are in ticks since startTime.
	startTime             time.Time
	now, audioArrivalTime int64
	// audioBurstTime is the arrival time of the newest audio that followed a silence of over holdDelay.
	audioBurstTime int64
}

// Add takes frames as normalizer.Normalizer.Add returns them, and the format that the stream has declared up to them.
// Parameter sets may differ from the declared ones, and IsKeyframe is ignored. An error means that the stream cannot be
// published.
func (m *Muxer) Add(declared media.Format, frames []media.Frame, now time.Time) error {
	m.probe.declaredInterval = media.DurationToTicks(declared.KeyframeInterval)
	for index := range declared.Video {
		if index == len(m.video) {
			// A host's own pictures are never rewritten.
			m.video = append(m.video, &videoTrack{history: avc.History{MayRenumber: m.isTranscoded()}})
		}
		m.video[index].assembler.declare(&declared.Video[index])
	}
	for index, track := range m.video {
		if track.isUndeclared = index >= len(declared.Video); track.isUndeclared {
			track.completePicture(track.interval)
		}
	}
	if err := m.audio.declare(declared.AudioConfig); err != nil {
		return err
	}
	m.setTime(now)
	for index, track := range m.video {
		track.audioWait = max(track.audioWait, m.now-m.audioArrivalTime)
		if err := m.addVideo(track, index, frames); err != nil {
			return err
		}
	}
	for _, frame := range frames {
		if frame.Track == media.AudioTrack {
			m.audio.addFrame(frame)
			if m.now-m.audioArrivalTime > holdDelay {
				m.audioBurstTime = m.now
			}
			m.audioArrivalTime = m.now
		}
	}
	return m.Tick(now)
}

// isTranscoded relies on the transcoder being the only source that declares a keyframe interval.
func (m *Muxer) isTranscoded() bool { return m.probe.declaredInterval > 0 }

func (m *Muxer) setTime(now time.Time) {
	if m.startTime.IsZero() {
		m.startTime = now
	}
	m.now = media.DurationToTicks(now.Sub(m.startTime))
}

// addVideo adds the frames of one track.
func (m *Muxer) addVideo(track *videoTrack, trackIndex int, frames []media.Frame) error {
	var firstTime int64
	hasPicture, previousEndTime := false, track.endTime
	for index := range frames {
		if frames[index].Track != trackIndex {
			continue
		}
		track.recordFrame(&frames[index])
		picture, isComplete := track.assembler.assemble(frames[index])
		switch {
		case !isComplete:
		case !picture.slice.StartsPicture:
			track.appendSlices(picture.Data)
		default:
			m.originDate = picture.CaptureTime.Add(-media.TicksToDuration(picture.DecodeTime))
			m.probe.recordOriginDate(m.originDate, m.now)
			for _, due := range track.takeDuePictures(picture, track.compressTime(track.latestTime)+m.measurePause(track)) {
				if !hasPicture {
					firstTime, hasPicture = picture.DecodeTime, true
				}
				m.motionDuration += min(max(due.DecodeTime-m.videoTime, 0), maxFrameDuration)
				m.videoTime, track.motionDuration = max(m.videoTime, due.DecodeTime), m.motionDuration
				track.addPicture(due, m.now)
			}
		}
		if err := m.checkQueueLimits(); err != nil {
			return err
		}
	}
	if hasPicture {
		track.batchDuration = track.latestTime - firstTime
		track.audioDuration = m.audio.receivedDuration
		if advance := track.endTime - previousEndTime - track.batchDuration; advance > maxFrameDuration && len(track.otherRungs) > 0 {
			track.fillDuration, track.fillArrivalTime = max(track.measureRecentFill(m.now), advance), m.now
		}
	}
	if (track.assembler.hasRecoveryPoint || m.session == nil && !track.hasPicture) && track.receivedTime-track.keyframeTime > maxRecoveryDuration {
		return m.explainMissingKeyframe(fmt.Sprintf("the first %v of the stream have no video keyframe", media.TicksToDuration(maxRecoveryDuration)))
	}
	return nil
}

// Tick holds the picture of video that has paused. Call it every TickInterval.
func (m *Muxer) Tick(now time.Time) error {
	m.setTime(now)
	m.holdPictures()
	return cmp.Or(m.releaseFrames(false), m.checkQueueLimits())
}

// Flush releases every frame, at the end of the stream.
func (m *Muxer) Flush() error {
	if m.probe.backlogEnd = 0; m.session == nil && !m.completeProbe() {
		return m.explainMissingKeyframe("the stream ended before its second video keyframe")
	}
	for _, track := range m.video {
		for _, due := range track.deferred {
			track.addPicture(due, m.now)
		}
		track.withholdGroupStart()
		track.completePicture(track.interval)
		if m.audio.hasStarted && m.audio.nextTime()-m.audio.format.CalculateDuration(1) >= track.endTime && !m.isStopped(track) {
			track.holdPicture(m.audio.nextTime())
		}
	}
	return m.releaseFrames(true)
}

// TakeOutputs returns the batches that were produced since the previous call.
func (m *Muxer) TakeOutputs() []Output {
	outputs := m.outputs
	m.outputs = nil
	return outputs
}

func (m *Muxer) checkQueueLimits() error {
	size, frameCount := m.audio.queue.size, len(m.audio.queue.frames)
	var duration int64
	for _, track := range m.video {
		size, frameCount = size+track.queue.size+len(track.pending.Data), frameCount+len(track.queue.frames)
		for index := range track.deferred {
			size += len(track.deferred[index].Data)
		}
		if len(track.queue.frames) > 0 {
			duration = max(duration, track.endTime-track.queue.frames[0].DecodeTime)
		}
	}
	if size <= maxQueuedSize && frameCount <= maxQueuedFrameCount {
		return nil
	}
	return fmt.Errorf("the stream's bitrate or frame rate is too high: %v of video has %d bytes in %d frames, limits %d and %d",
		media.TicksToDuration(duration).Round(time.Millisecond), size, frameCount, maxQueuedSize, maxQueuedFrameCount)
}
