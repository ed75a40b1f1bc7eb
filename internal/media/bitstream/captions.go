package bitstream

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

// CEA-608 and CEA-708 captions are triplets of cc_data in an SEI message (ATSC A/53 part 4, section 6.2.3).
const (
	CaptionTripletSize = 3
	// MaxCaptionSize is that of the triplets of one picture.
	MaxCaptionSize = 31 * CaptionTripletSize

	registeredUserDataType = 4
	captionPrefix          = "\xb5\x00\x31GA94\x03"
	processCaptionsFlag    = 0x40
)

// AppendCaptions appends the valid caption triplets of a NAL unit, which is not empty.
func AppendCaptions(triplets []byte, codec media.VideoCodec, unit []byte) []byte {
	const headerSize, countMask, validFlag = 2, 0x1f, 0x04
	// A unit can hold other registered user data before the captions, so the search is for their prefix.
	isSEI := codec == media.VideoH264 && avc.UnitType(unit) == h264.NALUTypeSEI || codec == media.VideoH265 && readHEVCUnitType(unit) == h265.NALUType_PREFIX_SEI_NUT
	if !isSEI || codec == media.VideoH264 && !bytes.Contains(skipOtherSEIMessage(unit[1:]), []byte(captionPrefix)) {
		return triplets
	}
	_, data, _ := bytes.Cut(h264.EmulationPreventionRemove(unit), []byte(captionPrefix))
	if len(data) < headerSize || data[0]&processCaptionsFlag == 0 {
		return triplets
	}
	count := min(int(data[0]&countMask), (len(data)-headerSize)/CaptionTripletSize)
	for triplet := range slices.Chunk(data[headerSize:][:count*CaptionTripletSize], CaptionTripletSize) {
		if triplet[0]&validFlag != 0 {
			triplets = append(triplets, triplet...)
		}
	}
	return triplets
}

// skipOtherSEIMessage omits the first of messages unless it is registered user data. If that one has emulation prevention bytes, as many
// of its bytes remain. captionPrefix never has any.
func skipOtherSEIMessage(messages []byte) []byte {
	const extensionByte = 0xff
	if len(messages) == 0 || messages[0] == registeredUserDataType || messages[0] == extensionByte {
		return messages
	}
	size := 0
	for messages = messages[1:]; len(messages) > 0 && messages[0] == extensionByte; messages = messages[1:] {
		size += extensionByte
	}
	return messages[min(size, len(messages)):]
}

// HasPrimaryCaptions reports whether an H.264 access unit with length prefixes has CEA-608 data of the first field other than
// padding. It reads nothing from the first slice on, and allocates only for SEI.
func HasPrimaryCaptions(picture []byte) bool {
	const typeMask, characterMask = 0x03, 0x7f
	for len(picture) > avc.LengthSize {
		size, remaining := binary.BigEndian.Uint32(picture), picture[avc.LengthSize:]
		if size == 0 || uint64(size) > uint64(len(remaining)) {
			return false
		}
		if unitType := avc.UnitType(remaining); unitType == h264.NALUTypeNonIDR || unitType == h264.NALUTypeIDR {
			return false
		}
		for triplet := range slices.Chunk(AppendCaptions(nil, media.VideoH264, remaining[:size]), CaptionTripletSize) {
			if triplet[0]&typeMask == 0 && (triplet[1]|triplet[2])&characterMask != 0 {
				return true
			}
		}
		picture = remaining[size:]
	}
	return false
}

// InsertCaptions returns an H.264 access unit with triplets, of at most MaxCaptionSize, before its first slice.
func InsertCaptions(picture, triplets []byte) []byte {
	const marker = 0xff
	message := slices.Concat([]byte(captionPrefix), []byte{processCaptionsFlag | byte(len(triplets)/CaptionTripletSize), marker}, triplets, []byte{marker})
	writer := avc.BitWriter{Buffer: []byte{byte(h264.NALUTypeSEI), registeredUserDataType, byte(len(message))}}
	for _, value := range message {
		writer.WriteBits(uint64(value), 8)
	}
	units := avc.SplitUnits(picture, avc.LengthSize)
	index := slices.IndexFunc(units, func(unit []byte) bool { return ClassifyUnit(media.VideoH264, unit) >= UnitSlice })
	return avc.AppendUnits(nil, slices.Insert(units, max(index, 0), writer.Finish())...)
}
