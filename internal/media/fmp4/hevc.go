package fmp4

import (
	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

// ParseHEVCConfiguration reads the body of an hvcC box (ISO/IEC 14496-15 section 8.3.3). H.265 samples are framed as
// H.264 samples are, and ConvertSample adds all of the parameter sets to each keyframe.
func ParseHEVCConfiguration(record []byte) (AVCConfiguration, error) {
	const profileFieldsSize, lengthSizeMask = 20, 0x03
	fields := newParser("hvcC", record)
	if version := fields.readUint(1); version != 1 {
		fields.fail("record has version %d, expected 1", version)
	}
	fields.readBytes(profileFieldsSize)
	configuration := AVCConfiguration{
		VideoTrack: media.VideoTrack{Codec: media.VideoH265}, shortLengthSize: int(fields.readUint(1)&lengthSizeMask+1) % avc.LengthSize,
	}
	for range fields.readUint(1) {
		fields.readUint(1) // NAL unit type
		for count := fields.readUint(2); count > 0 && *fields.err == nil; count-- {
			if unit := fields.readBytes(int(fields.readUint(2))); len(configuration.otherSets)+len(unit) <= maxConfigurationSize {
				configuration.otherSets = avc.AppendUnits(configuration.otherSets, unit)
			}
		}
	}
	return configuration, *fields.err
}
