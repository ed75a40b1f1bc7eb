package rtmp

import (
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"

	"vaselka/internal/media"
	"vaselka/internal/media/audio"
)

const (
	audioCodecEnhanced = 9
	audioCodecAAC      = 10
	aacTag, opusTag    = "mp4a", "Opus"
)

var (
	// legacyAudioTags names the supported codec IDs of FLV as Enhanced RTMP does, or else by their media.AudioCodec.
	legacyAudioTags = map[byte]string{
		0: string(media.AudioPCM), 2: ".mp3", 3: string(media.AudioPCM), 7: string(media.AudioALaw), 8: string(media.AudioMuLaw), 14: ".mp3",
	}
	audioSyntaxes   = map[string]audio.Syntax{".mp3": audio.MPEG, "ac-3": audio.Dolby, "ec-3": audio.Dolby}
	audioCodecNames = map[byte]string{1: "ADPCM", 4: "Nellymoser", 5: "Nellymoser", 6: "Nellymoser", 11: "Speex"}
)

func parseAudioTags(body []byte) ([]tag, error) {
	if len(body) < 2 {
		return nil, nil
	}
	switch id := body[0] >> 4; {
	case id == audioCodecEnhanced:
		return parseEnhancedTags(body, packetAudioMultitrack, aacTag, opusTag, ".mp3", "ac-3", "ec-3")
	case id == audioCodecAAC:
		return []tag{{packetType: packetType(body[1]), codecTag: aacTag, payload: body[2:]}}, nil
	case legacyAudioTags[id] != "":
		return []tag{{packetType: packetFrame, codecTag: legacyAudioTags[id], payload: body[1:]}}, nil
	default:
		return nil, newLegacyCodecError(audioCodecNames, id)
	}
}

// appendAudio takes a tag with a payload, and the first byte of its message.
func (d *demuxer) appendAudio(frames []media.Frame, parsed tag, flags byte, decodeTime int64) ([]media.Frame, error) {
	const stereoFlag, wideSampleFlag = 1, 2
	var header opus.IDHeader
	switch isConfiguration := parsed.packetType == packetConfiguration; {
	case isConfiguration && parsed.codecTag == aacTag:
		d.audioFormat = media.Format{AudioConfig: parsed.payload}
	case isConfiguration && header.Unmarshal(parsed.payload) == nil && header.ChannelCount > 2:
		return nil, audio.ErrSurroundOpus
	case isConfiguration:
	case parsed.codecTag == aacTag:
		frames = append(frames, media.Frame{Track: media.AudioTrack, DecodeTime: decodeTime, IsKeyframe: true, Data: parsed.payload})
	case parsed.codecTag == opusTag:
		frames = append(frames, audio.BuildOpusFrame(parsed.payload, decodeTime, &d.audioFormat))
	case audioSyntaxes[parsed.codecTag] != 0:
		frames = append(frames, d.audioParser.Parse(audioSyntaxes[parsed.codecTag], parsed.payload, decodeTime, &d.audioFormat)...)
	case parsed.codecTag == string(media.AudioPCM) && flags&wideSampleFlag == 0:
		return nil, media.NewCodecError("8-bit PCM")
	default:
		d.audioFormat = media.Format{AudioCodec: media.AudioCodec(parsed.codecTag), AudioSampleRate: 8000, AudioChannelCount: 1 + int(flags&stereoFlag)}
		if d.audioFormat.AudioCodec == media.AudioPCM {
			d.audioFormat.AudioSampleRate = 44100 >> (3 - flags>>2&3)
		}
		frames = append(frames, audio.BuildSampleFrame(parsed.payload, decodeTime, d.audioFormat))
	}
	return frames, nil
}
