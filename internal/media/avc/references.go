package avc

// ReferenceCounter follows frame_num, which counts reference pictures (section 7.4.3). The zero value is ready for use.
type ReferenceCounter struct {
	// frameNumber is that of the newest reference picture, if hasReference.
	frameNumber  int
	hasReference bool
}

// AddPicture takes the first slice of each picture in decode order. It returns false if a reference picture is missing before it.
func (c *ReferenceCounter) AddPicture(slice *Slice) (isConsecutive bool) {
	step := (slice.frameNumber - c.frameNumber) & (1<<slice.SPS.frameNumberBitCount() - 1)
	isConsecutive = !c.hasReference || slice.IsIDR || slice.SPS.GapsInFrameNumValueAllowedFlag || step <= 1
	if slice.isReference || !isConsecutive {
		c.frameNumber, c.hasReference = slice.frameNumber, slice.isReference
	}
	if slice.resetsFrameNumber {
		c.frameNumber = 0
	}
	return isConsecutive
}
