package bitstream

import (
	"strings"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/stretchr/testify/require"

	"vaselka/internal/media/avc"
)

// buildTracker returns a tracker whose order counts have 4 bits. Its SPS declares the sets {-1} and {-2, -1 unused}.
func buildTracker() *HEVCReferenceTracker {
	return &HEVCReferenceTracker{sets: hevcParameterSets{sps: h265.SPS{MaxNumReorderPics: []uint32{0}, ShortTermRefPicSets: []*h265.SPS_ShortTermRefPicSet{
		{DeltaPocS0: []int32{-1}, UsedByCurrPicS0Flag: []bool{true}},
		{DeltaPocS0: []int32{-1, -2}, UsedByCurrPicS0Flag: []bool{false, true}},
	}}}}
}

// buildTrailingSlice takes the bits of the header from short_term_ref_pic_set_sps_flag on.
func buildTrailingSlice(orderCount int, setBits string) []byte {
	writer := avc.BitWriter{Buffer: []byte{0x02, 0x01}}
	writer.WriteBits(0b111, 3) // first_slice_segment_in_pic_flag, slice_pic_parameter_set_id and slice_type
	writer.WriteBits(uint64(orderCount), 4)
	for _, digit := range strings.ReplaceAll(setBits, " ", "") {
		writer.WriteBits(uint64(digit-'0'), 1)
	}
	return writer.Finish()
}

func TestHEVCReferenceTrackerFindsOnlyMissingReferences(t *testing.T) {
	const previous, secondPrevious = "1 0", "1 1"
	// These sets are {-1, -2} as the first declared one shifted by -1, and {-1, +1} without prediction.
	const predicted, bidirectional = "0 1 010 1 1 1 1", "0 0 010 010 1 1 1 1"
	tracker := buildTracker()
	for index, test := range []struct {
		orderCount int
		setBits    string
		isMissing  bool
	}{
		{14, previous, false},
		{15, predicted, false},
		{0, predicted, false},
		{2, secondPrevious, false},
		{1, bidirectional, false},
		{3, previous, false},
		{4, predicted, false},
		{6, previous, true},
		{7, previous, false},
		{8, previous, false},
		{9, previous, false},
		{10, predicted, false},
		{12, predicted, true},
		{13, previous, false},
		{14, bidirectional, true},
	} {
		require.Equal(t, test.isMissing, !tracker.AddPicture(buildTrailingSlice(test.orderCount, test.setBits)), "picture %d", index)
	}
}

func FuzzHEVCReferenceTracker(f *testing.F) {
	f.Add(buildTrailingSlice(3, "0 1 010 1 1 1 1"))
	f.Fuzz(func(t *testing.T, slice []byte) {
		if tracker := buildTracker(); len(slice) > 0 {
			require.True(t, tracker.AddPicture(slice), "a first picture lacks a reference")
			tracker.AddPicture(slice)
		}
	})
}
