package restream

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"vaselka/internal/media"
	"vaselka/internal/media/aac"
	"vaselka/internal/media/avc"
	"vaselka/internal/media/fmp4"
)

const (
	// maxSubstituteTicks is how long a new connection waits for a transcoder to start the rung, which holds a lower one's pictures until then.
	// Targets take their resolution from the first picture.
	maxSubstituteTicks = 5 * media.Timescale
	// minSPSSize includes the profile and the level.
	minSPSSize = 4
	// defaultAudioConfig is AAC LC in stereo at 48 kHz.
	defaultAudioConfig = "\x11\x90"
)

// streamFormat has what a decoder needs for the frames that follow. It is immutable.
type streamFormat struct {
	rung     media.Rung
	sps, pps []byte
	audio    *aac.Format
	// isSilent reports a stream without audio. Platforms require a track, so it gets copies of silentFrame.
	isSilent    bool
	silentFrame media.Frame
}

func (f *streamFormat) hasVideoOf(other *streamFormat) bool {
	return bytes.Equal(f.sps, other.sps) && bytes.Equal(f.pps, other.pps)
}

func (f *streamFormat) hasAudioOf(other *streamFormat) bool {
	return other.audio != nil && bytes.Equal(f.audio.Config, other.audio.Config)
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
	// previous is the header of the last record that had a packet, or nil.
	previous *media.Header
	timeline timeline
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
	} else if placeholder, err := fmp4.NewPlaceholder(initSection); err == nil { // Separate color planes have none.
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
	continuesRun := c.isDecodable && c.previous.Timeline == record.Timeline && c.previous.DiscontinuityCount == record.DiscontinuityCount && !isGap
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
	// Audio that precedes the keyframe of another audio format would be declared as the previous one.
	packets = slices.DeleteFunc(packets, func(next packet) bool { return next.Track == media.AudioTrack && !next.format.hasAudioOf(c.format) })
	if !slices.ContainsFunc(packets, func(next packet) bool { return next.Track != media.AudioTrack }) {
		c.skippedTicks, c.isDecodable = c.skippedTicks+record.Duration, false
		return nil, nil
	}
	if !continuesRun {
		c.timeline.startRun(packets)
	}
	c.previous, c.isDecodable = &record.Header, !isGap
	return c.timeline.retimePackets(packets), nil
}

// applyKeyframe takes the parameter sets of the keyframe if it has an SPS, and otherwise those of the init section.
func (c *converter) applyKeyframe(keyframe media.Frame, rung media.Rung, initSection []byte) error {
	declared, err := fmp4.ReadFormat(initSection)
	if err != nil {
		return err
	}
	format, units := &streamFormat{rung: rung, sps: declared.Video[0].SPS, pps: declared.Video[0].PPS}, avc.SplitUnits(keyframe.Data, avc.LengthSize)
	if sps, pps := findUnit(units, h264.NALUTypeSPS), findUnit(units, h264.NALUTypePPS); len(sps) >= minSPSSize && pps != nil && !bytes.Equal(sps, format.sps) {
		format.sps, format.pps = sps, pps
	}
	if c.format == nil && c.skippedTicks < maxSubstituteTicks && format.isSubstitute() {
		return nil
	}
	if len(format.sps) < minSPSSize {
		return fmt.Errorf("the SPS of rung %s has %d bytes, expected at least %d", rung.Name, len(format.sps), minSPSSize)
	}
	audioConfig := declared.AudioConfig
	if format.isSilent = audioConfig == nil; format.isSilent && c.format != nil && c.format.silentFrame.Data != nil {
		audioConfig = c.format.audio.Config
	} else if format.isSilent {
		audioConfig = []byte(defaultAudioConfig)
	}
	if format.audio, err = aac.ParseFormat(audioConfig); err != nil {
		return err
	}
	format.silentFrame = aac.BuildSilentFrame(audioConfig)
	if c.isDecodable = true; c.format == nil || !format.hasVideoOf(c.format) || !format.hasAudioOf(c.format) || format.isSilent != c.format.isSilent {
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
