package replayaudit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/check/m3u8"
)

func TestOnlyFinalGapsBelowACaptionAreNotAudited(t *testing.T) {
	segments := []m3u8.Segment{
		{URI: "72p/0.m4s"}, {URI: "72p/gap-1.m4s"}, {URI: "72p/2.m4s"}, {URI: "72p/gap-3.m4s", IsGap: true}, {URI: "72p/gap-4.m4s"}, {URI: "72p/gap-5.m4s"},
	}
	require.Equal(t, segments[:4], trimCaptionBackground(segments, true))
	require.Equal(t, segments[:3], trimCaptionBackground(segments[:3], true))
	require.Equal(t, segments, trimCaptionBackground(segments, false))
}
