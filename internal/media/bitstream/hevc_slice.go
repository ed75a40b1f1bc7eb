package bitstream

import (
	mathbits "math/bits"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"vaselka/internal/media"
)

// hevcParameterSets holds an H.265 stream's newest SPS and PPS.
type hevcParameterSets struct {
	sps h265.SPS
	pps h265.PPS
}

func (s *hevcParameterSets) addSet(unit []byte) {
	switch unitType := readHEVCUnitType(unit); {
	case unitType == h265.NALUType_PPS_NUT:
		_ = s.pps.Unmarshal(unit)
	case unitType == h265.NALUType_SPS_NUT && s.sps.Unmarshal(unit) != nil:
		s.sps = h265.SPS{}
	}
}

// hevcSliceHeader holds the start of a slice header, and reads its further fields.
type hevcSliceHeader struct {
	data      []byte
	position  int
	hasFailed bool

	isIDR bool
	ppsID int
	// orderCount is slice_pic_order_cnt_lsb, which has orderBitCount bits.
	orderCount, orderBitCount int
}

func (h *hevcSliceHeader) readBits(bitCount int) int {
	if bitCount == 0 {
		return 0
	}
	value, err := bits.ReadBits(h.data, &h.position, bitCount)
	h.hasFailed = h.hasFailed || err != nil
	return int(value)
}

func (h *hevcSliceHeader) readUnsigned() int {
	value, err := bits.ReadGolombUnsigned(h.data, &h.position)
	h.hasFailed = h.hasFailed || err != nil
	return int(value & 0xffffff)
}

// readSliceHeader reads up to slice_pic_order_cnt_lsb (ITU-T H.265 section 7.3.6.1). It returns nil without a valid SPS, and for
// any slice but a picture's first.
func (s *hevcParameterSets) readSliceHeader(unit []byte) *hevcSliceHeader {
	const maxHeaderSize, maxCountExponent = 128, 12
	if len(s.sps.MaxNumReorderPics) == 0 || s.sps.Log2MaxPicOrderCntLsbMinus4 > maxCountExponent || !startsPicture(media.VideoH265, unit) {
		return nil
	}
	unitType := readHEVCUnitType(unit)
	header := &hevcSliceHeader{
		data: h264.EmulationPreventionRemove(unit[2:min(len(unit), maxHeaderSize)]), position: 1,
		isIDR: unitType == h265.NALUType_IDR_W_RADL || unitType == h265.NALUType_IDR_N_LP, orderBitCount: int(s.sps.Log2MaxPicOrderCntLsbMinus4) + 4,
	}
	if unitType >= h265.NALUType_BLA_W_LP {
		header.readBits(1) // no_output_of_prior_pics_flag
	}
	header.ppsID = header.readUnsigned()
	header.readBits(int(s.pps.NumExtraSliceHeaderBits))
	header.readUnsigned() // slice_type
	if s.pps.OutputFlagPresentFlag {
		header.readBits(1)
	}
	if s.sps.SeparateColourPlaneFlag {
		header.readBits(2)
	}
	if !header.isIDR {
		header.orderCount = header.readBits(header.orderBitCount)
	}
	return header
}

// hevcReference is an entry of a short-term reference picture set. Only later pictures refer to one without isUsed.
type hevcReference struct {
	countDelta int
	isUsed     bool
}

// readReferenceSet reads the fields after slice_pic_order_cnt_lsb, up to the end of st_ref_pic_set (section 7.3.7).
func (h *hevcSliceHeader) readReferenceSet(declaredSets []*h265.SPS_ShortTermRefPicSet) (references []hevcReference) {
	const maxReferenceCount = 16
	if isDeclared := h.readBits(1) == 1; isDeclared {
		return h.listDeclaredReferences(declaredSets, h.readBits(mathbits.Len(uint(max(len(declaredSets)-1, 0)))))
	}
	if isPredicted := len(declaredSets) > 0 && h.readBits(1) == 1; isPredicted {
		predictors := h.listDeclaredReferences(declaredSets, len(declaredSets)-1-h.readUnsigned())
		shift := (1 - 2*h.readBits(1)) * (h.readUnsigned() + 1)
		for _, predictor := range append(predictors, hevcReference{}) {
			if isUsed := h.readBits(1) == 1; isUsed || h.readBits(1) == 1 {
				references = append(references, hevcReference{predictor.countDelta + shift, isUsed})
			}
		}
		return slices.DeleteFunc(references, func(reference hevcReference) bool { return reference.countDelta == 0 })
	}
	for index, count := range []int{h.readUnsigned(), h.readUnsigned()} {
		h.hasFailed = h.hasFailed || count > maxReferenceCount
		countDelta, sign := 0, 2*index-1
		for range min(count, maxReferenceCount) {
			countDelta += sign * (h.readUnsigned() + 1)
			references = append(references, hevcReference{countDelta, h.readBits(1) == 1})
		}
	}
	return references
}

func (h *hevcSliceHeader) listDeclaredReferences(declaredSets []*h265.SPS_ShortTermRefPicSet, setIndex int) (references []hevcReference) {
	if setIndex < 0 || setIndex >= len(declaredSets) {
		h.hasFailed = true
		return nil
	}
	set := declaredSets[setIndex]
	for index, countDelta := range set.DeltaPocS0 {
		references = append(references, hevcReference{int(countDelta), set.UsedByCurrPicS0Flag[index]})
	}
	for index, countDelta := range set.DeltaPocS1 {
		references = append(references, hevcReference{int(countDelta), set.UsedByCurrPicS1Flag[index]})
	}
	return references
}

// HEVCReferenceTracker finds the short-term reference pictures that an H.265 stream omits. The zero value is ready for use.
type HEVCReferenceTracker struct {
	sets hevcParameterSets
	// storedCounts holds the low bits of the order counts of the pictures that a decoder keeps. It is nil while they are unknown.
	storedCounts []int
}

// AddParameterSet takes each VPS, SPS and PPS.
func (t *HEVCReferenceTracker) AddParameterSet(unit []byte) { t.sets.addSet(unit) }

// Reset makes the next picture a decoder's first.
func (t *HEVCReferenceTracker) Reset() { t.storedCounts = nil }

// AddPicture takes the first slice of each picture in decode order. It returns false for the first picture that refers to a
// missing one. A picture with a malformed header, or with other parameter sets than the newest, is not checked.
func (t *HEVCReferenceTracker) AddPicture(slice []byte) (hasReferences bool) {
	header, previousCounts := t.sets.readSliceHeader(slice), t.storedCounts
	if t.Reset(); header == nil || header.ppsID != int(t.sets.pps.ID) || t.sets.pps.SPSID != uint32(t.sets.sps.ID) {
		return true
	}
	var references []hevcReference
	if !header.isIDR {
		references = header.readReferenceSet(t.sets.sps.ShortTermRefPicSets)
	}
	if header.hasFailed {
		return true
	}
	// A decoder generates the references of its first picture, and those of a broken link (section 8.3.3).
	unitType := readHEVCUnitType(slice)
	isFirst := previousCounts == nil || unitType >= h265.NALUType_BLA_W_LP && unitType < h265.NALUType_CRA_NUT
	t.storedCounts = []int{header.orderCount}
	for _, reference := range references {
		if count := (header.orderCount + reference.countDelta) & (1<<header.orderBitCount - 1); isFirst || slices.Contains(previousCounts, count) {
			t.storedCounts = append(t.storedCounts, count)
		} else if reference.isUsed {
			t.Reset()
			return false
		}
	}
	return true
}
