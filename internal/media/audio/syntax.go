package audio

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	bitstream "github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/ac3"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/eac3"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg1audio"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/substructs"

	"vaselka/internal/media"
	"vaselka/internal/media/aac"
)

// headerSize covers the fields that give the size of a frame, in each Syntax whose header has a fixed size.
const headerSize = 8

// parsedFrame is the frame at the start of a buffer.
type parsedFrame struct {
	properties
	// size is 0 if no frame starts there, and exceeds the buffer's if the frame is incomplete.
	size     int
	payloads [][]byte
}

func (p *Parser) parseFrame(syntax Syntax, data []byte) parsedFrame {
	switch {
	case syntax == DelimitedOpus:
		return parseDelimitedOpus(data)
	case len(data) < headerSize:
		return parsedFrame{size: headerSize}
	case syntax == ADTS:
		return p.parseADTS(data)
	case syntax == LOAS:
		return p.parseLOAS(data)
	case syntax == MPEG:
		return parseMPEG(data)
	case syntax == AES3:
		return parseAES3(data)
	default:
		return parseDolby(data)
	}
}

// newParsedFrame returns a frame of size bytes whose payload starts at payloadOffset.
func newParsedFrame(data []byte, payloadOffset, size int, described properties) parsedFrame {
	if size <= payloadOffset {
		return parsedFrame{}
	} else if size > len(data) {
		return parsedFrame{size: size}
	}
	return parsedFrame{described, size, [][]byte{data[payloadOffset:size]}}
}

// parseADTS does not use mpeg4audio.ADTSPackets, which refuses a header with a CRC.
func (p *Parser) parseADTS(data []byte) parsedFrame {
	header := binary.BigEndian.Uint64(data)
	readField := func(offset, bitCount int) int { return int(header << offset >> (64 - bitCount)) }
	if readField(0, 12) != 0xfff || readField(13, 2) != 0 {
		return parsedFrame{}
	}
	objectType, sampleRateIndex, channelConfig := readField(16, 2)+1, readField(18, 4), readField(23, 3)
	encoded := binary.BigEndian.AppendUint16(nil, uint16(objectType<<11|sampleRateIndex<<7|channelConfig<<3))
	sampleRate := 1 // The classifier refuses an invalid configuration by name.
	if format, err := aac.ParseFormat(encoded); err == nil {
		sampleRate = format.SampleRate
	}
	crcSize := 2 * (1 - readField(15, 1))
	parsed := newParsedFrame(data, 7+crcSize, readField(30, 13),
		properties{config: encoded, sampleRate: sampleRate, sampleCount: mpeg4audio.SamplesPerAccessUnit})
	if channelConfig != 0 || parsed.payloads == nil {
		return parsed
	}
	if element := extractProgramConfig(parsed.payloads[0]); element != nil {
		p.programConfig = element
	} else if p.programConfig == nil {
		return parsedFrame{size: parsed.size} // No decoder can know its channels.
	}
	parsed.config = append(parsed.config, p.programConfig...)
	return parsed
}

func (p *Parser) parseLOAS(data []byte) parsedFrame {
	const syncWord, prefixSize = 0x2b7, 3
	if binary.BigEndian.Uint16(data)>>5 != syncWord {
		return parsedFrame{}
	}
	parsed := parsedFrame{size: prefixSize + int(binary.BigEndian.Uint16(data[1:])&0x1fff)}
	element := mpeg4audio.AudioMuxElement{MuxConfigPresent: true, StreamMuxConfig: p.muxConfig}
	if parsed.size > len(data) || element.Unmarshal(data[prefixSize:parsed.size]) != nil {
		return parsed
	}
	p.muxConfig = element.StreamMuxConfig
	config := p.muxConfig.Programs[0].Layers[0].AudioSpecificConfig
	parsed.config, _ = config.Marshal() // It has just been decoded.
	parsed.sampleRate, parsed.sampleCount = config.SampleRate, mpeg4audio.SamplesPerAccessUnit
	for _, programs := range element.Payloads {
		parsed.payloads = append(parsed.payloads, programs[0][0])
	}
	return parsed
}

