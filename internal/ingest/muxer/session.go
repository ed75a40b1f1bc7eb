package muxer

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"vaselka/internal/ingest/classifier"
	"vaselka/internal/media"
	"vaselka/internal/media/aac"
	"vaselka/internal/media/avc"
)

const bitrateGranularity = 10_000

// session is a run of frames with one format.
type session struct {
	rungs []rung
	// audioFormat is nil for a session without audio.
	audioFormat *aac.Format
}

// rung is a video track in a session.
type rung struct {
	track   *videoTrack
	sps     *avc.SPS
	pps     *avc.PPS
	display media.Display
	bitrate int
	// reorderDelay is that of the track, which is not 0 with B-frames.
	reorderDelay int32
	// decodeShift moves decode times earlier, and keeps presentation times. It gives all rungs the same reordering
	// delay, so that their keyframes have equal decode times although only some have B-frames.
	decodeShift int32
	// isInGroup reports that the newest frame that was output does not end its reorder group.
	isInGroup bool
}

// findRung returns the track's rung, or nil.
func (s *session) findRung(track *videoTrack) *rung {
	for index := range s.rungs {
		if s.rungs[index].track == track {
			return &s.rungs[index]
		}
	}
	return nil
}

// changesFormat reports whether a keyframe of the rung has other parameter sets or another display than the session.
func (r *rung) changesFormat(keyframe *queuedFrame) bool {
	return !keyframe.IsSubstitute && (!bytes.Equal(keyframe.sps.Unit, r.sps.Unit) || !bytes.Equal(keyframe.pps.Unit, r.pps.Unit) || keyframe.display != r.display)
}

// findAudioFormat returns the format of the audio that accompanies a keyframe with the given time.
func (m *Muxer) findAudioFormat(keyframeTime int64) *aac.Format {
	for index := range m.audio.queue.frames {
		if frame := &m.audio.queue.frames[index]; frame.DecodeTime >= keyframeTime+classifier.MaxJitter {
			return frame.audioFormat
		}
	}
	return m.audio.format
}

// startSession starts a session with the format of the frames that are next in the queues.
func (m *Muxer) startSession(startTime int64) error {
	previous, next := cmp.Or(m.session, &session{}), &session{audioFormat: m.findAudioFormat(startTime)}
	var maxReorderDelay int32
	for index, track := range m.video {
		added := *cmp.Or(previous.findRung(track), &rung{track: track})
		if first := track.queue.peek(); first != nil && first.IsKeyframe && (added.sps == nil || added.changesFormat(first)) {
			added.sps, added.pps, added.display, added.reorderDelay = first.sps, first.pps, first.display, int32(track.reorderDelay)
		}
		if added.sps != nil && !m.hasEnded(track) {
			added.bitrate = max(track.assembler.declared.Rung.Bitrate, m.probe.videoBitrates[index]) + m.probe.audioBitrate
			next.rungs, maxReorderDelay = append(next.rungs, added), max(maxReorderDelay, added.reorderDelay)
		}
	}
	slices.SortStableFunc(next.rungs, func(a, b rung) int {
		return cmp.Or(cmp.Compare(a.sps.Width()*a.sps.Height(), b.sps.Width()*b.sps.Height()), cmp.Compare(a.bitrate, b.bitrate))
	})
	format := &media.Format{KeyframeInterval: media.TicksToDuration(m.probe.keyframeInterval)}
	for index := range next.rungs {
		added := &next.rungs[index]
		added.decodeShift = maxReorderDelay - added.reorderDelay
		track := added.describe()
		if next.audioFormat != nil {
			format.AudioConfig = next.audioFormat.Config
			track.Rung.Codecs += "," + next.audioFormat.Codec
		}
		format.Video = appendRung(format.Video, track)
	}
	if err := format.Validate(); err != nil {
		return err
	}
	m.session, m.outputs = next, append(m.outputs, Output{Format: format})
	return nil
}

// describe names a rung after its shorter side, so that 720x1280 portrait video is "720p" too.
func (r *rung) describe() media.VideoTrack {
	width, height := r.sps.Width(), r.sps.Height()
	if r.display.QuarterTurnCount%2 == 1 {
		width, height = height, width
	}
	return media.VideoTrack{SPS: r.sps.Unit, PPS: r.pps.Unit, Display: r.display, Rung: media.Rung{
		Name:         fmt.Sprintf("%dp", min(width, height)),
		Width:        width,
		Height:       height,
		Bitrate:      (r.bitrate/bitrateGranularity + 1) * bitrateGranularity,
		Codecs:       fmt.Sprintf("avc1.%x", r.sps.Unit[1:4]),
		IsTranscoded: r.track.assembler.declared.Rung.IsTranscoded,
	}}
}

// appendRung keeps names unique, and bitrates ascending although the probe may have measured a still picture.
func appendRung(ladder []media.VideoTrack, track media.VideoTrack) []media.VideoTrack {
	baseName, duplicateCount := track.Rung.Name, 0
	for _, lower := range ladder {
		track.Rung.Bitrate = max(track.Rung.Bitrate, lower.Rung.Bitrate+bitrateGranularity)
		if lower.Rung.Name == track.Rung.Name {
			duplicateCount++
			track.Rung.Name = fmt.Sprintf("%s-%d", baseName, duplicateCount+1)
		}
	}
	return append(ladder, track)
}
