package partlog

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// manualEnvironment has a clock that the test sets.
type manualEnvironment struct {
	stoppedEnvironment
	uptime time.Duration
}

func (e *manualEnvironment) Uptime() time.Duration { return e.uptime }

// advance lets time pass without a pause of n.
func (e *manualEnvironment) advance(n *Node, duration time.Duration) {
	e.uptime += duration
	n.tickedAt = n.readClock()
}

// buildRegionalNode returns the first of 18 origins in three regions, after a pong from each of the others.
func buildRegionalNode(environment Environment) *Node {
	origins := buildOrigins(18)
	for index := range origins {
		origins[index].Region = fmt.Sprint("region-", index/6)
	}
	n := NewNode(Config{Self: origins[0], Environment: environment, Random: rand.New(rand.NewPCG(1, 0))})
	n.SetOrigins(origins)
	for _, p := range n.peers {
		n.Receive(&Message{Type: TypePong, Sender: p.member(), Capacity: 100, Probe: Probe{SentAt: n.readClock()}})
	}
	return n
}

func TestStoresAndMonitoredPeersAreInTheWritersRegion(t *testing.T) {
	n := buildRegionalNode(stoppedEnvironment{})
	for index := range 50 {
		members := place(n, fmt.Sprint(index))
		require.Len(t, members, storeCount)
		for _, member := range members[1:] {
			require.Equal(t, "region-0", n.peersByName[member.Name].Region)
		}
	}
	for _, p := range n.peers {
		assert.Equal(t, p.Region == "region-0", p.isMonitored, p.Name)
	}
}

func TestOriginsOfAChannelsRegionAdoptItFirst(t *testing.T) {
	for storeName, expected := range map[string]bool{"origin-1": true, "origin-7": false} {
		environment := new(manualEnvironment)
		n := buildRegionalNode(environment)
		c := n.channel(storeName)
		c.state.Members, c.state.Region = []Member{{Name: "expired"}, n.peersByName[storeName].member()}, n.peersByName[storeName].Region
		c.writerSeenAt = n.readClock()
		environment.advance(n, 2*adoptionDelay)
		assert.Equal(t, expected, c.isAbandoned(), storeName)
		environment.advance(n, distantAdoptionDelay)
		assert.True(t, c.isAbandoned(), storeName)
	}
}
