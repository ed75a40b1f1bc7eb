package etcdserver

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"vaselka/internal/transport/wait"
)

// Raft replaces a silent leader after its timeout, a pre-vote and a vote, and two members can split that vote. Members therefore send
// each other what they know of the leader, which replaces the first two. See journal/region-loss.md and journal/etcd-election.md.

const (
	heartbeatPath     = "/vaselka/heartbeats"
	heartbeatInterval = 25 * time.Millisecond
	// A silence must have lasted this long at a majority, so one lossy link starts no election.
	silenceTimeoutInOneRegion, silenceTimeoutBetweenRegions = 150 * time.Millisecond, 300 * time.Millisecond
	// In one region, the timeout is at least twice the longest gap between heartbeats for gapRetention after it, up to maxSilenceTimeout.
	// An overloaded member has such gaps, and each election fails all waiting requests, which adds to the overload.
	gapRetention, maxSilenceTimeout = 10 * time.Second, 450 * time.Millisecond
	// distanceResolution keeps the members of one region in the order of their IDs.
	distanceResolution = 20 * time.Millisecond
	// connectTimeout precedes the first retransmission of a SYN, which would count as distance.
	connectTimeout = 900 * time.Millisecond
)

// peerDialer is Member.dialPeer.
type peerDialer func(ctx context.Context, dial func(ctx context.Context, network, address string) (net.Conn, error), address string) (net.Conn, error)

// heartbeat is a member's view of its leader.
type heartbeat struct {
	Leader types.ID `json:"leader"`
	// RoundTrip is that to Leader, or 0 if it is unknown.
	RoundTrip      time.Duration `json:"round_trip_nanoseconds"`
	IsLeaderSilent bool          `json:"leader_silent"`
}

type receivedHeartbeat struct {
	heartbeat
	receivedAt time.Time
	// senderRoundTrip is the duration of the TCP handshake with the sender.
	senderRoundTrip time.Duration
}

// heartbeats holds the newest heartbeat of each other member.
type heartbeats struct {
	silenceTimeout time.Duration
	// followsGaps is false with regions, whose timeout is close to Raft's own.
	followsGaps bool

	mutex    sync.Mutex
	received map[types.ID]receivedHeartbeat
	// This process has run without a stall from resumedAt to tickedAt. During a stall, heartbeats wait in its sockets.
	resumedAt, tickedAt time.Time
	// longestGap is the longest time between two heartbeats of a stream lately. It ended at longestGapAt.
	longestGap   time.Duration
	longestGapAt time.Time
}

func newHeartbeats(hasRegions bool) *heartbeats {
	h := &heartbeats{silenceTimeout: silenceTimeoutInOneRegion, followsGaps: !hasRegions, received: map[types.ID]receivedHeartbeat{}}
	if hasRegions {
		h.silenceTimeout = silenceTimeoutBetweenRegions
	}
	return h
}

// recordTick must be called every heartbeatInterval.
func (h *heartbeats) recordTick(now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if now.Sub(h.tickedAt) > h.silenceTimeout/2 {
		h.resumedAt = now
	}
	h.tickedAt = now
}

// isSilent reports whether this process has run for silenceTimeout without a heartbeat of a member.
func (h *heartbeats) isSilent(id types.ID, now time.Time) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	timeout := h.silenceTimeout
	if h.followsGaps && now.Sub(h.longestGapAt) < gapRetention {
		timeout = max(timeout, min(2*h.longestGap, maxSilenceTimeout))
	}
	return now.Sub(h.tickedAt) <= h.silenceTimeout/2 && min(now.Sub(h.resumedAt), now.Sub(h.received[id].receivedAt)) > timeout
}

// recordHeartbeat takes the time since the previous heartbeat of the same stream, or 0.
func (h *heartbeats) recordHeartbeat(id types.ID, newest receivedHeartbeat, gap time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.received[id] = newest
	if gap >= min(h.longestGap, maxSilenceTimeout/2) || newest.receivedAt.Sub(h.longestGapAt) >= gapRetention {
		h.longestGap, h.longestGapAt = gap, newest.receivedAt
	}
}

func (h *heartbeats) getNewest(id types.ID) receivedHeartbeat {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.received[id]
}

func (h *heartbeats) describeLeader(leader types.ID, now time.Time) heartbeat {
	newest := h.getNewest(leader)
	// A stream that has not reconnected since an earlier outage says nothing about the present leader.
	return heartbeat{Leader: leader, RoundTrip: newest.senderRoundTrip, IsLeaderSilent: h.isSilent(leader, now) && now.Sub(newest.receivedAt) < handshakeTimeout}
}

