package packager

import (
	"cmp"
	"slices"

	"vaselka/internal/media"
)

// maxAudioLag is how far audio may fall behind video before silence replaces it. It exceeds the longest MP4 fragment
// that ingest accepts, so audio that is only late is kept.
const maxAudioLag = 1300 * media.Timescale / 1000

// takeAudio removes and returns the audio of the part that ends at endTime. Browsers play only where every track has
// samples, so missing audio becomes silence. Any hole with room for a frame is a loss.
func (s *session) takeAudio(endTime int64) []media.Frame {
	arrived := s.audio.frames[:s.audio.countFramesBefore(endTime)]
	var frames []media.Frame
	for _, frame := range arrived {
		if frame.DecodeTime >= s.audioStartTime {
			// The interval from the previous frame's start includes that frame, and may be rounded.
			if frame.FollowsLoss || frame.DecodeTime-(s.audioStartTime-1) >= 2*int64(cmp.Or(s.silentFrame.Duration, frame.Duration))-alignmentTolerance {
				s.recordAudioLoss()
			}
			frames = append(s.appendSilence(frames, frame.DecodeTime), frame)
			s.audioStartTime, s.hasRecentAudio = frame.DecodeTime+1, true
		}
	}
	// Frames that silence has replaced show that audio has resumed, and the silence then waits for it to catch up.
	isArriving := len(arrived) > 0 && endTime-arrived[len(arrived)-1].DecodeTime <= maxQueueDuration
	s.isAudioStopped = !isArriving && (s.isAudioStopped || endTime-s.audioStartTime > maxAudioLag)
	if s.isAudioStopped {
		s.recordAudioLoss()
		frames = s.appendSilence(frames, endTime)
	}
	s.audio.dropFrames(len(arrived))
	return frames
}

// recordAudioLoss ignores the silence before the first audio, and the rest of a loss that it has recorded.
func (s *session) recordAudioLoss() {
	s.hasUnmarkedAudioLoss, s.hasRecentAudio = s.hasUnmarkedAudioLoss || s.hasRecentAudio, false
}

// takeAudioLoss reports whether the segment that starts now marks a loss of audio. Players can continue behind a
// discontinuity only with a keyframe, so the mark waits for one, and no video is dropped for it.
func (s *session) takeAudioLoss() bool {
	if !s.hasUnmarkedAudioLoss {
		return false
	}
	s.hasUnmarkedAudioLoss = slices.ContainsFunc(s.rungs, func(rung track) bool {
		return rung.isPresent && len(rung.frames) > 0 && !rung.frames[0].IsKeyframe
	})
	return !s.hasUnmarkedAudioLoss
}

// appendSilence appends the silent frames that fit between the last packaged audio frame and endTime. Their
// duration is rounded, so the last may end up to alignmentTolerance later.
func (s *session) appendSilence(frames []media.Frame, endTime int64) []media.Frame {
	for frame := s.silentFrame; frame.Data != nil; frames = append(frames, frame) {
		if frame.DecodeTime = s.audioStartTime - 1 + int64(frame.Duration); getEndTime(&frame) > endTime+alignmentTolerance {
			break
		}
		s.audioStartTime = frame.DecodeTime + 1
	}
	return frames
}
