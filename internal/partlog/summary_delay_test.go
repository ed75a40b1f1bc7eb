package partlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

func TestSummaryChangesOnlyWhenALateHostsDelayDoublesOrEnds(t *testing.T) {
	var summary Summary
	var written []int64
	for _, milliseconds := range []time.Duration{300, 1900, 2100, 1900, 4000, 4300, 2500, 1700, 1500, 1900} {
		if header := (&media.Header{SourceDelay: milliseconds * time.Millisecond}); summary.isBehind(header) {
			summary = summary.advanceTo(header)
			written = append(written, summary.LateSourceDelay.Milliseconds())
		}
	}
	require.Equal(t, []int64{2100, 4300, 0}, written)
}
