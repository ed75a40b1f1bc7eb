package ingest

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/origin/native"
	"vaselka/internal/transport/wait"
	"vaselka/internal/transport/wire"
)

const (
	// Each round without an acknowledgement dials probedOriginCount random origins.
	probeInterval     = 500 * time.Millisecond
	probedOriginCount = 3
	// After suspectRoundCount rounds without an answer, etcd is asked whether the origins are down. Unless it confirms that,
	// the node is isolated after isolatedRoundCount. Counting rounds keeps a pause of this process from counting.
	suspectRoundCount  = 5
	isolatedRoundCount = 6
	// If etcd is silent, answers of the origins' kernels confirm an outage for maxRefusedRoundCount rounds: a cluster that restarts
	// refuses connections, and one that is paused accepts them, but so may a firewall or a proxy. So do the other ingest nodes, although
	// all of them may be cut off from origins that accept hosts themselves.
	maxRefusedRoundCount = 60
	// Once etcd has confirmed an outage, an election must not end it. etcd may then be silent for electionRoundCount rounds, and
	// origins may seem to run for recoveryRoundCount, because an election renews every lease.
	electionRoundCount = 12
	recoveryRoundCount = 20
	// regionCutOffDuration is how long the node refuses hosts after its region was found to be cut off, unless etcd answers.
	regionCutOffDuration = 30 * time.Second
)

var errIsolated = native.NewRefusal(native.ReasonUnavailable, "the ingest node is cut off from the cluster")

// isolationMonitor tells a node that is cut off from the origins, whose hosts must move, from an outage of all origins,
// in which a disconnection would only end the shows of encoders that do not reconnect. See journal/ingest-isolation.md.
type isolationMonitor struct {
	listOrigins func() []topology.Node
	dialOrigin  func(context.Context, topology.Node) error
	// isOriginRunning returns an error if etcd does not answer.
	isOriginRunning func(context.Context, topology.Node) (bool, error)
	// doWitnessesLackContact may be nil. It asks the other ingest nodes for lacksContact.
	doWitnessesLackContact func(context.Context) bool

	// lacksContact reports that no origin has answered the last round's probes.
	lacksContact atomic.Bool
	// hasContact reports an acknowledgement, or answers from two zones. isRefused reports that the newest probe was refused.
	hasContact, isRefused, isIsolated atomic.Bool
	// pendingHandshakeCount counts the probes whose connection an origin's kernel has accepted, and the origin has not answered.
	pendingHandshakeCount atomic.Int64
	// answeredZone is nil, or the zone that has answered a probe since the last contact. It may be cut off together with this node.
	answeredZone atomic.Pointer[string]
	// regionCutOffTime is nil, or when the origins last said that their region is cut off. An answer of etcd resets it.
	regionCutOffTime atomic.Pointer[time.Time]
}

// MonitorIsolation releases and refuses hosts while the node is cut off, until ctx ends. isOriginRunning asks etcd.
func (s *Server) MonitorIsolation(ctx context.Context, isOriginRunning func(context.Context, topology.Node) (bool, error)) {
	s.isolation.listOrigins = func() []topology.Node { return s.listOrigins("") }
	s.isolation.dialOrigin = func(ctx context.Context, origin topology.Node) error {
		dialer, dialSocket := s.PeerDialer, s.PeerDialer.DialSocket
		if dialSocket == nil {
			dialSocket = wire.DialTCP
		}
		socket, err := dialSocket(ctx, origin.PeerAddress)
		if err != nil {
			return err
		}
		s.isolation.pendingHandshakeCount.Add(1)
		defer s.isolation.pendingHandshakeCount.Add(-1)
		dialer.DialSocket = func(context.Context, string) (net.Conn, error) { return socket, nil }
		return native.ProbeOrigin(ctx, origin.PeerAddress, dialer)
	}
	s.isolation.isOriginRunning, s.isolation.doWitnessesLackContact = isOriginRunning, s.doWitnessesLackContact
	s.isolation.run(ctx, func(isIsolated bool) {
		s.Logger.Warn("the node's isolation from the origins changed", "is_isolated", isIsolated)
	})
}

// CheckIsolation returns an error while the node is cut off from the origins, or its region from the others.
func (s *Server) CheckIsolation() error {
	if s.isolation.isIsolated.Load() {
		return errIsolated
	} else if cutOffTime := s.isolation.regionCutOffTime.Load(); cutOffTime != nil && time.Since(*cutOffTime) < regionCutOffDuration {
		return native.ErrRegionIsolated
	}
	return nil
}

