package fmp4

import (
	"bytes"
	"slices"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

// maxConfigurationSize bounds the parameter sets that ConvertSample adds to a keyframe.
const maxConfigurationSize = 4096

// AVCConfiguration is an AVCDecoderConfigurationRecord (ISO/IEC 14496-15 section 5.3.3), which RTMP uses too.
type AVCConfiguration struct {
	// VideoTrack has the record's first SPS and PPS. They are nil if the stream sends them in band.
	media.VideoTrack
	// otherSets holds the record's other parameter sets, with length prefixes.
	otherSets []byte
	// shortLengthSize is the size of the samples' length prefixes, or 0 if that is avc.LengthSize.
	shortLengthSize int
}

// ParseAVCConfiguration reads the body of an avcC box.
func ParseAVCConfiguration(record []byte) (AVCConfiguration, error) {
	const lengthSizeMask, parameterSetCountMask = 0x03, 0x1f
	fields := newParser("avcC", record)
	if version := fields.readUint(1); version != 1 || len(record) > maxConfigurationSize {
		fields.fail("record has version %d and %d bytes, expected version 1 and at most %d", version, len(record), maxConfigurationSize)
	}
	fields.readBytes(3) // profile, constraints and level
	configuration := AVCConfiguration{shortLengthSize: int(fields.readUint(1)&lengthSizeMask+1) % avc.LengthSize}
	readSets := func(count uint64) (first []byte) {
		for index := range count {
			if set := fields.readBytes(int(fields.readUint(2))); index == 0 {
				first = bytes.Clone(set)
			} else {
				configuration.otherSets = avc.AppendUnits(configuration.otherSets, set)
			}
		}
		return first
	}
	configuration.SPS = readSets(fields.readUint(1) & parameterSetCountMask)
	configuration.PPS = readSets(fields.readUint(1))
	return configuration, *fields.err
}

// ConvertSample returns a sample as the data of a media.Frame that needs only the VideoTrack's parameter sets.
func (c *AVCConfiguration) ConvertSample(sample []byte, isKeyframe bool) []byte {
	if c.shortLengthSize > 0 {
		sample = avc.AppendUnits(nil, avc.SplitUnits(sample, c.shortLengthSize)...)
	}
	if isKeyframe && c.otherSets != nil {
		return slices.Concat(c.otherSets, sample)
	}
	return sample
}
