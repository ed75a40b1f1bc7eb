package fanout

import (
	"math/bits"
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/partlog"
)

const (
	// Probes start at the minimum interval, and slow down as an outage lasts. An edge probes less often than a relay,
	// because a relay holds a barrier until it has found the writer. A channel in routeRelocating probes at the maximum.
	minOriginProbeInterval = 25 * time.Millisecond
	minRelayProbeInterval  = 100 * time.Millisecond
	maxProbeInterval       = time.Second
	// Probes rotate among the first minCandidateCount usable nodes of a channel's order, and one more each time
	// that the outage doubles, from candidateGrowthInterval on. Each new candidate costs two TLS handshakes, and a relay then probes origins
	// in turn, so rotating through all nodes makes an overload spread.
	minCandidateCount       = 2
	candidateGrowthInterval = 4 * time.Second
	// As an outage lasts, a channel's probes slow down by rankedProbeInterval for each channel that also searches and has more viewers.
	// The rate of a node's probes then grows with the logarithm of their number, until maxRankedProbeInterval applies.
	rankedProbeInterval, maxRankedProbeInterval = 25 * time.Millisecond, 2 * time.Second
	// originFallbackDelay is how long an edge probes only relays before it also probes origins.
	originFallbackDelay = 1500 * time.Millisecond
	// While relays answer, they probe the same origins, which are probably slow. Each of an edge's searches then waits longer than the one before it,
	// until one shows that the fault is the relays'.
	rankedFallbackDelay, maxRankedFallbackDelay = 2 * time.Second, 16 * time.Second
	// avoidanceDuration is how long a channel avoids a parent that refused it, or an origin that failed it.
	avoidanceDuration = 10 * time.Second
)

// search decides which nodes a channel probes, and when. It outlives the channel's routes.
type search struct {
	nextProbeAt, nextRelocationAt, nextDetourAt time.Duration
	// minProbeInterval is the time in which the last origin that lacked CPU time can answer. A faster probe would only delay it.
	minProbeInterval time.Duration
	// relayAnsweredAt is the arrival of the last result from any relay.
	relayAnsweredAt time.Duration
	// rank is the channel's index among those without a working parent, by descending audience.
	rank int
	// A cursor counts the probes of one role.
	relayCursor, originCursor int
	// skippedRelayCount is how far refusals have moved the start of the channel's order of relays. It outlasts an
	// outage, so that the edges of different failed relays do not all ask the same one. refusalCount does not.
	skippedRelayCount, refusalCount int
	// lastProbed is the node whose failure makes the next probe due at once.
	lastProbed *parent
	// pendingProbes are the unanswered ones at origins.
	pendingProbes []pendingProbe
	writerHint    string
	// lastWriter is the origin that was last adopted as the parent, or named in a referral.
	lastWriter string
	avoidUntil map[string]time.Duration
}

type pendingProbe struct {
	target *parent
	sentAt time.Duration
}

// startProbe reports false while an origin has not answered the last probe. It answers each one, in order, so a second would
// only lengthen its queue. The rate of probes thereby falls with the origin's speed.
func (s *search) startProbe(now time.Duration, target *parent) bool {
	s.pendingProbes = slices.DeleteFunc(s.pendingProbes, func(pending pendingProbe) bool { return !pending.target.isQueued(now, pending.sentAt) })
	if slices.ContainsFunc(s.pendingProbes, func(pending pendingProbe) bool { return pending.target == target }) {
		return false
	}
	if !target.isRelay() {
		s.pendingProbes = append(s.pendingProbes, pendingProbe{target, now})
	}
	return true
}

func (s *search) finishProbe(target *parent) {
	s.pendingProbes = slices.DeleteFunc(s.pendingProbes, func(pending pendingProbe) bool { return pending.target == target })
}

// endOutage makes the next outage start with a probe. Once the parent is settled, that is of the first candidate.
func (s *search) endOutage(isParentSettled bool) {
	s.nextProbeAt, s.minProbeInterval = 0, 0
	if isParentSettled {
		s.relayCursor, s.originCursor, s.refusalCount = 0, 0, 0
	}
}

