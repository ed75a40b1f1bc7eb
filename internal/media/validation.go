package media

import (
	"encoding/binary"
	"errors"
	"fmt"
	"unicode/utf8"
)

// Limits on what an encoder or the admin API may put into a channel log.
const (
	// MaxFrameSize is ten times a 4K keyframe at 25 Mbit/s.
	MaxFrameSize = 8 << 20
	// MaxDecodeTime is about 400 years. It keeps sums of timestamps from overflowing.
	MaxDecodeTime = 1 << 50
	// MaxCueIDLength, in characters, and MaxCueSize, in bytes of the ID, names and values, bound what a cue adds to a playlist.
	MaxCueIDLength = 128
	MaxCueSize     = 2048

	maxParameterSetSize = 1024
	maxPictureSide      = 8192
	maxBitrate          = 1_000_000_000
	nalLengthSize       = 4
)

// ErrCueEncoding is wrapped by the error for an attribute value that is not UTF-8.
var ErrCueEncoding = errors.New("expected UTF-8")

var (
	rungNamePattern      = namePattern{first: "0-9", rest: "0-9a-z-", maxLength: 32}
	codecsPattern        = namePattern{first: "0-9A-Za-z", rest: "0-9A-Za-z.,", maxLength: 64}
	attributeNamePattern = namePattern{first: "A-Z0-9-", rest: "A-Z0-9-", maxLength: 64}
)

// Validate checks that the format can be packaged, and that its text is safe in URLs and playlists.
func (f *Format) Validate() error {
	if len(f.Video) < 1 || len(f.Video) > MaxRungCount {
		return fmt.Errorf("format has %d video tracks, expected 1 to %d", len(f.Video), MaxRungCount)
	}
	if len(f.AudioConfig) > maxParameterSetSize {
		return fmt.Errorf("audio configuration has %d bytes, limit %d", len(f.AudioConfig), maxParameterSetSize)
	}
	ladder := f.Ladder()
	for index, track := range f.Video {
		if err := track.validate(); err != nil {
			return fmt.Errorf("video track %d: %w", index, err)
		}
		if ladder.FindRung(track.Rung.Name) != index {
			return fmt.Errorf("video track %d repeats the rung name %q", index, track.Rung.Name)
		}
		if index > 0 && track.Rung.Bitrate < ladder[index-1].Bitrate {
			return fmt.Errorf("video track %d has bitrate %d, expected at least the previous track's %d",
				index, track.Rung.Bitrate, ladder[index-1].Bitrate)
		}
	}
	return nil
}

func (t *VideoTrack) validate() error {
	rung := t.Rung
	switch {
	case !rungNamePattern.MatchString(rung.Name):
		return fmt.Errorf("rung name %q does not match %s", rung.Name, rungNamePattern)
	case !codecsPattern.MatchString(rung.Codecs):
		return fmt.Errorf("codecs %q does not match %s", rung.Codecs, codecsPattern)
	case min(rung.Width, rung.Height) < 1 || max(rung.Width, rung.Height) > maxPictureSide:
		return fmt.Errorf("picture size is %dx%d, expected sides of 1 to %d", rung.Width, rung.Height, maxPictureSide)
	case rung.Bitrate < 1 || rung.Bitrate > maxBitrate:
		return fmt.Errorf("bitrate is %d, expected 1 to %d", rung.Bitrate, maxBitrate)
	case len(t.SPS) < 4 || len(t.PPS) < 1 || max(len(t.SPS), len(t.PPS)) > maxParameterSetSize:
		return fmt.Errorf("SPS has %d bytes and PPS %d, expected at least 4 and 1, and at most %d",
			len(t.SPS), len(t.PPS), maxParameterSetSize)
	}
	return nil
}

// ValidateFrame checks a frame's track, timestamps and NAL unit lengths. It does not read the coded picture.
func (f *Format) ValidateFrame(frame *Frame) error {
	isAudio := frame.Track == AudioTrack && f.AudioConfig != nil
	switch {
	case !isAudio && (frame.Track < 0 || frame.Track >= len(f.Video)):
		return fmt.Errorf("frame has track %d, which the format does not declare", frame.Track)
	case frame.DecodeTime < -MaxDecodeTime || frame.DecodeTime > MaxDecodeTime:
		return fmt.Errorf("frame of track %d has decode time %d, limit %d", frame.Track, frame.DecodeTime, int64(MaxDecodeTime))
	case frame.Duration == 0:
		return fmt.Errorf("frame of track %d at decode time %d has duration 0", frame.Track, frame.DecodeTime)
	case len(frame.Data) == 0 || len(frame.Data) > MaxFrameSize:
		return fmt.Errorf("frame of track %d has %d bytes, expected 1 to %d", frame.Track, len(frame.Data), MaxFrameSize)
	case isAudio:
		return nil
	}
	for remaining := frame.Data; len(remaining) > 0; {
		var isValid bool
		if _, remaining, isValid = CutNALUnit(remaining); !isValid {
			return fmt.Errorf("frame of track %d at decode time %d has a NAL unit length that is 0 or exceeds its %d bytes",
				frame.Track, frame.DecodeTime, len(frame.Data))
		}
	}
	return nil
}

// CutNALUnit splits the first NAL unit, which is never empty, from length-prefixed data.
func CutNALUnit(data []byte) (unit, remaining []byte, isValid bool) {
	if len(data) < nalLengthSize {
		return nil, nil, false
	}
	size, data := uint64(binary.BigEndian.Uint32(data)), data[nalLengthSize:]
	if size == 0 || size > uint64(len(data)) {
		return nil, nil, false
	}
	return data[:size], data[size:], true
}

// Validate checks the cue's size, encoding and attribute names. Playlists escape its other text.
func (c *Cue) Validate() error {
	if len(c.ID) < 1 || utf8.RuneCountInString(c.ID) > MaxCueIDLength || !utf8.ValidString(c.ID) {
		return fmt.Errorf("cue ID has %d bytes, expected 1 to %d characters of UTF-8", len(c.ID), MaxCueIDLength)
	}
	seenNames := make(map[string]bool, len(c.Attributes))
	for _, attribute := range c.Attributes {
		if !attributeNamePattern.MatchString(attribute.Name) {
			return fmt.Errorf("cue attribute name %.80q does not match %s", attribute.Name, attributeNamePattern)
		}
		if seenNames[attribute.Name] {
			return fmt.Errorf("cue attribute name %q is repeated", attribute.Name)
		}
		seenNames[attribute.Name] = true
		if !utf8.ValidString(attribute.Value) {
			return fmt.Errorf("cue attribute %s is %.80q, %w", attribute.Name, attribute.Value, ErrCueEncoding)
		}
	}
	if size := c.MeasureText(); size > MaxCueSize {
		return fmt.Errorf("cue %q has %d bytes of text, limit %d", c.ID, size, MaxCueSize)
	}
	return nil
}
