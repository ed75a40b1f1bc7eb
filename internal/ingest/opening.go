package ingest

import (
	"context"
	"slices"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/origin"
	"vaselka/internal/origin/native"
)

const (
	// stateReadTimeout bounds the delay of a host's first session while etcd or the origins are unreachable.
	stateReadTimeout = time.Second
	// A backlog has drained once the stream has gained less than minBacklogGain on real time for backlogQuietPeriod.
	minBacklogGain     = 100 * time.Millisecond
	backlogQuietPeriod = 500 * time.Millisecond
)

var errAbandoned = native.NewRefusal(native.ReasonUnavailable, "the stream ended while the ingest node was paused")

// opening relates a host's connection to the time at which it was opened, which may be long before the node reads it.
type opening struct {
	// liveTime is the last time at which the connection is known to have had no backlog.
	liveTime time.Time
	pauses   *pauseMonitor
	// nextEndSequence delivers the connection's native.Identity.NextEndSequence, and is then closed.
	nextEndSequence chan uint64
}

// startOpening starts to find out which end of the channel's broadcasts preceded the connection. Without an answer, the
// origin decides from the connection's age alone.
func (s *Server) startOpening(ctx context.Context, channel string, openTime time.Time) opening {
	o := opening{liveTime: openTime, pauses: &s.pauses, nextEndSequence: make(chan uint64, 1)}
	go func() {
		defer close(o.nextEndSequence)
		sequence := s.readNextEndSequence(ctx, channel, 0)
		if pause, isFound := s.pauses.findPause(openTime); isFound {
			// Only the state from before the pause precedes the connection.
			if sequence = 0; pause.revision != 0 {
				sequence = s.readNextEndSequence(ctx, channel, pause.revision)
			}
		}
		o.nextEndSequence <- sequence
	}()
	return o
}

// readNextEndSequence returns 0 if no origin answers.
func (s *Server) readNextEndSequence(ctx context.Context, channel string, revision int64) uint64 {
	ctx, cancel := context.WithTimeout(ctx, stateReadTimeout)
	defer cancel()
	origins := s.listOrigins(channel)
	for _, node := range origins[:min(len(origins), probedOriginCount)] {
		if sequence, err := (origin.Client{TLSConfig: s.PeerTLSConfig}).ReadEndSequence(ctx, node, channel, revision); err == nil {
			return sequence + 1
		}
	}
	return 0
}

// readLiveFrames returns the source's next frames. The arrival of the first ones decides the stream's dates, and
// after a pause it says nothing about their age. The backlog is then read to its end, and only its last keyframe interval kept.
func (h *host) readLiveFrames() ([]media.Frame, error) {
	o := &h.opening
	frames, err := h.source.ReadFrames()
	if err != nil || o.pauses == nil || h.normalizer.HasStarted() {
		return frames, err
	}
	if _, isFound := o.pauses.findPause(o.liveTime); !isFound {
		return frames, nil
	}
	var backlog pauseBacklog
	for !backlog.addFrames(frames, time.Now()) {
		if frames, err = h.source.ReadFrames(); err != nil {
			return nil, errAbandoned
		}
	}
	o.liveTime = time.Now()
	return backlog.frames, nil
}

// pauseBacklog finds the end of the frames that arrive faster than real time. It has no I/O and no clock.
type pauseBacklog struct {
	// frames starts with the read that had the newest keyframe, whose decode time is keyframeTime.
	frames       []media.Frame
	size         int
	keyframeTime int64
	// originTime is the arrival time less the decode time, as of gainTime.
	originTime, gainTime time.Time
}

func (b *pauseBacklog) addFrames(frames []media.Frame, now time.Time) (isDrained bool) {
	isNewKeyframe := func(frame media.Frame) bool {
		return frame.Track != media.AudioTrack && frame.IsKeyframe && media.TicksToDuration(frame.DecodeTime-b.keyframeTime).Abs() > media.PartTarget
	}
	if index := slices.IndexFunc(frames, isNewKeyframe); index >= 0 {
		b.frames, b.size, b.keyframeTime = nil, 0, frames[index].DecodeTime
	} else if b.size > maxLeadInSize {
		b.frames, b.size = nil, 0
	}
	for _, frame := range frames {
		frame.Data = slices.Clone(frame.Data) // The slice would keep a whole read alive.
		b.frames, b.size = append(b.frames, frame), b.size+max(len(frame.Data), frameOverhead)
		if originTime := now.Add(-media.TicksToDuration(frame.DecodeTime)); frame.Track == 0 &&
			(b.originTime.IsZero() || b.originTime.Sub(originTime) > minBacklogGain) {
			b.originTime, b.gainTime = originTime, now
		}
	}
	if b.gainTime.IsZero() {
		b.gainTime = now
	}
	return now.Sub(b.gainTime) >= backlogQuietPeriod
}
