package clientshare

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLimiterCancelsTheClientWithTheHighestUsage(t *testing.T) {
	limiter, heavy, light := NewLimiter(2), Client{Source: [16]byte{1}}, Client{Source: [16]byte{2}}
	first, releaseFirst := limiter.Admit(heavy)
	second, releaseSecond := limiter.Admit(heavy)
	third, _ := limiter.Admit(heavy)
	require.Error(t, third.Err())
	require.NoError(t, second.Err())
	other, releaseOther := limiter.Admit(light)
	require.NoError(t, other.Err())
	require.NoError(t, first.Err())
	require.Error(t, second.Err())
	releaseSecond()
	require.Equal(t, 2, limiter.running.Len())
	releaseFirst()
	releaseOther()
	require.Zero(t, limiter.running.Len())
}
