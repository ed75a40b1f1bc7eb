package admission

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// useRandomAddress gives a player another address than the default, which the others share.
func (s *simulation) useRandomAddress(player *simulatedPlayer) {
	player.address = netip.AddrFrom4([4]byte{10, byte(s.random.Uint32()), byte(s.random.Uint32()), byte(s.random.Uint32())})
}

func TestViewersOfOneAddressGetEachAllowanceAndAreNeverEvicted(t *testing.T) {
	forEachSeed(t, Config{WorkerCount: 2, FixedLimit: 200}, func(t *testing.T, s *simulation) {
		require.Zero(t, s.join(20, time.Second, PriorityNew, s.useRandomAddress))
		for priority, limit := range [priorityCount]int{200, 210, 220} {
			s.join(200, time.Second, Priority(priority))
			assert.Equal(t, limit, s.ViewerCount(), "viewers at priority %d", priority)
			assert.Equal(t, 50, s.join(50, time.Second, Priority(priority), s.useRandomAddress), "refusals at priority %d", priority)
		}
		s.run(2 * stepDownTimeout)
		for index, player := range s.players {
			require.True(t, player.viewer.Admit(PriorityNew, true), "player %d", index)
		}
	})
}

func TestViewersOfOneAddressAreRefusedOnlyWithEveryoneOnTheLowestRung(t *testing.T) {
	forEachSeed(t, Config{WorkerCount: 2, LinkBitrate: 1e9}, func(t *testing.T, s *simulation) {
		require.Zero(t, s.join(20, time.Second, PriorityNew, s.useRandomAddress))
		require.Positive(t, s.join(12_000, 6*time.Second, PriorityFailover))
		s.run(2 * time.Second)
		for index, player := range s.players {
			require.Zero(t, player.rung, "player %d", index)
		}
	})
}

func TestSourceIsAnIPv4AddressOrAnIPv6Network(t *testing.T) {
	table := NewController(Config{}).sources
	for address, other := range map[string]string{"192.0.2.1": "::ffff:192.0.2.1", "2001:db8:1:2::3": "2001:db8:1:ffff::4"} {
		require.Same(t, table.findSource(netip.MustParseAddr(address)), table.findSource(netip.MustParseAddr(other)))
	}
}
