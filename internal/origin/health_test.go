package origin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeBeforeAWritersFirstFrameIsNoFrameInterval(t *testing.T) {
	startTime := time.Unix(1_800_000_000, 0)
	h := health{lastFrameTime: startTime}
	now := startTime.Add(20 * time.Second)
	require.InDelta(t, 20, h.buildReport(now).LongestFrameIntervalSeconds, 0.001)
	h.recordFrames(1000, now)
	require.Zero(t, h.buildReport(now).LongestFrameIntervalSeconds)
	now = now.Add(3 * time.Second)
	h.recordFrames(1000, now)
	require.InDelta(t, 3, h.buildReport(now).LongestFrameIntervalSeconds, 0.001)
}
