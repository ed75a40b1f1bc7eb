package native

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"vaselka/internal/transport/wait"
)

const (
	// A search probes this many addresses of the current region, and of each other one.
	homeProbeCount, distantProbeCount = 6, 2
	// minSearchInterval bounds the probes that a region gets while it answers them.
	minSearchInterval = time.Second
	// unusableRegionDelay is the time without an acceptance after which a Publisher leaves a region whose origins answer.
	unusableRegionDelay = 10 * time.Second
	// heartbeatSize is that of a message without a body.
	heartbeatSize = 5
)

// regionAnswer is an origin of another region that has sent its first heartbeat.
type regionAnswer struct {
	regionName, address string
	socket              net.Conn
	roundTrip           time.Duration
}

// regionSearch looks for another region beside the connector's attempts, which it never delays.
type regionSearch struct {
	// ctx ends when there is a result, or the search is stopped.
	ctx       context.Context
	cancel    context.CancelFunc
	result    chan *regionAnswer
	startTime time.Time
	open      func(context.Context, string) (net.Conn, error)
	// home is empty if the current region's answers do not count.
	home   []string
	others []Region
	// timeout is the silence after which an origin of home counts as failed.
	timeout time.Duration
	// openRoundTripCount is the number of round trips that open takes.
	openRoundTripCount int
	// hasHomeAnswered ends the search without a result.
	hasHomeAnswered atomic.Bool
}

// updateSearch runs after each failed attempt. Origins that lack CPU time are slow but alive, and a move would add to their load.
func (c *connector) updateSearch(ctx context.Context, err error) {
	isOverloaded := c.retry.announcedTimeout > minSilenceTimeout || c.hasWaited
	ignoresHome := c.isRegionIsolated() || time.Since(c.regions.failureTime) > unusableRegionDelay && !isOverloaded
	if _, isRefusal := errors.AsType[*Refusal](err); len(c.regions.tiers) == 0 || isRefusal && !ignoresHome {
		return
	}
	if s := c.search; s != nil {
		isOutdated := ignoresHome && len(s.home) > 0 || s.hasHomeAnswered.Load() && time.Since(s.startTime) > minSearchInterval
		if !isOutdated || s.ctx.Err() != nil {
			return
		}
		c.stopSearch()
	}
	c.search = &regionSearch{
		result: make(chan *regionAnswer, 1), startTime: time.Now(), open: c.openPublicPort,
		others: c.regions.listOthers(), timeout: c.retry.getTimeout(), openRoundTripCount: 2,
	}
	if c.search.ctx, c.search.cancel = context.WithCancel(ctx); !ignoresHome {
		c.search.home = c.regions.tiers[0].Addresses
	}
	if c.config.TLSConfig != nil {
		c.search.openRoundTripCount++
	}
	go c.search.run()
}

func (s *regionSearch) run() {
	defer close(s.result)
	for round := 0; s.ctx.Err() == nil && !s.hasHomeAnswered.Load(); round++ {
		nextRoundTime := time.Now().Add(minSilenceTimeout << min(round, 2))
		if answer := s.runRound(round); answer != nil {
			s.result <- answer
			s.cancel()
			return
		}
		wait.SleepUntil(s.ctx, nextRoundTime)
	}
}

// runRound returns the first origin of another region to answer, if those of home have failed or been silent for the timeout by then.
func (s *regionSearch) runRound(round int) *regionAnswer {
	ctx, cancel := context.WithTimeout(s.ctx, s.timeout+4*maxRoundTrip)
	defer cancel()
	// After the failure of one origin or zone, another answers before any handshake with a distant region.
	waitForHome := s.probeHome(ctx, cancel, round)
	waitForHome()
	// If the host's own uplink has returned since the first probes, these are answered before the distant ones.
	waitForHome = s.probeHome(ctx, cancel, round)
	answers := make(chan *regionAnswer)
	for _, region := range s.others {
		for _, address := range selectProbedAddresses(region.Addresses, distantProbeCount, round) {
			go s.probeDistantOrigin(ctx, &regionAnswer{regionName: region.Name, address: address}, answers)
		}
	}
	waitForHome()
	select {
	case answer := <-answers:
		if ctx.Err() == nil {
			return answer
		}
		_ = answer.socket.Close()
	case <-ctx.Done():
	}
	return nil
}

