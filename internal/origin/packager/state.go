package packager

import (
	"math"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
)

// stateFormatVersion is the first field of media.Header.ResumeState.
const stateFormatVersion = 1

// encodeState returns what a replacement needs besides the header and the unacknowledged entries. It includes the
// format because a gap carries init sections, and the replacement may have to list gaps without an encoder.
func (p *Packager) encodeState() []byte {
	s := p.session
	encoder := &codec.Encoder{Buffer: make([]byte, 0, 512)}
	encoder.Uint(stateFormatVersion)
	encoder.Uint(s.id)
	s.format.Encode(encoder)
	encoder.Bool(s.hasStarted)
	encoder.Int(s.cutTime)
	encoder.Int(s.audioStartTime - s.cutTime)
	encoder.Bool(s.isAudioStopped)
	encoder.Uint(max(s.nextMarkEntry, s.nextEntry))
	encoder.Uint(s.audio.nextEntryNumber(s.nextEntry))
	for index := range s.rungs {
		rung := &s.rungs[index]
		startTime := rung.endTime
		if len(rung.frames) > 0 {
			startTime = rung.frames[0].DecodeTime
		}
		encoder.Uint(rung.nextEntryNumber(s.nextEntry))
		encoder.Bool(rung.isPresent)
		encoder.Int(startTime - s.cutTime)
	}
	encoder.Int(p.segment.startTime - s.cutTime)
	encoder.Bool(p.segment.isIndependent)
	encoder.Int(p.segment.listedExcess)
	encoder.Count(p.gapCount)
	codec.EncodeList(encoder, p.recentCues, (*codec.Encoder).Uint)
	return encoder.Buffer
}

func (p *Packager) decodeState(state []byte) error {
	decoder := codec.NewDecoder(state)
	if version := decoder.Uint(); version != stateFormatVersion {
		decoder.Fail("packager state has format version %d, expected %d", version, stateFormatVersion)
	}
	id, format := decoder.Uint(), media.DecodeFormat(decoder)
	if err := decoder.Err(); err != nil {
		return err
	}
	s, err := newSession(id, format)
	if err != nil {
		return err
	}
	s.hasStarted, s.cutTime = decoder.Bool(), decoder.Int()
	s.audioStartTime, s.isAudioStopped = s.cutTime+decoder.Int(), decoder.Bool()
	s.nextMarkEntry, s.audio.nextEntry = decoder.Uint(), decoder.Uint()
	for index := range s.rungs {
		s.rungs[index] = track{nextEntry: decoder.Uint(), isPresent: decoder.Bool(), endTime: s.cutTime + decoder.Int()}
	}
	p.session = s
	p.segment = segment{startTime: s.cutTime + decoder.Int(), isIndependent: decoder.Bool(), listedExcess: decoder.Int()}
	p.gapCount = decoder.Count(math.MaxInt32)
	p.recentCues = codec.DecodeList(decoder, (*codec.Decoder).Uint)
	return decoder.Err()
}