func (m *isolationMonitor) run(ctx context.Context, onChange func(isIsolated bool)) {
	var probes sync.WaitGroup
	defer probes.Wait()
	// witnessedLimit outlasts the witnesses' last confirmation, because they may regain contact just before this node.
	isOutageConfirmed, witnessedLimit := false, 0
	var silentOrigins []topology.Node
	for silentRoundCount, roundLimit := 0, isolatedRoundCount; wait.Sleep(ctx, probeInterval); {
		if cutOffTime := m.regionCutOffTime.Load(); cutOffTime != nil {
			if _, err := m.isAnyOriginRunning(ctx, nil); err == nil {
				m.regionCutOffTime.CompareAndSwap(cutOffTime, nil)
			}
		}
		if silentRoundCount++; m.hasContact.Swap(false) {
			silentRoundCount, isOutageConfirmed = 0, false
		} else if origins := m.listOrigins(); silentRoundCount == 1 || !m.isIsolated.Load() && areMostOriginsNew(origins, silentOrigins) {
			silentRoundCount, silentOrigins = 1, origins // The silence of earlier processes says nothing about these.
		}
		if silentRoundCount <= 1 {
			witnessedLimit = 0
		}
		m.lacksContact.Store(silentRoundCount > 1 && m.answeredZone.Load() == nil)
		if isIsolated := silentRoundCount >= max(roundLimit, witnessedLimit); m.isIsolated.Swap(isIsolated) != isIsolated {
			onChange(isIsolated)
		}
		if silentRoundCount == 0 {
			continue
		} else if silentRoundCount == 1 {
			m.answeredZone.Store(nil)
		}
		origins, answeredZone := m.listOrigins(), m.answeredZone.Load()
		hasOneZone := !slices.ContainsFunc(origins, func(origin topology.Node) bool { return origin.Zone != origins[0].Zone })
		if answeredZone != nil && !hasOneZone {
			origins = slices.DeleteFunc(origins, func(origin topology.Node) bool { return origin.Zone == *answeredZone })
		}
		rand.Shuffle(len(origins), func(a, b int) { origins[a], origins[b] = origins[b], origins[a] })
		origins = origins[:min(len(origins), probedOriginCount)]
		for _, origin := range origins {
			probes.Go(func() { m.probeOrigin(ctx, origin, hasOneZone) })
		}
		if roundLimit = isolatedRoundCount; silentRoundCount < suspectRoundCount {
			continue
		}
		verdict := m.askWitnesses(ctx, answeredZone == nil && !m.isIsolated.Load())
		isRunning, err := m.isAnyOriginRunning(ctx, origins)
		if err != nil && <-verdict {
			witnessedLimit = min(silentRoundCount+isolatedRoundCount, maxRefusedRoundCount)
		}
		switch {
		case err == nil && (!isRunning || answeredZone != nil):
			silentRoundCount, isOutageConfirmed = 0, !isRunning && answeredZone == nil
		case err != nil && (m.isRefused.Load() || m.pendingHandshakeCount.Load() > 0):
			roundLimit = maxRefusedRoundCount
		case err != nil && isOutageConfirmed:
			roundLimit = electionRoundCount
		case isOutageConfirmed:
			roundLimit = recoveryRoundCount
		}
	}
}

// askWitnesses returns a channel that receives the result of doWitnessesLackContact, or false, within the timeout of isAnyOriginRunning.
func (m *isolationMonitor) askWitnesses(ctx context.Context, isNeeded bool) <-chan bool {
	verdict := make(chan bool, 1)
	go func() {
		ctx, cancel := context.WithTimeout(ctx, 2*probeInterval)
		defer cancel()
		verdict <- isNeeded && m.doWitnessesLackContact != nil && m.doWitnessesLackContact(ctx)
	}()
	return verdict
}

// areMostOriginsNew reports whether over half of the processes in current are not in previous.
func areMostOriginsNew(current, previous []topology.Node) bool {
	newCount := 0
	for _, origin := range current {
		if !slices.ContainsFunc(previous, func(known topology.Node) bool { return known.BootID == origin.BootID }) {
			newCount++
		}
	}
	return 2*newCount > len(current)
}

func (m *isolationMonitor) probeOrigin(ctx context.Context, origin topology.Node, hasOneZone bool) {
	ctx, cancel := context.WithTimeout(ctx, isolatedRoundCount*probeInterval)
	defer cancel()
	err := m.dialOrigin(ctx, origin)
	if err == nil {
		if previousZone := m.answeredZone.Swap(&origin.Zone); hasOneZone || previousZone != nil && *previousZone != origin.Zone {
			m.hasContact.Store(true)
		}
	}
	m.isRefused.Store(errors.Is(err, syscall.ECONNREFUSED))
}

func (m *isolationMonitor) isAnyOriginRunning(ctx context.Context, origins []topology.Node) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*probeInterval)
	defer cancel()
	if len(origins) == 0 {
		origins = []topology.Node{{Role: topology.RoleOrigin}} // An empty directory shows an outage only while etcd answers.
	}
	for _, origin := range origins {
		if isRunning, err := m.isOriginRunning(ctx, origin); isRunning || err != nil {
			return isRunning, err
		}
	}
	return false, nil
}