// isLeaderSilent reports whether this member and enough others for a majority of voters hear nothing from leader.
func (h *heartbeats) isLeaderSilent(leader types.ID, voters []*membership.Member, now time.Time) bool {
	silentCount := 1
	for _, voter := range voters {
		if newest := h.getNewest(voter.ID); newest.Leader == leader && newest.IsLeaderSilent && now.Sub(newest.receivedAt) < h.silenceTimeout {
			silentCount++
		}
	}
	return h.describeLeader(leader, now).IsLeaderSilent && silentCount > len(voters)/2
}

// rankSuccessors takes the voters in the order of their IDs. It returns those other than leader, the nearest to it first if all
// distances are known. That one has the longest log, notices an exit first, and is nearest to the origins of the leader's zone.
func (h *heartbeats) rankSuccessors(leader, self types.ID, voters []*membership.Member) []*membership.Member {
	successors := slices.DeleteFunc(slices.Clone(voters), func(voter *membership.Member) bool { return voter.ID == leader })
	distances := map[types.ID]time.Duration{}
	for _, successor := range successors {
		view := h.getNewest(successor.ID).heartbeat
		if successor.ID == self {
			view = h.describeLeader(leader, time.Time{})
		}
		if view.Leader != leader || view.RoundTrip == 0 {
			return successors
		}
		distances[successor.ID] = view.RoundTrip / distanceResolution
	}
	slices.SortStableFunc(successors, func(a, b *membership.Member) int { return cmp.Compare(distances[a.ID], distances[b.ID]) })
	return successors
}

// receiveAll keeps a stream from each other member until ctx ends.
func (h *heartbeats) receiveAll(ctx context.Context, server *etcdserver.EtcdServer, dialPeer peerDialer) {
	for isStarted := map[types.ID]bool{server.MemberID(): true}; wait.Sleep(ctx, heartbeatInterval); {
		h.recordTick(time.Now())
		for _, member := range server.Cluster().Members() {
			if id := member.ID; !isStarted[id] {
				isStarted[id] = true
				go func() {
					for member := server.Cluster().Member(id); member != nil && wait.Sleep(ctx, retryDelay); member = server.Cluster().Member(id) {
						_ = h.receiveStream(ctx, member, dialPeer) // etcd logs an unreachable member.
					}
				}()
			}
		}
	}
}

func (h *heartbeats) receiveStream(ctx context.Context, member *membership.Member, dialPeer peerDialer) error {
	var newest receivedHeartbeat
	conn, err := dialPeer(ctx, func(ctx context.Context, network, address string) (net.Conn, error) {
		startedAt, dialer := time.Now(), net.Dialer{Timeout: connectTimeout}
		defer func() { newest.senderRoundTrip = time.Since(startedAt) }()
		return dialer.DialContext(ctx, network, address)
	}, strings.TrimPrefix(member.PeerURLs[0], raftScheme))
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	_ = conn.SetDeadline(time.Now().Add(handshakeTimeout)) // The write reports a closed socket.
	if _, err := fmt.Fprintf(conn, "GET %s HTTP/1.0\r\n\r\n", heartbeatPath); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // Closing the body would read it to its end.
	if err != nil {
		return err
	}
	for decoder := json.NewDecoder(response.Body); ; {
		if err := decoder.Decode(&newest.heartbeat); err != nil {
			return err
		}
		now := time.Now()
		gap := now.Sub(cmp.Or(newest.receivedAt, now))
		newest.receivedAt = now
		_ = conn.SetDeadline(now.Add(handshakeTimeout))
		h.recordHeartbeat(member.ID, newest, gap)
	}
}

// serveHeartbeats ignores the request's context, which the listener's read timeout ends.
func (m *Member) serveHeartbeats(writer http.ResponseWriter, _ *http.Request) {
	if running := m.running.Load(); running != nil {
		running.heartbeats.sendStream(running.untilStop, writer, running.Leader)
	}
}

// sendStream describes the last known leader, because a member forgets it when Raft's own timeout ends.
func (h *heartbeats) sendStream(ctx context.Context, writer http.ResponseWriter, getLeader func() types.ID) {
	encoder, controller := json.NewEncoder(writer), http.NewResponseController(writer)
	for leader := getLeader(); encoder.Encode(h.describeLeader(leader, time.Now())) == nil && controller.Flush() == nil && wait.Sleep(ctx, heartbeatInterval); {
		leader = cmp.Or(getLeader(), leader)
	}
}