// probeHome calls endRound if an origin answers. The result waits for half the timeout, or until all probes have failed.
func (s *regionSearch) probeHome(ctx context.Context, endRound func(), round int) (waitForFailures func()) {
	addresses, failures := selectProbedAddresses(s.home, homeProbeCount, round), make(chan struct{}, homeProbeCount)
	for _, address := range addresses {
		go func() {
			if socket, err := s.open(ctx, address); err == nil {
				_ = socket.Close()
				s.hasHomeAnswered.Store(true)
				endRound()
			}
			failures <- struct{}{}
		}()
	}
	return func() {
		timer := time.After(s.timeout / 2)
		for range addresses {
			select {
			case <-failures:
			case <-timer:
				return
			}
		}
	}
}

// selectProbedAddresses spreads its selection evenly, because addresses may be sorted by zone.
func selectProbedAddresses(addresses []string, count, round int) (selected []string) {
	count = min(count, len(addresses))
	for index := range count {
		selected = append(selected, addresses[(round+index*len(addresses)/count)%len(addresses)])
	}
	return selected
}

func (s *regionSearch) probeDistantOrigin(ctx context.Context, answer *regionAnswer, answers chan<- *regionAnswer) {
	startTime := time.Now()
	socket, err := s.open(ctx, answer.address)
	if err != nil {
		return
	}
	answer.socket, answer.roundTrip = socket, min(time.Since(startTime)/time.Duration(s.openRoundTripCount), maxRoundTrip)
	select {
	case answers <- answer:
	case <-ctx.Done():
		_ = socket.Close()
	}
}

// openPublicPort returns a socket whose origin has sent its first heartbeat. The kernel of a paused origin accepts connections too.
func (c *connector) openPublicPort(ctx context.Context, address string) (net.Conn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	deadline, _ := ctx.Deadline()
	socket, err := c.dialPublicPort(ctx, address, time.Until(deadline))
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = socket.Close() })
	if _, err = io.ReadFull(socket, make([]byte, heartbeatSize)); !stop() || err != nil {
		_ = socket.Close()
		return nil, cmp.Or(err, ctx.Err())
	}
	return socket, nil
}

// takeSearchResult stops the search, if there is one. It returns nil unless that has found a region.
func (c *connector) takeSearchResult() *regionAnswer {
	search := c.search
	if c.search = nil; search == nil {
		return nil
	}
	search.cancel()
	return <-search.result
}

func (c *connector) stopSearch() {
	if answer := c.takeSearchResult(); answer != nil {
		_ = answer.socket.Close()
	}
}

// getSearchContext returns a context that ends with ctx, or when another region has been found.
func (c *connector) getSearchContext(ctx context.Context) context.Context {
	if c.search == nil {
		return ctx
	}
	return c.search.ctx
}

// moveIfRegionFound gives the next attempt to the result of a search that has ended.
func (c *connector) moveIfRegionFound() {
	if c.search == nil || c.search.ctx.Err() == nil {
		return
	}
	isUnusable := len(c.search.home) == 0
	answer, r := c.takeSearchResult(), &c.regions
	if answer == nil {
		return
	}
	index := slices.IndexFunc(r.tiers, func(region Region) bool { return region.Name == answer.regionName })
	if index < 0 { // A newer list has arrived meanwhile.
		_ = answer.socket.Close()
		return
	}
	c.config.Logger.Warn("moving to another region", "from", r.tiers[0].Name, "to", answer.regionName, "round_trip", answer.roundTrip)
	if isUnusable {
		r.unusableNames = append(r.unusableNames, r.tiers[0].Name)
	}
	r.tiers[0], r.tiers[index] = r.tiers[index], r.tiers[0]
	r.socket, r.socketAddress = answer.socket, answer.address
	r.isolatedCount, r.failureTime = 0, time.Time{}
	c.silent.clear()
	c.retry, c.pendingCount, c.silentWriter = newRetryPolicy(), 0, ""
	if answer.regionName != r.firstName {
		c.retry.roundTrip = answer.roundTrip
	}
	c.nextAddress.Store(&answer.address)
}
