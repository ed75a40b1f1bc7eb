package packager

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
	"vaselka/internal/media/fmp4"
)

// buildInitSections changes nothing if it fails.
func (s *session) buildInitSections(tracks []media.VideoTrack) error {
	hash, sections := sha256.New(), make([][]byte, len(s.renditions))
	for index, rendition := range s.renditions {
		section, err := fmp4.BuildInitSection(&tracks[rendition.trackIndex], s.format.AudioConfig)
		if err != nil {
			return err
		}
		sections[index] = section
		hash.Write([]byte(s.ladder[index].Name))
		hash.Write(section)
	}
	s.initTracks, s.initSections, s.initID = tracks, sections, binary.BigEndian.Uint64(hash.Sum(nil))
	return nil
}

// followParameterSets precedes the first part of a segment. A transcoded rung that nobody requests carries the frames of a lower
// one, and its init section must describe them. That depends only on the segment's frames, so a replacement packager agrees.
func (s *session) followParameterSets() {
	tracks, isChanged := s.initTracks, false
	for index := range s.rungs {
		rung := &s.rungs[index]
		if !tracks[index].Rung.IsTranscoded || !rung.isPresent || len(rung.frames) == 0 {
			continue
		}
		units := avc.SplitUnits(rung.frames[0].Data, avc.LengthSize)
		if len(units) < 2 || avc.UnitType(units[0]) != h264.NALUTypeSPS || avc.UnitType(units[1]) != h264.NALUTypePPS ||
			bytes.Equal(units[0], tracks[index].SPS) && bytes.Equal(units[1], tracks[index].PPS) {
			continue
		}
		tracks, isChanged = slices.Clone(tracks), true
		tracks[index].SPS, tracks[index].PPS = bytes.Clone(units[0]), bytes.Clone(units[1])
	}
	if isChanged {
		_ = s.buildInitSections(tracks) // The previous ones stay if a set is malformed, as they do for any other damaged frame.
	}
}

// selectCutRule gives a transcoded session segments of 1 s, whatever an earlier session has made the target duration. Its rungs
// change their parameter sets at any second's keyframe, and a segment has one init section.
func (p *Packager) selectCutRule() cutRule {
	format, segmentSeconds := &p.session.format, p.targetDuration()
	if slices.ContainsFunc(format.Video, func(track media.VideoTrack) bool { return track.Rung.IsTranscoded }) {
		segmentSeconds = min(segmentSeconds, selectSegmentSeconds(format.KeyframeInterval))
	}
	return newCutRule(segmentSeconds, format.KeyframeInterval)
}

// MapRungsToTracks returns the video tracks of the current session that the given rungs of GetLadder carry.
func (p *Packager) MapRungsToTracks(rungs media.RungSet) (tracks media.RungSet) {
	for index, rendition := range p.session.renditions {
		if rungs.Contains(index) {
			tracks |= 1 << rendition.trackIndex
		}
	}
	return tracks
}

// GetLadder returns that of the current session, which must exist.
func (p *Packager) GetLadder() media.Ladder { return p.session.ladder }
