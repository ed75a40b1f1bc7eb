package player

import (
	"net/url"
	"time"
)

const (
	// watchedQuery asks an edge for a multivariant playlist only if others watch that channel there. The request never
	// makes the edge subscribe.
	watchedQuery = "swipe=if-watched"
	// connectQuery asks an edge for nothing but an open connection.
	connectQuery = "swipe=connect"
	// A prefetch is repeated after routeLifetime, before the servers close its idle connections.
	routeLifetime = 3 * time.Minute
	// A prefetch that fails is repeated after minRouteRetryDelay, and then at intervals that grow by routeRetryFactor.
	minRouteRetryDelay = 2 * time.Second
	routeRetryFactor   = 4
)

// routeStep is a request of a route.
type routeStep uint8

const (
	// stepWatched asks the current edge, and stepRouter follows unless that has the channel.
	stepWatched routeStep = iota
	stepRouter
	// stepFallback asks each known edge in turn, for a viewer who waits while no router answers.
	stepFallback
	// stepConnect opens the connection to the edge that the router has named. A browser needs a request for that.
	stepConnect
	stepFinished
)

// route is the search for the edges of a channel to which the viewer has changed, or probably will. journal/swipes.md
// compares it with staying on one edge.
type route struct {
	// source is nil without a search.
	source *Source
	// isAwaited reports that source is the current channel, whose session starts once the search is over.
	isAwaited bool
	step      routeStep
	stepTime  time.Duration
	// target is what the step requests. request is 0 until connection is established.
	target     *Source
	connection ConnectionID
	request    RequestID
	// fallbackCount is the number of edges that stepFallback has asked.
	fallbackCount int
	// multivariant is the result, or nil. If isFromEdge, it applies to whichever edges are known at the change.
	multivariant *Multivariant
	isFromEdge   bool
	expiryTime   time.Duration
	// retryDelay is the last one of this channel's prefetch, or 0.
	retryDelay time.Duration
}

func (r *route) isFor(source *Source) bool {
	return r.source != nil && source != nil && *r.source == *source
}

func (p *Player) startRoute(now time.Duration, source *Source, mayStay bool) {
	p.route.source, p.route.expiryTime = source, now+p.current.addJitter(routeLifetime)
	if edges := p.edges.locate(source); mayStay && edges != nil && p.findOpenConnection(edges[p.edges.activeIndex].Server) != 0 {
		p.startStep(now, stepWatched, edges[p.edges.activeIndex].addQuery(watchedQuery))
	} else {
		p.askRouter(now, mayStay)
	}
}

func (p *Player) askRouter(now time.Duration, mayStay bool) {
	target := p.route.source
	if edges := p.edges.locate(target); mayStay && edges != nil {
		target = target.addQuery("from=" + url.QueryEscape(edges[p.edges.activeIndex].Server))
	}
	p.needsRouter = true
	p.startStep(now, stepRouter, target)
}

func (p *Player) startStep(now time.Duration, step routeStep, target *Source) {
	r := &p.route
	if (step == stepRouter || step == stepFallback) && (!r.isAwaited || p.current.source.Query != r.source.Query) {
		target = target.addQuery(swipeQuery)
	}
	r.step, r.stepTime, r.target, r.request = step, now, target, 0
	if r.connection = p.findOpenConnection(target.Server); r.connection == 0 {
		r.connection = p.openIdleConnection(target.Server, step == stepRouter)
	}
}

// failStep follows a request without a multivariant playlist. If isFinal, its repetition would have the same answer.
func (p *Player) failStep(now time.Duration, isFinal bool) {
	r := &p.route
	switch edges := p.edges.locate(r.source); {
	case r.step == stepWatched:
		p.askRouter(now, true)
	case r.step != stepConnect && r.isAwaited && !isFinal && r.fallbackCount < len(edges):
		r.fallbackCount++
		p.startStep(now, stepFallback, &edges[p.edges.selectEdgeIndex(r.fallbackCount-1)])
	default:
		if !isFinal && !r.isAwaited {
			r.retryDelay = min(max(minRouteRetryDelay, routeRetryFactor*r.retryDelay), routeLifetime)
			r.expiryTime = now + p.current.addJitter(r.retryDelay)
		}
		r.step, r.connection, r.request = stepFinished, 0, 0
	}
}

