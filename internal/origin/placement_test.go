package origin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHandoverAttempts(t *testing.T) {
	listAttemptSeconds := func(configuredRegion, hostRegion, expectedRegion string) (seconds []int) {
		var current placement
		for second := range 140 {
			if region := current.selectHandoverRegion("here", configuredRegion, hostRegion, time.Unix(int64(second), 0)); region != "" {
				require.Equal(t, expectedRegion, region)
				seconds = append(seconds, second)
			}
		}
		return seconds
	}
	require.Empty(t, listAttemptSeconds("", "here", ""))
	require.Empty(t, listAttemptSeconds("", "", ""))
	require.Empty(t, listAttemptSeconds("here", "host", ""))
	require.Equal(t, []int{5, 10, 20, 40, 80}, listAttemptSeconds("", "host", "host"))
	require.Equal(t, []int{0, 5, 15, 35, 75, 135}, listAttemptSeconds("configured", "host", "configured"))
}
