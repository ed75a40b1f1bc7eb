package packager

import (
	"vaselka/internal/media"
)

// maxAudioLag is how far audio may fall behind video before silence replaces it. It exceeds the longest MP4 fragment
// that ingest accepts, so audio that is only late is kept.
const maxAudioLag = 1300 * media.Timescale / 1000

// takeAudio removes and returns the audio of the part that ends at endTime. Browsers play only where every track has
// samples, so missing audio becomes silence.
func (s *session) takeAudio(endTime int64) []media.Frame {
	arrived := s.audio.frames[:s.audio.countFramesBefore(endTime)]
	var frames []media.Frame
	for _, frame := range arrived {
		if frame.DecodeTime >= s.audioStartTime {
			frames = append(s.appendSilence(frames, frame.DecodeTime), frame)
			s.audioStartTime = frame.DecodeTime + 1
		}
	}
	// Frames that silence has replaced show that audio has resumed, and the silence then waits for it to catch up.
	isArriving := len(arrived) > 0 && endTime-arrived[len(arrived)-1].DecodeTime <= maxQueueDuration
	s.isAudioStopped = !isArriving && (s.isAudioStopped || endTime-s.audioStartTime > maxAudioLag)
	if s.isAudioStopped {
		frames = s.appendSilence(frames, endTime)
	}
	s.audio.dropFrames(len(arrived))
	return frames
}

// appendSilence appends the silent frames that fit between the last packaged audio frame and endTime.
func (s *session) appendSilence(frames []media.Frame, endTime int64) []media.Frame {
	for frame := s.silentFrame; frame.Data != nil; frames = append(frames, frame) {
		if frame.DecodeTime = s.audioStartTime - 1 + int64(frame.Duration); getEndTime(&frame) > endTime {
			break
		}
		s.audioStartTime = frame.DecodeTime + 1
	}
	return frames
}
