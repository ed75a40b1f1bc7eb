package avc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReferenceCounterFindsOnlyMissingReferences(t *testing.T) {
	var counter ReferenceCounter
	for index, test := range []struct {
		slice     Slice
		isMissing bool
	}{
		{slice: Slice{frameNumber: 14, isReference: true}},
		{slice: Slice{frameNumber: 15}},
		{slice: Slice{frameNumber: 15, isReference: true}},
		{slice: Slice{frameNumber: 0, isReference: true}},
		{slice: Slice{frameNumber: 2, isReference: true}, isMissing: true},
		{slice: Slice{frameNumber: 3, isReference: true, resetsFrameNumber: true}},
		{slice: Slice{frameNumber: 1, isReference: true}},
		{slice: Slice{frameNumber: 0, isReference: true, IsIDR: true}},
		{slice: Slice{frameNumber: 2}, isMissing: true},
	} {
		test.slice.SPS = &SPS{}
		require.Equal(t, test.isMissing, !counter.AddPicture(&test.slice), "picture %d", index)
	}
}
