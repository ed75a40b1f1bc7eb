package partlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// The arbiter's last grant has expired when the takeover first reads the state.
func TestFenceWaitsForFormerWritersUnlessAGrantFollowsTheProposal(t *testing.T) {
	const proposedAt = 5 * time.Hour
	writer := Member{Name: "origin-7", BootID: 2}
	for name, test := range map[string]struct {
		requester         Member
		requestedAt       time.Duration
		isExpiredAtOutset bool
	}{
		"grant after the proposal":    {writer, proposedAt + time.Millisecond, true},
		"grant before the proposal":   {writer, proposedAt - time.Millisecond, false},
		"grant to an earlier process": {Member{Name: writer.Name, BootID: 1}, proposedAt + time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			environment := new(loopbackEnvironment)
			n := buildRegionalNode(environment)
			n.handleRegionLeaseRequest(&Message{Sender: test.requester, Probe: Probe{SentAt: test.requestedAt}})
			environment.advance(n, 2*regionLeaseDuration)

			c := n.channel("channel")
			c.observeState(State{Membership: Membership{
				Generation: 2, Members: []Member{writer}, ProposedAt: proposedAt, RegionLease: RegionLease{Epoch: 1, Arbiters: []Member{n.self}},
			}}, 1)
			fence := &takeover{channel: c, node: n}
			n.handleFenceRequest(&Message{Sender: n.self, TargetBootID: n.self.BootID, Members: c.state.Members, Index: 1})
			fence.handleFenceReply(environment.lastMessage)
			assert.Equal(t, test.isExpiredAtOutset, fence.isRegionLeaseExpired())
			environment.advance(n, calculateFenceDelay(regionLeaseDuration))
			assert.True(t, fence.isRegionLeaseExpired())
		})
	}
}

// The earlier process may have granted the longest extension just before it ended.
func TestFenceOutlastsTheGrantsOfARestartedArbiter(t *testing.T) {
	environment := new(loopbackEnvironment)
	n := buildRegionalNode(environment)
	earlier := Member{Name: n.self.Name, BootID: n.self.BootID + 1}
	c := n.channel("channel")
	c.observeState(State{Membership: Membership{
		Generation: 2, Members: []Member{{Name: "origin-7", BootID: 2}}, RegionLease: RegionLease{Epoch: 1, Arbiters: []Member{earlier}},
	}}, 1)
	fence := &takeover{channel: c, node: n}
	n.handleFenceRequest(&Message{Sender: n.self, TargetBootID: earlier.BootID, Members: c.state.Members, Index: 1})
	fence.handleFenceReply(environment.lastMessage)
	environment.advance(n, regionLeaseDuration+maxGrantExtension-environment.Uptime())
	assert.False(t, fence.isRegionLeaseExpired())
	environment.advance(n, regionLeaseDuration+TickInterval)
	assert.True(t, fence.isRegionLeaseExpired())
}

func TestDrainOutlastsExtendedGrants(t *testing.T) {
	environment := new(loopbackEnvironment)
	n, request := buildRegionalNode(environment), &Message{Sender: Member{Name: "origin-7", BootID: 2}, GrantExtension: time.Hour}
	n.handleRegionLeaseRequest(request)
	assert.Equal(t, maxGrantExtension, environment.lastMessage.GrantExtension)
	n.StartDrain()
	environment.advance(n, maxGrantExtension)
	n.handleRegionLeaseRequest(request)
	assert.Zero(t, environment.lastMessage.GrantExtension)
	assert.False(t, n.IsDrained())
	environment.advance(n, regionLeaseDuration)
	assert.True(t, n.IsDrained())
}

// loopbackEnvironment keeps the last message that the node has sent.
type loopbackEnvironment struct {
	manualEnvironment
	lastMessage *Message
}

func (e *loopbackEnvironment) Send(_ string, message *Message) { e.lastMessage = message }
