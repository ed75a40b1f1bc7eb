package bitstream

import (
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
	// AllowsLeadingPictures reports an H.265 IDR picture that pictures with lower counts may follow.
	AllowsLeadingPictures bool
	// IsField reports an H.264 field that is coded as a picture of its own.
	IsField bool
}

// OrderReader reads the picture order counts of one stream. The zero value is ready for use.
type OrderReader struct {
	sets     avc.ParameterSets
	hevcSets hevcParameterSets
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
	if codec == media.VideoH265 {
		r.hevcSets.addSet(unit)
	} else {
		_ = r.sets.Add(unit)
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

func (r *OrderReader) readHEVCOrder(unit []byte) Order {
	const temporalIDMask = 7
	sps, unitType := &r.hevcSets.sps, readHEVCUnitType(unit)
	order := Order{Kind: OrderCounted, IsReset: unitType >= h265.NALUType_BLA_W_LP && unitType < h265.NALUType_CRA_NUT}
	header := r.hevcSets.readSliceHeader(unit)
	switch {
	case header == nil:
		return Order{}
	case sps.MaxNumReorderPics[len(sps.MaxNumReorderPics)-1] == 0:
		return Order{Kind: OrderSequential}
	case header.isIDR:
		r.referenceCount, order.AllowsLeadingPictures = 0, unitType == h265.NALUType_IDR_W_RADL
		return order
	case header.hasFailed:
		return Order{}
	}
	// Section 8.3.1 unwraps against the newest picture of the lowest layer that is a reference, and is no leading picture.
	isReference := unitType >= h265.NALUType_BLA_W_LP || unitType%2 == 1 && unitType < h265.NALUType_RADL_N
	order.Count = r.unwrapCount(int64(header.orderCount), header.orderBitCount, isReference && unit[1]&temporalIDMask == 1)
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
