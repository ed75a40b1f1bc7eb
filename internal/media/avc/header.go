package avc

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

const (
	maxParameterSetSize = 1024
	// maxCounterBitCount bounds the sizes of frame_num and pic_order_cnt_lsb.
	maxCounterBitCount = 16
)

// SPS is a sequence parameter set. It is immutable.
type SPS struct {
	h264.SPS
	Unit []byte
}

func (s *SPS) frameNumberBitCount() int { return int(s.Log2MaxFrameNumMinus4) + 4 }
func (s *SPS) orderCountBitCount() int  { return int(s.Log2MaxPicOrderCntLsbMinus4) + 4 }

// PPS is a picture parameter set. It is immutable.
type PPS struct {
	Unit []byte

	id, sequenceID int
	syntax         sliceSyntax
}

// ParameterSets holds the newest parameter set of each ID, as a decoder does.
type ParameterSets struct {
	sequences [32]*SPS
	pictures  [256]*PPS
}

// Add stores an SPS or PPS unit.
func (p *ParameterSets) Add(unit []byte) error {
	if len(unit) < 2 || len(unit) > maxParameterSetSize {
		return fmt.Errorf("H.264 parameter set has %d bytes, expected 2 to %d", len(unit), maxParameterSetSize)
	}
	// Encoders pad the same set differently in a sequence header and in a keyframe.
	unit = bytes.Clone(unit[:max(len(bytes.TrimRight(unit, "\x00")), 1)])
	if UnitType(unit) != h264.NALUTypeSPS {
		return p.addPPS(unit)
	}
	sps := &SPS{Unit: unit}
	if err := sps.Unmarshal(unit); err != nil {
		return fmt.Errorf("H.264 SPS %.32x: %w", unit, err)
	}
	if int(sps.ID) >= len(p.sequences) || max(sps.frameNumberBitCount(), sps.orderCountBitCount()) > maxCounterBitCount {
		return fmt.Errorf("H.264 SPS %.32x has a field out of range", unit)
	}
	p.sequences[sps.ID] = sps
	return nil
}

func (p *ParameterSets) addPPS(unit []byte) error {
	reader := newBitReader(unit)
	pps := &PPS{Unit: unit, id: reader.readUnsigned(), sequenceID: reader.readUnsigned()}
	if reader.hasFailed || pps.id >= len(p.pictures) || pps.sequenceID >= len(p.sequences) {
		return fmt.Errorf("H.264 PPS %.32x is malformed", unit)
	}
	pps.syntax, p.pictures[pps.id] = reader.readSliceSyntax(), pps
	return nil
}

// Slice holds the leading fields of a slice header.
type Slice struct {
	SPS *SPS
	PPS *PPS
	// StartsPicture reports that the slice has the picture's first macroblock.
	StartsPicture bool
	IsIDR         bool

	isReference, isField bool
	frameNumber          int
	// orderCount is pic_order_cnt_lsb.
	orderCount int
	// resetsFrameNumber reports memory_management_control_operation 5.
	resetsFrameNumber bool
}

// GetOrderCount returns pic_order_cnt_lsb and its size. It requires pic_order_cnt_type 0.
func (s *Slice) GetOrderCount() (lowBits, bitCount int) {
	return s.orderCount, s.SPS.orderCountBitCount()
}

// IsField reports whether the slice's picture is one field of a frame.
func (s *Slice) IsField() bool { return s.isField }

// IsReference reports whether other pictures may refer to the slice's.
func (s *Slice) IsReference() bool { return s.isReference }

// ParseSlice reads the header of a coded slice.
func (p *ParameterSets) ParseSlice(unit []byte) (Slice, error) {
	reader := newBitReader(unit)
	slice := Slice{StartsPicture: reader.readUnsigned() == 0, IsIDR: UnitType(unit) == h264.NALUTypeIDR, isReference: unit[0]>>5&3 != 0}
	sliceType := reader.readUnsigned() % 5
	id := reader.readUnsigned()
	if id >= len(p.pictures) || p.pictures[id] == nil || p.sequences[p.pictures[id].sequenceID] == nil {
		return Slice{}, fmt.Errorf("H.264 slice refers to PPS %d, but that or its SPS was not sent", id)
	}
	slice.PPS = p.pictures[id]
	slice.SPS = p.sequences[slice.PPS.sequenceID]
	if slice.SPS.SeparateColourPlaneFlag {
		reader.readBits(2) // colour_plane_id
	}
	slice.frameNumber = reader.readBits(slice.SPS.frameNumberBitCount())
	if slice.isField = !slice.SPS.FrameMbsOnlyFlag && reader.readFlag(); slice.isField {
		reader.readFlag() // bottom_field_flag
	}
	if slice.IsIDR {
		reader.readUnsigned() // idr_pic_id
	}
	if slice.SPS.PicOrderCntType == 0 {
		slice.orderCount = reader.readBits(slice.SPS.orderCountBitCount())
	}
	if reader.hasFailed {
		return Slice{}, errors.New("H.264 slice header is truncated")
	}
	if slice.isReference && !slice.IsIDR && !slice.isField {
		slice.resetsFrameNumber = reader.readReset(&slice, sliceType)
	}
	return slice, nil
}
