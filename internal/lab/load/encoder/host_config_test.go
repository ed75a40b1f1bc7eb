package encoder

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNearbyOriginsAreTriedFirstAndOnce(t *testing.T) {
	addresses := []string{"a:1", "b:1", "c:1", "d:1"}
	for _, nearby := range addresses {
		ranked := HostConfig{Channel: "shop", Addresses: addresses, NearbyAddresses: []string{nearby}}.rankAddresses()
		require.Equal(t, nearby, ranked[0])
		require.ElementsMatch(t, addresses, ranked)
	}
}
