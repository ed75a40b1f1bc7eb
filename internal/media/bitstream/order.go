package bitstream

import (
	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

// OrderKind says what a picture's header tells about the order of presentation.
type OrderKind int

const (
	// OrderUnknown is that of a header that cannot be read, or of H.264's order count type 1.
	OrderUnknown OrderKind = iota
	// OrderSequential pictures are presented in decode order.
	OrderSequential
	// OrderCounted pictures are presented in the order of their counts.
	OrderCounted
)

// Order is a picture's position in the order of presentation.
type Order struct {
	Kind OrderKind
	// Count is the picture order count without wraps. It starts again at a picture with IsReset.
	Count   int64
	IsReset bool
	// IsField reports an H.264 field that is coded as a picture of its own.
	IsField bool
}

// OrderReader reads the picture order counts of one stream. The zero value is ready for use.
type OrderReader struct {
	sets    avc.ParameterSets
	hevcSPS h265.SPS
	hevcPPS h265.PPS
	// referenceCount is that of the picture against which the next count is unwrapped.
	referenceCount int64
}

// ReadOrder takes the NAL units of the stream's next message, or its declared parameter sets. It returns the order of
// the picture of the first slice.
func (r *OrderReader) ReadOrder(codec media.VideoCodec, units [][]byte) Order {
	if codec == media.VideoVP8 {
		return Order{Kind: OrderSequential}
	}
	for _, unit := range units {
		switch kind := ClassifyUnit(codec, unit); {
		case kind >= UnitSlice && codec == media.VideoH265:
			return r.readHEVCOrder(unit)
		case kind >= UnitSlice:
			return r.readAVCOrder(unit)
		case kind == UnitFirstSet || kind == UnitParameterSet:
			r.addParameterSet(codec, unit)
		}
	}
	return Order{}
}

// addParameterSet ignores a malformed set, whose pictures then have OrderUnknown.
func (r *OrderReader) addParameterSet(codec media.VideoCodec, unit []byte) {
	switch {
	case codec != media.VideoH265:
		_ = r.sets.Add(unit)
	case readHEVCUnitType(unit) == h265.NALUType_PPS_NUT:
		_ = r.hevcPPS.Unmarshal(unit)
	case readHEVCUnitType(unit) == h265.NALUType_SPS_NUT && r.hevcSPS.Unmarshal(unit) != nil:
		r.hevcSPS = h265.SPS{}
	}
}

func (r *OrderReader) readAVCOrder(unit []byte) Order {
	const countedType, sequentialType = 0, 2
	slice, err := r.sets.ParseSlice(unit)
	order := Order{IsReset: slice.IsIDR, IsField: slice.IsField()}
	switch {
	case err != nil:
	case slice.SPS.PicOrderCntType == sequentialType:
		order.Kind = OrderSequential
	case slice.SPS.PicOrderCntType == countedType:
		lowBits, bitCount := slice.GetOrderCount()
		order.Kind, order.Count = OrderCounted, r.unwrapCount(int64(lowBits), bitCount, slice.IsReference())
	}
	return order
}

// readHEVCOrder reads a slice header up to slice_pic_order_cnt_lsb (ITU-T H.265 section 7.3.6.1).
func (r *OrderReader) readHEVCOrder(unit []byte) Order {
	const maxHeaderSize, maxCountExponent, temporalIDMask = 32, 12, 7
	sps, unitType := &r.hevcSPS, readHEVCUnitType(unit)
	order := Order{Kind: OrderCounted, IsReset: unitType >= h265.NALUType_BLA_W_LP && unitType < h265.NALUType_CRA_NUT}
	switch {
	case len(sps.MaxNumReorderPics) == 0 || sps.Log2MaxPicOrderCntLsbMinus4 > maxCountExponent || !startsPicture(media.VideoH265, unit):
		return Order{}
	case sps.MaxNumReorderPics[len(sps.MaxNumReorderPics)-1] == 0:
		return Order{Kind: OrderSequential}
	case unitType == h265.NALUType_IDR_W_RADL || unitType == h265.NALUType_IDR_N_LP:
		r.referenceCount = 0
		return order
	}
	data, position := h264.EmulationPreventionRemove(unit[2:min(len(unit), maxHeaderSize)]), 1
	if unitType >= h265.NALUType_BLA_W_LP {
		position++ // no_output_of_prior_pics_flag
	}
	_, setError := bits.ReadGolombUnsigned(data, &position) // slice_pic_parameter_set_id
	position += int(r.hevcPPS.NumExtraSliceHeaderBits)
	_, typeError := bits.ReadGolombUnsigned(data, &position) // slice_type
	if r.hevcPPS.OutputFlagPresentFlag {
		position++
	}
	if sps.SeparateColourPlaneFlag {
		position += 2
	}
	bitCount := int(sps.Log2MaxPicOrderCntLsbMinus4) + 4
	lowBits, err := bits.ReadBits(data, &position, bitCount)
	if setError != nil || typeError != nil || err != nil {
		return Order{}
	}
	// Section 8.3.1 unwraps against the newest picture of the lowest layer that is a reference, and is no leading picture.
	isReference := unitType >= h265.NALUType_BLA_W_LP || unitType%2 == 1 && unitType < h265.NALUType_RADL_N
	order.Count = r.unwrapCount(int64(lowBits), bitCount, isReference && unit[1]&temporalIDMask == 1)
	return order
}

// unwrapCount returns the count with the given low bits that is nearest to that of the reference.
func (r *OrderReader) unwrapCount(lowBits int64, bitCount int, isReference bool) int64 {
	modulus := int64(1) << bitCount
	distance := (lowBits - r.referenceCount) & (modulus - 1)
	if distance > modulus/2 {
		distance -= modulus
	}
	count := r.referenceCount + distance
	if isReference {
		r.referenceCount = count
	}
	return count
}
