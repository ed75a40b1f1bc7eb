package encoder

import (
	"bytes"
	"errors"
	"fmt"
	"time"
)

// FrameInfo identifies one received frame whose bytes have been verified.
type FrameInfo struct {
	// HasSilence reports that the frame ends a fragment whose audio has a silent frame.
	HasSilence bool
	Channel    ChannelID
	SessionID  uint64
	// Rung is an index into GetLadder().
	Rung  int
	Index int
	// CaptureTime is the true capture time, whatever the host's clock says.
	CaptureTime    time.Time
	IsKeyframe     bool
	IsAnnouncement bool
	// DecodeTime and Duration are the container's values, in media.Timescale ticks.
	DecodeTime int64
	Duration   uint32
}

// VerifyMedia checks an fMP4 part or segment and appends its frames to frames. It fails unless the samples fill
// each mdat box exactly, every sample equals the frame that its identity determines, and the container's sync
// flags agree with the frames.
//
// It does not judge which frames they are: the caller compares Channel, Rung and Index with what it requested.
func VerifyMedia(data []byte, frames []FrameInfo) ([]FrameInfo, error) {
	if len(data) == 0 {
		return frames, errors.New("media is empty")
	}
	err := visitSamples(data, func(sample sample) error {
		frame, err := VerifyFrame(sample.data)
		if err != nil {
			return err
		}
		if sample.isSync != frame.IsKeyframe {
			return fmt.Errorf("frame %d has sync flag %t, expected %t", frame.Index, sample.isSync, frame.IsKeyframe)
		}
		frame.DecodeTime, frame.Duration = sample.decodeTime, sample.duration
		frame.HasSilence = hasSilentFrame(sample.audio)
		frames = append(frames, frame)
		return nil
	})
	return frames, err
}

// VerifyFrame checks every byte of one frame's NAL units. The result has no DecodeTime or Duration.
func VerifyFrame(data []byte) (FrameInfo, error) {
	session, rungIndex, index, err := decodeIdentity(data)
	if err != nil {
		return FrameInfo{}, fmt.Errorf("frame of %d bytes: %w", len(data), err)
	}
	expected := scratchBuffers.Get().(*[]byte)
	defer scratchBuffers.Put(expected)
	*expected = session.AppendFrameData((*expected)[:0], rungIndex, index)
	if !bytes.Equal(data, *expected) && !bytes.Equal(removeTransportUnits(data, rungIndex), *expected) {
		return FrameInfo{}, fmt.Errorf("frame %d of session %016x rung %d (%d bytes) differs from the %d bytes encoded",
			index, session.ID, rungIndex, len(data), len(*expected))
	}
	return FrameInfo{
		Channel:        session.Channel,
		SessionID:      session.ID,
		Rung:           rungIndex,
		Index:          index,
		CaptureTime:    session.CaptureTime(index),
		IsKeyframe:     session.IsKeyframe(index),
		IsAnnouncement: session.IsAnnouncement(index),
	}, nil
}

// removeTransportUnits returns a frame without the NAL units that MPEG-TS requires: the access unit delimiter, and
// exact copies of the rung's parameter sets.
func removeTransportUnits(data []byte, rungIndex int) []byte {
	for _, unit := range [][]byte{{0x09, 0xf0}, buildSPS(&rungs[rungIndex]), buildPPS()} {
		data = bytes.Replace(data, append([]byte{0, 0, 0, byte(len(unit))}, unit...), nil, 1)
	}
	return data
}

// ReadIdentity returns the channel and the true capture time of the first frame in data, without verifying it.
func ReadIdentity(data []byte) (ChannelID, time.Time, error) {
	session, _, index, err := decodeIdentity(data)
	return session.Channel, session.CaptureTime(index), err
}
