// Package encoder is the synthetic encoder, and the verifier of what viewers receive from it.
//
// A frame is a pure function of its Session, rung and index, and carries all three in an SEI message. A receiver
// can therefore recompute every byte of a frame with no other input.
package encoder

import (
	"fmt"
	"hash/fnv"
	"math"
	"slices"
	"time"

	"vaselka/internal/media"
)

// IngestDelay is the time from capture to ingest that every benchmark charges for encoding and the host's uplink.
const IngestDelay = 300 * time.Millisecond

// Supported frame rates in frames/s.
const (
	MinFrameRate     = 15
	MaxFrameRate     = 60
	DefaultFrameRate = 30
)

// announcementDuration is how long the picture shows a deal announcement.
const announcementDuration = 2 * time.Second

// ChannelID is the hash of a channel name that frames carry.
type ChannelID uint64

// HashChannel returns the ID of the named channel.
func HashChannel(name string) ChannelID {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return ChannelID(hash.Sum64())
}

// Session holds every parameter of one encoder session's frames.
type Session struct {
	Channel ChannelID
	ID      uint64
	// StartTime is the true capture time of frame 0, with microsecond precision.
	StartTime time.Time
	// FrameDuration is in media.Timescale ticks.
	FrameDuration int
	// KeyframeInterval and AnnouncementInterval are in frames. An AnnouncementInterval of 0 disables announcements.
	KeyframeInterval     int
	AnnouncementInterval int
	// DriftPPM is how much faster than real time the host's clock runs, in parts per million.
	DriftPPM int
	// OmittedKeyframe is the index of a keyframe that is encoded as a delta frame instead, or 0.
	OmittedKeyframe int
	// LadderKbps replaces the bitrates of the reference ladder, except where it is 0.
	LadderKbps [RungCount]int
}

// NewSession returns a session of 30 frames/s with a keyframe every second.
func NewSession(channel string, id uint64, startTime time.Time) Session {
	session := Session{Channel: HashChannel(channel), ID: id, StartTime: time.UnixMicro(startTime.UnixMicro())}
	session.SetFrameRate(DefaultFrameRate)
	return session
}

// SetFrameRate sets the frame duration, and the keyframe interval that is nearest to one second.
func (s *Session) SetFrameRate(frameRate float64) {
	s.FrameDuration = int(math.Round(media.Timescale / frameRate))
	s.KeyframeInterval = int(math.Round(frameRate))
}

// CaptureTime returns the true capture time of a frame, whatever the host's clock says.
func (s *Session) CaptureTime(index int) time.Time {
	elapsed := s.mediaTime(index)
	if s.DriftPPM != 0 {
		elapsed = time.Duration(float64(elapsed) / (1 + float64(s.DriftPPM)/1e6))
	}
	return s.StartTime.Add(elapsed)
}

// IsKeyframe reports whether a frame is an IDR picture.
func (s *Session) IsKeyframe(index int) bool { return s.findKeyframe(index) == index }

// IsAnnouncement reports whether a frame is the first one that shows a deal.
func (s *Session) IsAnnouncement(index int) bool {
	return s.AnnouncementInterval > 0 && index > 0 && index%s.AnnouncementInterval == 0
}

func (s *Session) isShowingDeal(index int) bool {
	return s.AnnouncementInterval > 0 && index >= s.AnnouncementInterval &&
		s.mediaTime(index%s.AnnouncementInterval) < announcementDuration
}

// findKeyframe returns the index of the newest keyframe at or before index.
func (s *Session) findKeyframe(index int) int {
	keyframe := index - index%s.KeyframeInterval
	if keyframe > 0 && keyframe == s.OmittedKeyframe {
		keyframe -= s.KeyframeInterval
	}
	return keyframe
}

func (s *Session) mediaTime(frameCount int) time.Duration {
	return media.TicksToDuration(int64(frameCount) * int64(s.FrameDuration))
}

// validate rejects parameters for which frames are undefined or would exceed the padding pool.
func (s *Session) validate() error {
	const maxDriftPPM = 100_000
	switch {
	case s.FrameDuration < media.Timescale/MaxFrameRate || s.FrameDuration > media.Timescale/MinFrameRate:
		return fmt.Errorf("frame duration of %d ticks is outside %d to %d frames/s",
			s.FrameDuration, MinFrameRate, MaxFrameRate)
	case s.KeyframeInterval < 1:
		return fmt.Errorf("keyframe interval is %d frames, expected at least 1", s.KeyframeInterval)
	case s.AnnouncementInterval > math.MaxUint16:
		return fmt.Errorf("announcement interval is %d frames, expected at most %d", s.AnnouncementInterval, math.MaxUint16)
	case slices.Max(s.LadderKbps[:]) > MaxRungKbps:
		return fmt.Errorf("ladder is %v kbit/s, expected at most %d on each rung", s.LadderKbps, MaxRungKbps)
	case s.DriftPPM < -maxDriftPPM || s.DriftPPM > maxDriftPPM:
		return fmt.Errorf("clock drift is %d ppm, expected at most %d in magnitude", s.DriftPPM, maxDriftPPM)
	}
	return nil
}
