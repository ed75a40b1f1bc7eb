package admission

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// useOwnAddress gives a player an address whose source is not that of the default address.
func (s *simulation) useOwnAddress(player *simulatedPlayer) {
	for s.sources.findSource(player.address) == s.sources.findSource(netip.Addr{}) {
		player.address = netip.AddrFrom4([4]byte{10, byte(s.random.Uint32()), byte(s.random.Uint32()), byte(s.random.Uint32())})
	}
}

// countOwnAddressPlayers counts the players with their own address on minRung or above.
func (s *simulation) countOwnAddressPlayers(minRung int) (count int) {
	for _, player := range s.players {
		if player.address.IsValid() && player.rung >= minRung {
			count++
		}
	}
	return count
}

func TestOneAddressTakesNeitherAdmissionNorBitrateFromOthers(t *testing.T) {
	for resource, config := range map[string]Config{"link": {WorkerCount: 2, LinkBitrate: 1e9}, "processor": {WorkerCount: 1}} {
		for behavior, configure := range map[string]func(*simulatedPlayer){
			"lowest rung":     func(player *simulatedPlayer) { player.maxRung = 0 },
			"ignores ceiling": func(player *simulatedPlayer) { player.ignoresCeiling = true },
		} {
			t.Run(resource+", "+behavior, func(t *testing.T) {
				forEachSeed(t, config, func(t *testing.T, s *simulation) {
					require.Zero(t, s.join(20, time.Second, PriorityNew, s.useOwnAddress))
					require.Positive(t, s.join(12_000, 2*time.Second, PriorityPlaying, configure))
					s.run(6 * time.Second)
					require.Zero(t, s.join(20, 4*time.Second, PriorityNew, s.useOwnAddress))
					s.run(6 * time.Second)
					require.Equal(t, 40, s.countOwnAddressPlayers(4))
					_, deliveredShare := s.run(time.Second)
					require.Greater(t, deliveredShare, 0.97)
				})
			})
		}
	}
}

func TestOneAddressMayFillAnEdgeAndKeepsHalfOfIt(t *testing.T) {
	forEachSeed(t, Config{WorkerCount: 2, FixedLimit: 200}, func(t *testing.T, s *simulation) {
		require.Zero(t, s.join(220, time.Second, PriorityPlaying))
		s.run(3 * time.Second)
		require.Len(t, s.players, 220)
		for range 100 {
			s.join(10, UpdateInterval, PriorityNew, s.useOwnAddress)
			require.LessOrEqual(t, s.ViewerCount(), 222)
		}
		s.run(time.Second)
		require.InDelta(t, 107, s.countOwnAddressPlayers(0), 3)
		require.InDelta(t, 107, len(s.players)-s.countOwnAddressPlayers(0), 3)
	})
}

func TestSourceIsAnIPv4AddressOrAnIPv6Network(t *testing.T) {
	table := NewController(Config{}).sources
	for address, other := range map[string]string{"192.0.2.1": "::ffff:192.0.2.1", "2001:db8:1:2::3": "2001:db8:1:ffff::4"} {
		require.Same(t, table.findSource(netip.MustParseAddr(address)), table.findSource(netip.MustParseAddr(other)))
	}
}
