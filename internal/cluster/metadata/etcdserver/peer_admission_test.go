package etcdserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"go.etcd.io/etcd/client/pkg/v3/types"
)

func TestSelectPeers(t *testing.T) {
	for name, test := range map[string]struct {
		relations []peerRelation
		leader    types.ID
		expected  []types.ID
	}{
		"equal data":                                        {[]peerRelation{peerContained, peerContained}, 0, []types.ID{1, 2}},
		"a quorum without an unreachable peer":              {[]peerRelation{peerContained, peerUnreachable}, 0, []types.ID{1}},
		"no quorum of three without the peer that is ahead": {[]peerRelation{peerContained, peerAhead}, 0, []types.ID{2}},
		"no quorum of five without the peer that is ahead":  {[]peerRelation{peerContained, peerContained, peerContained, peerAhead}, 0, []types.ID{1, 4}},
		"a leader that may lack the peer's entries":         {[]peerRelation{peerContained, peerAhead}, 1, []types.ID{1}},
		"a leader that is ahead":                            {[]peerRelation{peerContained, peerAhead}, 2, []types.ID{1, 2}},
		"a leader that has not been compared":               {[]peerRelation{peerContained, peerUnreachable}, 2, []types.ID{1}},
		"diverged data":                                     {[]peerRelation{peerContained, peerDiverged}, 0, []types.ID{1}},
	} {
		var peers []peerComparison
		for index, relation := range test.relations {
			peers = append(peers, peerComparison{id: types.ID(index + 1), relation: relation})
		}
		assert.ElementsMatch(t, test.expected, selectPeers(peers, test.leader), name)
	}
}

func TestPeerThatIsAheadStaysAdmittedAfterTheElection(t *testing.T) {
	peers := []peerComparison{{id: 1, relation: peerAhead, isAdmitted: true}, {id: 2, relation: peerDiverged, isAdmitted: true}}
	assert.Equal(t, []types.ID{1}, selectPeers(peers, 3))
}

func TestNoQuorumFormsWhileTheEpochsOfAPeerThatIsAheadAreCompared(t *testing.T) {
	peers := []peerComparison{{id: 1, relation: peerContained}, {id: 2, relation: peerAhead, isProvisional: true}}
	assert.Empty(t, selectPeers(peers, 0))
}

func TestQuorumWaitsBrieflyForTheEpochsOfAStartingPeer(t *testing.T) {
	assert.Equal(t, 300*time.Millisecond, calculateEpochTimeout(peerComparison{hashDuration: 5 * time.Millisecond}, 0))
	assert.Equal(t, time.Second, calculateEpochTimeout(peerComparison{hashDuration: time.Second}, 0))
}
