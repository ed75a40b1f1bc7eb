package avc

// The marking of references (section 8.2.5) ends a slice header, so reading it needs all fields before it.

const (
	// maxListLength is that of a field's reference list.
	maxListLength                   = 32
	sliceTypeB, sliceTypeSwitchingP = 1, 3
)

// sliceSyntax holds the fields of a PPS that the rest of a slice header depends on.
type sliceSyntax struct {
	isKnown, hasBottomOrderCount, hasRedundantCount bool
	// hasWeights is indexed by the number of reference lists.
	hasWeights  [3]bool
	listLengths [2]int
}

// readSliceSyntax continues a PPS after its IDs (section 7.3.2.2).
func (r *bitReader) readSliceSyntax() (syntax sliceSyntax) {
	const explicitWeights = 1
	r.readFlag() // entropy_coding_mode_flag
	syntax.hasBottomOrderCount = r.readFlag()
	hasSliceGroups := r.readUnsigned() > 0
	syntax.listLengths = [2]int{r.readUnsigned() + 1, r.readUnsigned() + 1}
	syntax.hasWeights = [3]bool{false, r.readFlag(), r.readBits(2) == explicitWeights}
	r.skipCodes(3) // quantizers
	r.readBits(2)  // deblocking control and constrained prediction
	syntax.hasRedundantCount = r.readFlag()
	syntax.isKnown = !hasSliceGroups && !r.hasFailed
	return syntax
}

func (r *bitReader) skipCodes(count int) {
	for range count {
		r.readUnsigned()
	}
}

// readReset continues the header of a reference frame after pic_order_cnt_lsb (section 7.3.3). It reports whether the frame removes
// all references.
func (r *bitReader) readReset(slice *Slice, sliceType int) bool {
	const makeLongTerm, removeAll = 3, 5
	if !slice.PPS.syntax.isKnown {
		return false
	}
	if r.skipToMarking(slice, sliceType); !r.readFlag() { // adaptive_ref_pic_marking_mode_flag
		return false
	}
	for operation := r.readUnsigned(); operation != 0 && !r.hasFailed; operation = r.readUnsigned() {
		if operation == removeAll {
			return true
		}
		if r.readUnsigned(); operation == makeLongTerm {
			r.readUnsigned()
		}
	}
	return false
}

func (r *bitReader) skipToMarking(slice *Slice, sliceType int) {
	sps, syntax := slice.SPS, slice.PPS.syntax
	hasOrderDelta := sps.PicOrderCntType == 1 && !sps.DeltaPicOrderAlwaysZeroFlag
	for _, isPresent := range []bool{hasOrderDelta, syntax.hasBottomOrderCount && (hasOrderDelta || sps.PicOrderCntType == 0), syntax.hasRedundantCount} {
		if isPresent {
			r.readUnsigned()
		}
	}
	lengths := syntax.listLengths[:1]
	if sliceType == sliceTypeB {
		r.readFlag() // direct_spatial_mv_pred_flag
		lengths = syntax.listLengths[:]
	} else if sliceType != 0 && sliceType != sliceTypeSwitchingP {
		return
	}
	if r.readFlag() { // num_ref_idx_active_override_flag
		for index := range lengths {
			lengths[index] = r.readUnsigned() + 1
		}
	}
	for range lengths {
		const endOfModifications = 3
		for hasModifications := r.readFlag(); hasModifications && r.readUnsigned() != endOfModifications && !r.hasFailed; {
			r.readUnsigned()
		}
	}
	if syntax.hasWeights[len(lengths)] {
		r.skipWeights(lengths, sps.ChromaFormatIdc != 0 && !sps.SeparateColourPlaneFlag)
	}
}

// skipWeights reads a pred_weight_table (section 7.3.3.2).
func (r *bitReader) skipWeights(listLengths []int, hasChroma bool) {
	if r.readUnsigned(); hasChroma {
		r.readUnsigned()
	}
	for _, length := range listLengths {
		for range min(length, maxListLength) {
			if r.readFlag() {
				r.skipCodes(2)
			}
			if hasChroma && r.readFlag() {
				r.skipCodes(4)
			}
		}
	}
}
