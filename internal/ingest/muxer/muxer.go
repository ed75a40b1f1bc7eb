// Package muxer arranges H.264 and AAC, from the classifier or from the transcoder, into sessions that the packager stores
// without loss. It carries dates, pauses and losses unchanged, and has no I/O and no clock.
//
// A frame passes these stages, each in its own file:
//
//	assembler    the parameter sets that each picture uses
//	video        frames that each start where the previous one ended, and fit in a part
//	placeholder  gray pictures beside the audio, in place of video that cannot pass through
//	audio        times that follow the count of samples
//	probe        bitrates and the keyframe interval, before the first session
//	output       interleaved tracks, and a new session for each change of format
package muxer

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"vaselka/internal/media"
)

const (
	// TickInterval is the interval at which Tick is called.
	TickInterval = media.PartTarget / 2
	millisecond  = media.Timescale / 1000
	// The queues hold at most a probe. These limits end a stream that is oversized, or whose timestamps do not advance.
	maxQueuedSize       = 32 << 20
	maxQueuedFrameCount = 20_000
	// maxRecoveryDuration is how long a stream may have recovery points in place of IDR pictures.
	maxRecoveryDuration = 10_000 * millisecond
	// maxStopDuration is how long other tracks continue without one before that leaves the session.
	maxStopDuration = 4000 * millisecond
	// repairLead is the time that a transcoder gets for its start, while the video can still be published without it.
	repairLead = 1000 * millisecond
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
	// now is the current time, in ticks since startTime. releasedTime is the decode time of the newest video frame that was output.
	startTime         time.Time
	now, releasedTime int64
}

// Add takes the frames and the format of a classifier.Output. Parameter sets may differ from the declared ones, and IsKeyframe
// is ignored. An error means that the stream cannot be published.
func (m *Muxer) Add(declared media.Format, frames []media.Frame, now time.Time) error {
	m.probe.declaredInterval = media.DurationToTicks(declared.KeyframeInterval)
	m.setTime(now)
	for index := range declared.Video {
		if index == len(m.video) {
			m.video = append(m.video, &videoTrack{})
		}
		m.video[index].assembler.declare(&declared.Video[index])
	}
	if err := m.audio.declare(declared.AudioConfig); err != nil {
		return err
	}
	for index, track := range m.video {
		track.hasOtherRungs = len(declared.Video) > 1
		if track.isUndeclared = index >= len(declared.Video); track.isUndeclared {
			track.completePicture(track.interval)
		} else if err := m.addVideo(track, index, frames); err != nil {
			return err
		}
	}
	for _, frame := range frames {
		if frame.Track == media.AudioTrack {
			m.audio.addFrame(frame)
		}
	}
	return m.Tick(now)
}

func (m *Muxer) setTime(now time.Time) {
	if m.startTime.IsZero() {
		m.startTime = now
	}
	m.now = media.DurationToTicks(now.Sub(m.startTime))
	for _, track := range m.video {
		track.queue.now = m.now
	}
}

// addVideo adds the frames of one track.
func (m *Muxer) addVideo(track *videoTrack, trackIndex int, frames []media.Frame) error {
	var pictureCount int64
	for _, frame := range frames {
		if frame.Track != trackIndex {
			continue
		}
		m.originDate = frame.CaptureTime.Add(-media.TicksToDuration(frame.DecodeTime))
		m.probe.recordOriginDate(m.originDate, m.now)
		if !frame.IsPause {
			m.motionDuration += min(max(frame.DecodeTime-m.videoTime, 0), maxFrameDuration)
			m.videoTime, pictureCount = max(m.videoTime, frame.DecodeTime), pictureCount+1
		}
		track.motionDuration = m.motionDuration
		track.addFrame(frame)
		m.startPlaceholders()
		if err := m.checkQueueLimits(); err != nil {
			return err
		}
	}
	if pictureCount > 0 {
		track.batchDuration = max(track.batchDuration-track.interval/batchDecayDivisor, min(pictureCount*track.interval, maxGroupDuration))
	}
	if (track.assembler.hasRecoveryPoint || m.session == nil && !track.hasPicture) && track.receivedTime-track.keyframeTime > maxRecoveryDuration {
		return m.explainMissingKeyframe(fmt.Sprintf("the first %v of the stream have no video keyframe", media.TicksToDuration(maxRecoveryDuration)))
	}
	return nil
}

// Tick releases the frames that have waited long enough for another rung or for their dates.
func (m *Muxer) Tick(now time.Time) error {
	m.setTime(now)
	return cmp.Or(m.releaseFrames(false), m.checkQueueLimits())
}

// Flush releases every complete reorder group, at the end of the stream.
func (m *Muxer) Flush() error {
	for _, track := range m.video {
		track.queueGroups(true)
		track.completePicture(track.interval)
		// A part holds audio only beside video.
		if m.audio.hasStarted && track.hasPicture && !track.isLost && len(track.waiting) == 0 && m.videoTime-track.receivedTime <= maxRungSkew {
			if endTime := m.audio.nextTime(); endTime-m.audio.format.CalculateDuration(1) >= track.endTime && endTime-track.endTime < maxFillDuration {
				track.queueSkipPictures(max(endTime, track.endTime+minFrameDuration))
			}
		}
	}
	if m.probe.backlogEnd = 0; m.session == nil && !m.completeProbe() {
		return m.explainMissingKeyframe("the stream ended before its second video keyframe")
	}
	return m.releaseFrames(true)
}

// Repair says why video needs a transcoder.
type Repair struct {
	// Cause is empty if none is needed.
	Cause string
	// IsLost reports that the muxer has dropped video for it.
	IsLost bool
	// StartTime is the presentation time from which a transcoder should replace the video.
	StartTime int64
}

// TakeRepair returns the repair that the video since the previous call needs.
func (m *Muxer) TakeRepair() (repair Repair) {
	for _, track := range m.video {
		if repair.IsLost = repair.IsLost || track.lossCause != "" && track.repairCause != ""; !track.isLost && !track.hasLatePictures {
			track.lossCause = ""
		}
		repair.Cause, repair.StartTime, track.repairCause = cmp.Or(repair.Cause, track.repairCause), max(repair.StartTime, track.presentationTime+1), ""
	}
	if !repair.IsLost {
		repair.StartTime += repairLead
	}
	return repair
}

// hasEnded reports whether a new session must omit the track, so that the packager gives its rung the nearest other one.
func (m *Muxer) hasEnded(track *videoTrack) bool {
	return track.queue.peek() == nil && (track.isUndeclared || m.motionDuration-track.motionDuration > maxStopDuration)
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
		for index := range track.waiting {
			size += len(track.waiting[index].Data)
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
