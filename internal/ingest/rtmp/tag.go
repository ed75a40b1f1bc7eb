package rtmp

import (
	"cmp"
	"fmt"
	"slices"

	"vaselka/internal/media"
)

// packetType says what a tag holds. The first two values are the same in FLV and in Enhanced RTMP.
type packetType uint8

const (
	packetConfiguration packetType = 0
	packetFrame         packetType = 1
	// packetFrameWithoutOffset is an enhanced video frame whose composition offset is 0.
	packetFrameWithoutOffset packetType = 3
	packetAudioMultitrack    packetType = 5
	packetVideoMultitrack    packetType = 6
	// packetModifier precedes another type with data that refines it, such as nanoseconds.
	packetModifier packetType = 7
)

// The layouts of a multitrack message.
const (
	layoutOneTrack = iota
	layoutManyTracks
	layoutManyCodecs
)

const (
	videoIsEnhanced     = 0x80
	videoFrameIsKey     = 1
	videoFrameIsCommand = 5
	videoCodecAVC       = 7
	videoCodecHEVC      = 12
	hevcTag             = "hvc1"
)

var videoCodecNames = map[byte]string{2: "Sorenson H.263", 3: "Screen Video", 4: "VP6", 5: "VP6"}

// tag is one track's share of an audio or video message.
type tag struct {
	packetType packetType
	trackID    byte
	isKeyframe bool
	// codecTag is set for an enhanced tag, and for H.265 and audio.
	codecTag string
	// compositionOffset is in milliseconds.
	compositionOffset int32
	payload           []byte
}

func newLegacyCodecError(names map[byte]string, id byte) error {
	return media.NewCodecError(cmp.Or(names[id], fmt.Sprintf("FLV codec %d", id)))
}

// parseVideoTags omits truncated tags, as parseAudioTags does.
func parseVideoTags(body []byte) (tags []tag, err error) {
	if len(body) < 2 || body[0]>>4&7 == videoFrameIsCommand {
		return nil, nil
	}
	isEnhanced := body[0]&videoIsEnhanced != 0
	switch id := body[0] & 0x0f; {
	case isEnhanced:
		tags, err = parseEnhancedTags(body, packetVideoMultitrack, "avc1", hevcTag)
	case id == videoCodecAVC:
		tags = []tag{{packetType: packetType(body[1]), payload: body[2:]}}
	case id == videoCodecHEVC:
		tags = []tag{{packetType: packetType(body[1]), payload: body[2:], codecTag: hevcTag}}
	default:
		return nil, newLegacyCodecError(videoCodecNames, id)
	}
	for index := range tags {
		parsed := &tags[index]
		parsed.isKeyframe = body[0]>>4&7 == videoFrameIsKey
		if !isEnhanced || parsed.packetType == packetFrame {
			parsed.compositionOffset = int32(cutNumber(&parsed.payload, 3)) << 8 >> 8
		} else if parsed.packetType == packetFrameWithoutOffset {
			parsed.packetType = packetFrame
		}
	}
	return tags, err
}

// parseEnhancedTags reads the headers that Enhanced RTMP audio and video share.
func parseEnhancedTags(body []byte, multitrackType packetType, expectedCodecs ...string) (tags []tag, _ error) {
	const longModifierMarker = 0xff
	parsed := tag{packetType: packetType(cutNumber(&body, 1) & 0x0f)}
	for parsed.packetType == packetModifier {
		size := cutNumber(&body, 1)
		if size == longModifierMarker {
			size = cutNumber(&body, 2)
		}
		cutBytes(&body, size+1)
		parsed.packetType = packetType(cutNumber(&body, 1) & 0x0f)
	}
	layout, isMultitrack := layoutOneTrack, parsed.packetType == multitrackType
	if isMultitrack {
		header := cutNumber(&body, 1)
		layout, parsed.packetType = header>>4, packetType(header&0x0f)
	}
	for len(body) > 0 && len(tags) <= media.MaxRungCount && layout <= layoutManyCodecs {
		if len(tags) == 0 || layout == layoutManyCodecs {
			if parsed.codecTag = string(cutBytes(&body, 4)); len(body) > 0 && !slices.Contains(expectedCodecs, parsed.codecTag) {
				return nil, media.NewCodecError(parsed.codecTag)
			}
		}
		if isMultitrack {
			parsed.trackID = byte(cutNumber(&body, 1))
		}
		size := len(body)
		if layout >= layoutManyTracks {
			size = cutNumber(&body, 3)
		}
		parsed.payload = cutBytes(&body, size)
		tags = append(tags, parsed)
	}
	return tags, nil
}

// cutBytes removes size bytes from the start of data. If there are fewer, it removes all and returns nil.
func cutBytes(data *[]byte, size int) (removed []byte) {
	if size > len(*data) {
		*data = nil
		return nil
	}
	removed, *data = (*data)[:size:size], (*data)[size:]
	return removed
}

// cutNumber is cutBytes for an unsigned big-endian number.
func cutNumber(data *[]byte, size int) (number int) {
	for _, digit := range cutBytes(data, size) {
		number = number<<8 | int(digit)
	}
	return number
}
