package encoder

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"vaselka/internal/media"
)

// A frame is two length-prefixed NAL units: an SEI message and one slice. The message is unregistered user data:
// a UUID, the frame's identity in hexadecimal, and padding. None of its bytes is zero, so it needs no emulation
// prevention and the padding is one copy.
const (
	seiUUID           = "vaselka.frame.v1"
	seiTypeUserData   = 5
	seiSizeStep       = 255
	rbspStopByte      = 0x80
	lengthPrefixSize  = 4
	identitySize      = 45
	minSEIPayloadSize = len(seiUUID) + 2*identitySize
	// seiOverhead counts the length prefix, NAL header, payload type, last size byte and stop byte.
	seiOverhead = lengthPrefixSize + 4

	paddingOffsetCount = 1 << 19
	maxPaddingSize     = 1 << 19
)

var (
	// getPaddingPool returns pseudo-random non-zero bytes, few enough to stay in the processor's cache.
	getPaddingPool = sync.OnceValue(func() []byte {
		pool := make([]byte, paddingOffsetCount+maxPaddingSize)
		source := rand.NewPCG(1, 2)
		for index := range pool {
			pool[index] = byte(1 + source.Uint64()%255)
		}
		return pool
	})
	seiSizePrefix  = bytes.Repeat([]byte{seiSizeStep}, maxPaddingSize/seiSizeStep)
	scratchBuffers = sync.Pool{New: func() any { return new([]byte) }}
)

// BuildFrame returns one frame, with its data in a new buffer.
func (s *Session) BuildFrame(rungIndex, index int) media.Frame {
	return media.Frame{
		Track:       rungIndex,
		DecodeTime:  int64(index) * int64(s.FrameDuration),
		Duration:    uint32(s.FrameDuration),
		IsKeyframe:  s.IsKeyframe(index),
		CaptureTime: s.CaptureTime(index),
		Data:        s.AppendFrameData(nil, rungIndex, index),
	}
}

// AppendFrameData appends the NAL units of one frame to buffer.
func (s *Session) AppendFrameData(buffer []byte, rungIndex, index int) []byte {
	scratch := scratchBuffers.Get().(*[]byte)
	defer scratchBuffers.Put(scratch)
	slice := s.appendSlice((*scratch)[:0], rungIndex, index)
	*scratch = slice

	frameSize := s.FrameSize(rungIndex, index)
	availableSize := frameSize - lengthPrefixSize - len(slice) - seiOverhead
	payloadSize := max(availableSize-(availableSize+1)/(seiSizeStep+1), minSEIPayloadSize)
	prefixSize := payloadSize / seiSizeStep

	identity := s.encodeIdentity(rungIndex, index)
	// The offset depends on every identity field, so a frame with a corrupt identity fails verification.
	paddingOffset := media.Checksum(identity[:]) % paddingOffsetCount

	buffer = slices.Grow(buffer, seiOverhead+prefixSize+payloadSize+lengthPrefixSize+len(slice))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(seiOverhead-lengthPrefixSize+prefixSize+payloadSize))
	buffer = append(buffer, nalHeaderSEI, seiTypeUserData)
	buffer = append(buffer, seiSizePrefix[:prefixSize]...)
	buffer = append(buffer, byte(payloadSize%seiSizeStep))
	buffer = append(buffer, seiUUID...)
	buffer = hex.AppendEncode(buffer, identity[:])
	buffer = append(buffer, getPaddingPool()[paddingOffset:][:payloadSize-minSEIPayloadSize]...)
	buffer = append(buffer, rbspStopByte)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(slice)))
	return append(buffer, slice...)
}

func (s *Session) appendSlice(buffer []byte, rungIndex, index int) []byte {
	rung, current, keyframe := &rungs[rungIndex], s.drawPicture(index), s.findKeyframe(index)
	if keyframe == index {
		const pictureIDCount = 4
		chroma := backgroundChroma[mixBits(uint64(s.Channel))%uint64(len(backgroundChroma))]
		return appendKeyframeSlice(buffer, rung, &current, index/s.KeyframeInterval%pictureIDCount, chroma)
	}
	previous := s.drawPicture(index - 1)
	return appendDeltaSlice(buffer, rung, &previous, &current, index-keyframe)
}

func (s *Session) encodeIdentity(rungIndex, index int) (identity [identitySize]byte) {
	order := binary.BigEndian
	order.PutUint64(identity[0:], uint64(s.Channel))
	order.PutUint64(identity[8:], s.ID)
	order.PutUint64(identity[16:], uint64(s.StartTime.UnixMicro()))
	order.PutUint16(identity[24:], uint16(s.FrameDuration))
	order.PutUint16(identity[26:], uint16(s.KeyframeInterval))
	order.PutUint16(identity[28:], uint16(s.LadderKbps[rungIndex]))
	order.PutUint16(identity[30:], uint16(s.AnnouncementInterval))
	order.PutUint32(identity[32:], uint32(s.DriftPPM))
	order.PutUint32(identity[36:], uint32(s.OmittedKeyframe))
	order.PutUint32(identity[40:], uint32(index))
	identity[44] = byte(rungIndex)
	return identity
}

// decodeIdentity reads the parameters from which the frame in data claims to have been computed.
func decodeIdentity(data []byte) (session Session, rungIndex, index int, err error) {
	_, encoded, isFound := bytes.Cut(data, []byte(seiUUID))
	if !isFound || len(encoded) < 2*identitySize {
		return Session{}, 0, 0, errors.New("no identity in the SEI message")
	}
	var identity [identitySize]byte
	if _, err := hex.Decode(identity[:], encoded[:2*identitySize]); err != nil {
		return Session{}, 0, 0, fmt.Errorf("decode identity: %w", err)
	}
	order := binary.BigEndian
	session = Session{
		Channel:              ChannelID(order.Uint64(identity[0:])),
		ID:                   order.Uint64(identity[8:]),
		StartTime:            time.UnixMicro(int64(order.Uint64(identity[16:]))),
		FrameDuration:        int(order.Uint16(identity[24:])),
		KeyframeInterval:     int(order.Uint16(identity[26:])),
		AnnouncementInterval: int(order.Uint16(identity[30:])),
		DriftPPM:             int(int32(order.Uint32(identity[32:]))),
		OmittedKeyframe:      int(order.Uint32(identity[36:])),
	}
	if rungIndex = int(identity[44]); rungIndex >= RungCount {
		return Session{}, 0, 0, fmt.Errorf("identity names rung %d of %d", rungIndex, RungCount)
	}
	session.LadderKbps[rungIndex] = int(order.Uint16(identity[28:]))
	return session, rungIndex, int(order.Uint32(identity[40:])), session.validate()
}