func (s *search) avoid(now time.Duration, avoided *parent) {
	if s.avoidUntil == nil {
		s.avoidUntil = map[string]time.Duration{}
	}
	s.avoidUntil[avoided.node.Name] = now + avoidanceDuration
}

// skipRelays also adds a growing random jump, because a relay does not know how many later ones are full.
func (t *tree) skipRelays(s *search, skipCount int) {
	jump := t.random.IntN(1 << min(s.refusalCount, 8))
	s.skippedRelayCount = min(s.skippedRelayCount+skipCount+jump, len(t.directory.ListNodes(topology.RoleRelay)))
	s.relayCursor = 0
	s.refusalCount++
}

func (t *tree) probeAt(at time.Duration, state *channel) {
	state.search.nextProbeAt = at
	t.setTimer(state, at)
}

// rankSearches runs with each periodic barrier.
func (t *tree) rankSearches(now time.Duration) {
	var searching []*channel
	for _, state := range t.channelList {
		if state.search.rank = 0; now >= state.route.outageStart() {
			searching = append(searching, state)
		}
	}
	slices.SortStableFunc(searching, compareAudiences)
	for rank, state := range searching {
		state.search.rank = rank
	}
}

// observeFallback ends the ranked delay of an edge's other searches if an origin has passed a barrier that the relays have not.
func (t *tree) observeFallback(now time.Duration, state *channel, sender *parent, start time.Duration, confirmation partlog.Confirmation) {
	isTimely := confirmation.Status == partlog.BarrierConfirmed && now-start < staleAfter+sender.roundTrip && confirmation.QueueDelay < partlog.SaturatedDelay
	if t.self.Role != topology.RoleEdge || sender.isRelay() || sender == state.route.parent || !isTimely || start-state.route.outageStart() < originFallbackDelay {
		return
	}
	for _, other := range t.channelList {
		if outageStart := other.route.outageStart(); other != state && outageStart >= t.fallbackPassedAt && now > outageStart {
			t.probeAt(min(other.search.nextProbeAt, max(now, outageStart+originFallbackDelay)), other)
		}
	}
	t.fallbackPassedAt = now
}

// selectOutageProbes returns the nodes to probe now for a channel that has no working parent.
func (t *tree) selectOutageProbes(now time.Duration, state *channel) (targets []topology.Node) {
	search, outageDuration := &state.search, now-state.route.outageStart()
	if now < search.nextProbeAt {
		t.setTimer(state, search.nextProbeAt)
		return nil
	}
	interval := min(max(minOriginProbeInterval, outageDuration/10), barrierInterval)
	if t.self.Role == topology.RoleEdge {
		if targets = t.selectCandidate(now, state, topology.RoleRelay, &search.relayCursor); len(targets) > 0 {
			interval = min(max(minRelayProbeInterval, outageDuration/2), maxProbeInterval)
		}
	}
	interval = max(interval, search.minProbeInterval, min(time.Duration(search.rank)*rankedProbeInterval, outageDuration/4, maxRankedProbeInterval))
	interval -= time.Duration(t.random.Int64N(int64(interval / 4)))
	fallbackDelay := originFallbackDelay
	if search.relayAnsweredAt > max(state.route.outageStart(), now-2*maxRankedProbeInterval) && t.fallbackPassedAt <= state.route.outageStart() {
		fallbackDelay += min(time.Duration(search.rank)*rankedFallbackDelay, maxRankedFallbackDelay)
	}
	if len(targets) == 0 || outageDuration >= fallbackDelay {
		targets = append(targets, t.selectCandidate(now, state, topology.RoleOrigin, &search.originCursor)...)
		targets = append(targets, t.selectNamedNode(now, search.writerHint)...)
	} else {
		interval = min(interval, fallbackDelay-outageDuration)
	}
	t.probeAt(now+interval, state)
	return append(t.selectDetours(now, state), targets...)
}

