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
	packetIgnored            packetType = 0xff
)

const (
	videoIsEnhanced     = 0x80
	videoFrameIsKey     = 1
	videoFrameIsCommand = 5
	videoCodecAVC       = 7
	videoCodecHEVC      = 12
	audioCodecEnhanced  = 9
	audioCodecAAC       = 10
	hevcTag             = "hvc1"
)

var (
	videoCodecNames = map[byte]string{2: "Sorenson H.263", 3: "Screen Video", 4: "VP6", 5: "VP6"}
	audioCodecNames = map[byte]string{
		0: "PCM", 1: "ADPCM", 2: "MP3", 3: "PCM", 4: "Nellymoser", 5: "Nellymoser", 6: "Nellymoser",
		7: "G.711", 8: "G.711", 11: "Speex", 14: "MP3",
	}
)

// tag is the body of an audio or video message.
type tag struct {
	packetType packetType
	trackID    byte
	isKeyframe bool
	// codecTag is set for an enhanced tag, and for H.265.
	codecTag string
	// compositionOffset is in milliseconds.
	compositionOffset int32
	payload           []byte
}

func newLegacyCodecError(names map[byte]string, id byte) error {
	return media.NewCodecError(cmp.Or(names[id], fmt.Sprintf("FLV codec %d", id)))
}

func parseVideoTag(body []byte) (tag, error) {
	if len(body) < 2 || body[0]>>4&7 == videoFrameIsCommand {
		return tag{packetType: packetIgnored}, nil
	}
	parsed := tag{packetType: packetType(body[1]), payload: body[2:]}
	hasOffset := true
	if body[0]&videoIsEnhanced != 0 {
		var err error
		if parsed, err = parseEnhancedTag(body, packetVideoMultitrack, "avc1", hevcTag); err != nil {
			return tag{}, err
		}
		hasOffset = parsed.packetType == packetFrame
		if parsed.packetType == packetFrameWithoutOffset {
			parsed.packetType = packetFrame
		}
	} else if id := body[0] & 0x0f; id == videoCodecHEVC {
		parsed.codecTag = hevcTag
	} else if id != videoCodecAVC {
		return tag{}, newLegacyCodecError(videoCodecNames, id)
	}
	parsed.isKeyframe = body[0]>>4&7 == videoFrameIsKey
	if hasOffset {
		offset := parsed.payload
		if len(offset) < 3 {
			return tag{packetType: packetIgnored}, nil
		}
		parsed.compositionOffset = int32(int8(offset[0]))<<16 | int32(offset[1])<<8 | int32(offset[2])
		parsed.payload = offset[3:]
	}
	return parsed, nil
}

func parseAudioTag(body []byte) (tag, error) {
	switch {
	case len(body) < 2:
		return tag{packetType: packetIgnored}, nil
	case body[0]>>4 == audioCodecEnhanced:
		return parseEnhancedTag(body, packetAudioMultitrack, "mp4a")
	case body[0]>>4 == audioCodecAAC:
		return tag{packetType: packetType(body[1]), payload: body[2:]}, nil
	default:
		return tag{}, newLegacyCodecError(audioCodecNames, body[0]>>4)
	}
}

// parseEnhancedTag reads the header that Enhanced RTMP audio and video share. body has at least two bytes.
func parseEnhancedTag(body []byte, multitrackType packetType, expectedCodecs ...string) (tag, error) {
	parsed := tag{packetType: packetType(body[0] & 0x0f)}
	codecStart, payloadStart := 1, 5
	if parsed.packetType == multitrackType {
		if layout := body[1] >> 4; layout != 0 {
			return tag{}, fmt.Errorf("RTMP multitrack message has layout %d, expected one track per message", layout)
		}
		parsed.packetType, codecStart, payloadStart = packetType(body[1]&0x0f), 2, 7
	}
	if len(body) < payloadStart {
		return tag{packetType: packetIgnored}, nil
	}
	if parsed.codecTag = string(body[codecStart : codecStart+4]); !slices.Contains(expectedCodecs, parsed.codecTag) {
		return tag{}, media.NewCodecError(parsed.codecTag)
	}
	if payloadStart > codecStart+4 {
		parsed.trackID = body[codecStart+4]
	}
	parsed.payload = body[payloadStart:]
	return parsed, nil
}