func (p *Player) handleRouteResponse(now time.Duration, multivariant *Multivariant) {
	r := &p.route
	if r.step != stepConnect {
		r.multivariant, r.isFromEdge = multivariant, r.step != stepRouter
	}
	primary := multivariant.Rungs[0].Sources[0]
	if r.step == stepRouter && !r.isAwaited && primary.Server != p.current.findServer() {
		primary.Name, primary.Query = r.source.Name, connectQuery
		p.startStep(now, stepConnect, &primary)
	} else {
		r.step, r.connection, r.request = stepFinished, 0, 0
	}
}

// getStepDeadline allows for the handshakes. A prefetch has more time, because it waits behind the current channel's media.
func (p *Player) getStepDeadline() time.Duration {
	if !p.route.isAwaited {
		return p.route.stepTime + handshakeTimeout
	}
	return p.route.stepTime + p.current.strategy.SilenceTimeout + (handshakeRoundTripCount+1)*p.current.roundTrip.minimum
}

// maintainRoute runs at every event.
func (p *Player) maintainRoute(now time.Duration) {
	r := &p.route
	if !r.isAwaited && (r.source == nil || now >= r.expiryTime) && p.mayPrefetch() && p.current.playlist != nil {
		retryDelay := r.retryDelay
		p.clearRoute()
		p.recordEdges()
		r.retryDelay = retryDelay
		p.startRoute(now, p.nextSource, true)
	}
	for r.connection != 0 && (!r.isAwaited || r.multivariant == nil) {
		isOpen, isConnected := p.getConnectionState(r.connection)
		if isOpen && now < p.getStepDeadline() {
			if isConnected && r.request == 0 {
				p.lastRequestID++
				r.request = p.lastRequestID
				p.driver.Send(Request{ID: r.request, Connection: r.connection, Kind: RequestMultivariant, Source: r.target, IsPrefetch: !r.isAwaited})
			}
			break
		}
		p.closeIdleConnections(func(idle idleConnection) bool { return idle.id == r.connection })
		p.cancelStep()
		p.failStep(now, false)
	}
	if r.isAwaited && (r.multivariant != nil || r.step == stepFinished) {
		p.adoptRoute(now)
	}
	p.closeIdleConnections(func(idle idleConnection) bool { return !p.isNeeded(idle) })
}

// mayPrefetch spares a full edge and its neighbours the handshakes.
func (p *Player) mayPrefetch() bool { return p.nextSource != nil && p.current.bitrateCeiling == 0 }

// adoptRoute starts the current session. Without a multivariant playlist, that asks the router as after a join.
func (p *Player) adoptRoute(now time.Duration) {
	found := p.route
	if p.clearRoute(); found.multivariant == nil {
		return
	}
	s := &p.current
	s.adoptLadder(found.multivariant.Rungs)
	s.multivariant = found.multivariant
	if edges := p.edges.locate(found.source); found.isFromEdge && edges != nil {
		// The edge that has answered becomes the primary, unless it is remote. The player then has to return from it.
		if s.failover.firstEdgeIndex = p.edges.selectEdgeIndex(max(0, found.fallbackCount-1)); s.failover.firstEdgeIndex == 1 {
			edges[0], edges[1], s.failover.firstEdgeIndex = edges[1], edges[0], 0
		}
		for index := range edges {
			edges[index].Query = found.multivariant.Rungs[0].Sources[0].Query
		}
		s.multivariant = found.multivariant.replaceEdges(edges)
	}
	if !s.reuseConnection(now, s.failover.firstEdgeIndex) {
		s.connect(now, s.failover.firstEdgeIndex)
	}
}

func (p *Player) cancelStep() {
	if isOpen, _ := p.getConnectionState(p.route.connection); isOpen && p.route.request != 0 {
		p.driver.Cancel(p.route.request)
	}
}

func (p *Player) clearRoute() {
	p.cancelStep()
	p.route = route{}
}