// selectRelocationProbes returns a parent that would be better than the channel's own, which works, or none.
func (t *tree) selectRelocationProbes(now time.Duration, state *channel) (targets []topology.Node) {
	switch {
	case state.route.state(now) != routeRelocating || now < state.search.nextRelocationAt:
	case state.route.isDetour:
		targets = append(t.selectCandidate(now, state, topology.RoleOrigin, &state.search.originCursor), t.selectNamedNode(now, state.search.writerHint)...)
	case state.route.needsAnotherRelay():
		targets = t.selectCandidate(now, state, topology.RoleRelay, &state.search.relayCursor)
	case state.route.isCrossing || state.route.isInOtherRegion:
		state.search.nextRelocationAt = now + maxProbeInterval
		targets = t.selectFirstRelay(now, state)
	default:
		targets = t.selectOfferedWriter(now, state, state.route.offeredWriter)
	}
	if len(targets) > 0 {
		state.search.nextRelocationAt = now + maxProbeInterval
	}
	return targets
}

// selectFirstRelay returns the relay at which the edges of this region should meet, unless it is the parent.
func (t *tree) selectFirstRelay(now time.Duration, state *channel) []topology.Node {
	candidates := t.selectOwnRegion(t.listCandidates(now, state, topology.RoleRelay, 1))
	// Refusals spread a large channel over several relays on purpose.
	isSpread := state.search.skippedRelayCount > 0 && !state.route.isInOtherRegion
	if len(candidates) == 0 || candidates[0].Name == state.route.parent.node.Name || t.isInOtherRegion(candidates[0]) || isSpread {
		return nil
	}
	state.route.firstRelay = candidates[0].Name
	return candidates[:1]
}

func (t *tree) selectOfferedWriter(now time.Duration, state *channel, name string) []topology.Node {
	if now < state.search.avoidUntil[name] {
		return nil
	}
	return t.selectNamedNode(now, name)
}

// selectNamedNode returns the node with the given name, or none if it is unknown or its connection just failed.
func (t *tree) selectNamedNode(now time.Duration, name string) []topology.Node {
	node, isFound := t.findNode(name)
	if !isFound && name != "" {
		node, isFound = searchNodes(t.listRosterOrigins(), name)
	}
	if isFound && t.isReachable(now, name) {
		return []topology.Node{node}
	}
	return nil
}

// skipLastWriter gives the writer's region another first candidate. Only that region's other origins tell the writer that it is unreachable,
// and their referrals lead back to it.
func (t *tree) skipLastWriter(state *channel, candidates []topology.Node) []topology.Node {
	if t.self.Region == "" || len(candidates) == 1 {
		return candidates
	}
	candidates = slices.DeleteFunc(candidates, func(node topology.Node) bool { return node.Name == state.search.lastWriter })
	return topology.InterleaveZones(candidates, func(node topology.Node) string { return node.Region })
}

// selectCandidate returns the next of the first few candidates other than the parent, or none.
func (t *tree) selectCandidate(now time.Duration, state *channel, role topology.Role, cursor *int) []topology.Node {
	candidateCount, skippedCount := minCandidateCount+bits.Len(uint(max(now-state.route.outageStart(), 0)/candidateGrowthInterval)), 0
	if role == topology.RoleRelay {
		skippedCount = state.search.skippedRelayCount
	}
	const excludedCount = 2 // The parent and the last writer.
	candidates := slices.DeleteFunc(t.listCandidates(now, state, role, skippedCount+candidateCount+excludedCount), func(node topology.Node) bool {
		return state.route.parent != nil && state.route.parent.node.Name == node.Name
	})
	if len(candidates) == 0 {
		return nil
	}
	if role == topology.RoleRelay && now-state.route.outageStart() < originFallbackDelay {
		candidates = t.selectOwnRegion(candidates)
	}
	if role == topology.RoleOrigin {
		candidates = t.skipLastWriter(state, candidates)
		candidateCount = max(candidateCount, countRegions(candidates))
	}
	index := skippedCount + *cursor%candidateCount
	*cursor++
	return []topology.Node{candidates[index%len(candidates)]}
}
