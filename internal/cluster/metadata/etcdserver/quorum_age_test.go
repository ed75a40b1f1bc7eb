package etcdserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

func TestQuorumTimeIsThatOfAMajorityOfVoters(t *testing.T) {
	now := time.Now()
	h := heartbeats{received: map[types.ID]receivedHeartbeat{
		2: {receivedAt: now.Add(-10 * time.Millisecond), senderRoundTrip: 250 * time.Millisecond},
		3: {receivedAt: now.Add(-20 * time.Millisecond), senderRoundTrip: 80 * time.Millisecond},
	}}
	learner := &membership.Member{ID: 3, RaftAttributes: membership.RaftAttributes{IsLearner: true}}
	for name, test := range map[string]struct {
		members  []*membership.Member
		expected time.Time
	}{
		"the only member":               {testVoters[:1], now},
		"the nearer of two others":      {testVoters, now.Add(-60 * time.Millisecond)},
		"three of four":                 {append(testVoters[:3:3], &membership.Member{ID: 4}), now.Add(-135 * time.Millisecond)},
		"a learner does not count":      {append(testVoters[:2:2], learner), now.Add(-135 * time.Millisecond)},
		"a majority has sent nothing":   {[]*membership.Member{{ID: 1}, {ID: 4}, {ID: 5}}, time.Time{}},
		"the members are not yet known": {nil, time.Time{}},
	} {
		assert.Equal(t, test.expected, h.findQuorumTime(1, test.members, now), name)
	}
}