func parseMPEG(data []byte) parsedFrame {
	// MPEG-2.5 clears this bit of the sync word, and halves the sample rates of MPEG-2.
	const fullRateFlag = 0x10
	var header mpeg1audio.FrameHeader
	if data[0] != 0xff || header.Unmarshal([]byte{data[0], data[1] | fullRateFlag, data[2], data[3], data[4]}) != nil {
		return parsedFrame{}
	}
	described := properties{codec: media.AudioMP3, sampleRate: header.SampleRate, channelCount: 2, sampleCount: header.SampleCount()}
	if data[1]&fullRateFlag == 0 {
		described.sampleRate /= 2
	}
	if header.Layer == 2 {
		described.codec = media.AudioMP2
	}
	if header.ChannelMode == mpeg1audio.ChannelModeMono {
		described.channelCount = 1
	}
	// header.FrameLen assumes 1,152 samples, which is wrong for layer III of MPEG-2.
	size := described.sampleCount / 8 * header.Bitrate / described.sampleRate
	if header.Padding {
		size++
	}
	return newParsedFrame(data, 0, size, described)
}

func parseDolby(data []byte) parsedFrame {
	const informationOffset, dependentStreamType = 5, 1
	if !bytes.HasPrefix(data, []byte{0x0b, 0x77}) {
		return parsedFrame{}
	}
	var enhanced eac3.SyncInfo
	if enhanced.Unmarshal(data) == nil {
		if enhanced.Strmtyp == dependentStreamType || enhanced.Substreamid != 0 {
			return parsedFrame{size: enhanced.FrameSize()}
		}
		return newParsedFrame(data, 0, enhanced.FrameSize(),
			properties{codec: media.AudioEAC3, sampleRate: enhanced.SampleRate(), channelCount: enhanced.ChannelCount(), sampleCount: 256 * enhanced.NumBlocks()})
	}
	var header ac3.SyncInfo
	var information ac3.BSI
	if header.Unmarshal(data) != nil || information.Unmarshal(data[informationOffset:]) != nil {
		return parsedFrame{}
	}
	return newParsedFrame(data, 0, header.FrameSize(),
		properties{codec: media.AudioAC3, sampleRate: header.SampleRate(), channelCount: information.ChannelCount(), sampleCount: ac3.SamplesPerFrame})
}

// parseAES3 returns the first two channels as 16-bit PCM. Each sample has its lowest bit first, and then four flags.
func parseAES3(data []byte) parsedFrame {
	const prefixSize, flagCount = 4, 4
	size, channelCount, sampleBitCount := prefixSize+int(binary.BigEndian.Uint16(data)), 2+2*int(data[2]>>6), 16+4*int(data[3]>>4&3)
	if size > len(data) {
		return parsedFrame{size: size}
	}
	sampleCount := 8 * (size - prefixSize) / (channelCount * (sampleBitCount + flagCount))
	samples := make([]byte, 0, 4*sampleCount)
	for index := range 2 * sampleCount {
		position := 8*prefixSize + (index/2*channelCount+index%2)*(sampleBitCount+flagCount) + sampleBitCount - 16
		samples = binary.LittleEndian.AppendUint16(samples, bits.Reverse16(uint16(bitstream.ReadBitsUnsafe(data, &position, 16))))
	}
	return parsedFrame{properties{codec: media.AudioPCM, sampleRate: 48000, channelCount: 2, sampleCount: sampleCount}, size, [][]byte{samples}}
}

func parseDelimitedOpus(data []byte) parsedFrame {
	const prefixByte = 0x7f
	if data[0] != prefixByte {
		return parsedFrame{}
	}
	var unit substructs.OpusAccessUnit
	size, _ := unit.Unmarshal(data) // The size of an invalid unit is 0.
	return parsedFrame{describeOpus(unit.Packet), size, [][]byte{unit.Packet}}
}

// describeOpus declares two channels, because a stereo decoder also takes mono packets (RFC 6716, section 2.1.2).
func describeOpus(packet []byte) properties {
	return properties{codec: media.AudioOpus, sampleRate: 48000, channelCount: 2, sampleCount: int(opus.PacketDuration2(packet))}
}
