package restream

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
	"vaselka/internal/media/fmp4"
)

const (
	// minFrameDistance keeps the times of a track distinct in RTMP's milliseconds.
	minFrameDistance = media.Timescale / 1000
	// maxSubstituteTicks is how long a new connection waits for a transcoder to start the rung, which holds a lower one's pictures until then.
	// Targets take their resolution from the first picture.
	maxSubstituteTicks = 5 * media.Timescale
	// minSPSSize includes the profile and the level.
	minSPSSize = 4
)

// streamFormat has what a decoder needs for the frames that follow. It is immutable.
type streamFormat struct {
	rung                  media.Rung
	sps, pps, audioConfig []byte
}

func (f *streamFormat) hasVideoOf(other *streamFormat) bool {
	return bytes.Equal(f.sps, other.sps) && bytes.Equal(f.pps, other.pps)
}

// isSubstitute reports that a transcoded rung carries a lower one.
func (f *streamFormat) isSubstitute() bool {
	var sps h264.SPS
	return f.rung.IsTranscoded && sps.Unmarshal(f.sps) == nil && sps.Width()*sps.Height() < f.rung.Width*f.rung.Height
}

// packet is a frame with its format.
type packet struct {
	media.Frame
	format *streamFormat
}

// converter turns the records of one connection into one stream, whose times start at 0 and continue across discontinuities, timelines
// and skips. It fills a gap with a gray picture and silence, so that the target keeps the stream open. It has no I/O and no clock.
type converter struct {
	// initSections are those of the newest segment, and rungIndex is the rung of the previous record.
	initSections [][]byte
	initID       uint64
	rungIndex    int
	// format is nil until the first keyframe, and isDecodable is false from a loss until the next.
	format       *streamFormat
	isDecodable  bool
	skippedTicks int64
	// endTime is where the next record starts. nextVideoTime and nextAudioTime are the earliest for a frame.
	endTime, nextVideoTime, nextAudioTime int64
	// decodeLead moves decode times ahead of negative composition offsets, which neither container allows.
	decodeLead int32
}

func (c *converter) convertRecord(next step) ([]packet, error) {
	record := next.record
	if len(record.InitSections) > 0 {
		c.initSections, c.initID = record.InitSections, record.InitID
	}
	if next.followsSkip || next.rungIndex != c.rungIndex {
		c.isDecodable, c.rungIndex = false, next.rungIndex
	}
	isGap := record.Kind == media.KindGap
	if c.initID != record.InitID || c.rungIndex >= len(c.initSections) || !isGap && (record.Parts[c.rungIndex].Size == 0 || record.MissingRungs().Contains(c.rungIndex)) {
		c.isDecodable = false
		return nil, nil
	}
	initSection, payload := c.initSections[c.rungIndex], []byte(nil)
	if !isGap {
		payload = record.PartPayload(c.rungIndex)
	} else if placeholder, err := fmp4.NewPlaceholder(initSection); err == nil { // Interlaced video has none.
		var parts [][]byte
		partCount := max(record.Duration/media.DurationToTicks(media.PartTarget), 1)
		for index := range partCount {
			parts = placeholder.AppendPart(parts, record.Position, record.MediaTime+record.Duration*index/partCount, record.MediaTime+record.Duration*(index+1)/partCount)
		}
		payload = slices.Concat(parts...)
	}
	fragments, err := fmp4.ReadFragments(initSection, payload)
	if err != nil {
		return nil, err
	}
	var frames []media.Frame
	for _, fragment := range fragments {
		frames = append(append(frames, fragment.Video...), fragment.Audio...)
	}
	slices.SortStableFunc(frames, func(a, b media.Frame) int { return cmp.Compare(a.DecodeTime, b.DecodeTime) })
	var packets []packet
	for _, frame := range frames {
		if frame.Track != media.AudioTrack && frame.IsKeyframe {
			if err := c.applyKeyframe(frame, record.Ladder[c.rungIndex], initSection); err != nil {
				return nil, err
			}
		}
		if c.isDecodable {
			packets = append(packets, packet{frame, c.format})
		}
	}
	if len(packets) == 0 && !c.isDecodable {
		c.skippedTicks += record.Duration
		return nil, nil
	}
	c.retimePackets(packets, c.endTime-record.MediaTime)
	c.endTime, c.isDecodable = c.endTime+record.Duration, !isGap
	return packets, nil
}

// applyKeyframe takes the parameter sets of the keyframe if it has an SPS, and otherwise those of the init section.
func (c *converter) applyKeyframe(keyframe media.Frame, rung media.Rung, initSection []byte) error {
	declared, err := fmp4.ReadFormat(initSection)
	if err != nil {
		return err
	}
	format, units := &streamFormat{rung, declared.Video[0].SPS, declared.Video[0].PPS, declared.AudioConfig}, avc.SplitUnits(keyframe.Data, avc.LengthSize)
	if sps, pps := findUnit(units, h264.NALUTypeSPS), findUnit(units, h264.NALUTypePPS); len(sps) >= minSPSSize && pps != nil && !bytes.Equal(sps, format.sps) {
		format.sps, format.pps = sps, pps
	}
	if c.format == nil && c.skippedTicks < maxSubstituteTicks && format.isSubstitute() {
		return nil
	}
	if len(format.sps) < minSPSSize {
		return fmt.Errorf("the SPS of rung %s has %d bytes, expected at least %d", rung.Name, len(format.sps), minSPSSize)
	}
	if c.isDecodable = true; c.format == nil || !format.hasVideoOf(c.format) || !bytes.Equal(format.audioConfig, c.format.audioConfig) {
		c.format = format
	}
	return nil
}

func findUnit(units [][]byte, unitType h264.NALUType) []byte {
	if index := slices.IndexFunc(units, func(unit []byte) bool { return avc.UnitType(unit) == unitType }); index >= 0 {
		return units[index]
	}
	return nil
}

func (c *converter) retimePackets(packets []packet, offset int64) {
	for _, converted := range packets {
		c.decodeLead = max(c.decodeLead, -converted.CompositionOffset)
	}
	for index := range packets {
		frame, nextTime, lead := &packets[index].Frame, &c.nextVideoTime, c.decodeLead
		if frame.Track == media.AudioTrack {
			nextTime, lead = &c.nextAudioTime, 0
		}
		presentationTime := frame.DecodeTime + offset + int64(frame.CompositionOffset)
		frame.DecodeTime = max(frame.DecodeTime+offset-int64(lead), *nextTime)
		frame.CompositionOffset, *nextTime = int32(max(presentationTime-frame.DecodeTime, 0)), frame.DecodeTime+minFrameDistance
	}
}
