package etcdserver

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

var testVoters = []*membership.Member{{ID: 1}, {ID: 2}, {ID: 3}}

func TestLeaderIsSilentOnlyForAMajority(t *testing.T) {
	now, silent := time.Now(), heartbeat{Leader: 3, IsLeaderSilent: true}
	for name, test := range map[string]struct {
		leaderAge, otherAge time.Duration
		other               heartbeat
		isSilent            bool
	}{
		"both members hear nothing":    {400 * time.Millisecond, 0, silent, true},
		"only this member's link":      {400 * time.Millisecond, 0, heartbeat{Leader: 3}, false},
		"only the other member's link": {100 * time.Millisecond, 0, silent, false},
		"this member is cut off":       {400 * time.Millisecond, 400 * time.Millisecond, silent, false},
		"report of an earlier leader":  {400 * time.Millisecond, 0, heartbeat{Leader: 1, IsLeaderSilent: true}, false},
		"stream has not reconnected":   {time.Minute, 0, silent, false},
	} {
		h := heartbeats{silenceTimeout: silenceTimeoutBetweenRegions, tickedAt: now, received: map[types.ID]receivedHeartbeat{
			2: {heartbeat: test.other, receivedAt: now.Add(-test.otherAge)}, 3: {receivedAt: now.Add(-test.leaderAge)},
		}}
		assert.Equal(t, test.isSilent, h.isLeaderSilent(3, testVoters, now), name)
	}
}

func TestOwnStallIsNoSilence(t *testing.T) {
	h, now := newHeartbeats(false), time.Now()
	runFor := func(duration time.Duration) {
		for end := now.Add(duration); now.Before(end); now = now.Add(heartbeatInterval) {
			h.recordTick(now)
		}
	}
	runFor(time.Second)
	h.received[3] = receivedHeartbeat{receivedAt: now}
	now = now.Add(time.Second)
	require.False(t, h.isSilent(3, now), "before the first tick after the stall")
	runFor(silenceTimeoutInOneRegion)
	require.False(t, h.isSilent(3, now))
	runFor(heartbeatInterval)
	require.True(t, h.isSilent(3, now))
}

func TestSilenceTimeoutFollowsRecentGaps(t *testing.T) {
	h, now := newHeartbeats(false), time.Now()
	measureTimeout := func(gap time.Duration) time.Duration {
		heardAt := now
		h.recordHeartbeat(3, receivedHeartbeat{receivedAt: heardAt}, gap)
		for ; !h.isSilent(3, now); now = now.Add(time.Millisecond) {
			h.recordTick(now)
		}
		return now.Sub(heardAt) - time.Millisecond
	}
	require.Equal(t, silenceTimeoutInOneRegion, measureTimeout(heartbeatInterval))
	require.Equal(t, 260*time.Millisecond, measureTimeout(130*time.Millisecond))
	require.Equal(t, 260*time.Millisecond, measureTimeout(heartbeatInterval))
	require.Equal(t, maxSilenceTimeout, measureTimeout(time.Second))
	now = now.Add(gapRetention)
	require.Equal(t, silenceTimeoutInOneRegion, measureTimeout(heartbeatInterval))
}

func TestNearestMemberCampaignsFirst(t *testing.T) {
	for name, test := range map[string]struct {
		own, other time.Duration
		expected   types.ID
	}{
		"other is nearer":   {250 * time.Millisecond, 170 * time.Millisecond, 2},
		"this is nearer":    {80 * time.Millisecond, 170 * time.Millisecond, 1},
		"one region":        {3 * time.Millisecond, time.Millisecond, 1},
		"unknown distances": {250 * time.Millisecond, 0, 1},
	} {
		h := heartbeats{received: map[types.ID]receivedHeartbeat{2: {heartbeat: heartbeat{Leader: 3, RoundTrip: test.other}}, 3: {senderRoundTrip: test.own}}}
		successors := h.rankSuccessors(3, 1, testVoters)
		require.Len(t, successors, 2)
		assert.Equal(t, test.expected, successors[0].ID, name)
	}
}

func TestHeartbeatsReachAnotherMember(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	sender := heartbeats{received: map[types.ID]receivedHeartbeat{3: {senderRoundTrip: time.Second}}}
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		sender.sendStream(ctx, writer, func() types.ID { return 3 })
	}))
	defer server.Close()
	defer cancel()
	receiver := heartbeats{received: map[types.ID]receivedHeartbeat{}}
	member := &membership.Member{ID: 2, RaftAttributes: membership.RaftAttributes{PeerURLs: []string{server.URL}}}
	dialPeer := func(ctx context.Context, dial func(context.Context, string, string) (net.Conn, error), address string) (net.Conn, error) {
		socket, err := dial(ctx, "tcp", address)
		return tls.Client(socket, &tls.Config{InsecureSkipVerify: true}), err
	}
	go func() {
		for ctx.Err() == nil {
			_ = receiver.receiveStream(ctx, member, dialPeer)
		}
	}()
	require.Eventually(t, func() bool { return receiver.getNewest(2).heartbeat == heartbeat{Leader: 3, RoundTrip: time.Second} }, time.Minute, time.Millisecond)
	require.Positive(t, receiver.getNewest(2).senderRoundTrip)
}
