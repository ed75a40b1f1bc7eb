package player

import (
	"path"
	"slices"
	"strings"
	"time"
)

// swipeQuery gives a viewer who was already watching precedence over new ones at a full edge.
const swipeQuery = "swipe=1"

// Prefetch prepares a ChangeChannel to url: it finds that channel's edges, and connects to the first. It loads no media,
// which would be past its deadline within a second. A later call replaces the channel, and the empty URL ends that.
func (p *Player) Prefetch(_ time.Duration, url string) (err error) {
	var source *Source
	if url != "" {
		if source, err = parseSource(url); err != nil {
			return err
		}
	}
	if p.nextSource = source; !p.route.isAwaited && !p.route.isFor(source) {
		p.clearRoute()
	}
	return nil
}

// ChangeChannel plays the multivariant playlist at url in place of the current channel, even if that has ended. It
// keeps the estimates of the link, and the connection if that edge serves the new channel. It needs no router while the
// current edge works.
func (p *Player) ChangeChannel(now time.Duration, url string) error {
	source, err := parseSource(url)
	if err != nil {
		return err
	}
	previous := &p.current
	now = previous.advance(now)
	p.recordEdges()
	// A bitrate ceiling marks a full edge, and the router may know a better one.
	isEdgeFull := previous.bitrateCeiling != 0
	if !p.route.isFor(source) || isEdgeFull || p.route.step == stepFinished && p.route.multivariant == nil {
		p.clearRoute()
	}
	if active := previous.findActive(); active != nil && now < previous.silenceDeadline() && !previous.isRefused() {
		previous.keepIdle(active)
	}
	previous.stop(now)
	next := p.newSession(source)
	if slices.ContainsFunc(p.idleConnections, func(idle idleConnection) bool { return !idle.isRouter }) {
		next.source = source.addQuery(swipeQuery)
	}
	next.strategy, next.stallCount, next.roundTrip.minimum = previous.strategy, previous.stallCount, previous.roundTrip.minimum
	if p.route.multivariant != nil {
		next.ladderExpiryTime = now
	}
	p.current, p.nextSource, p.route.isAwaited = next, nil, true
	if p.route.source == nil {
		p.startRoute(now, source, !isEdgeFull)
	}
	p.current.start(now)
	return nil
}

// isRefused reports that the session has had refusals and no playlist.
func (s *session) isRefused() bool { return s.playlist == nil && s.refusalStatus != 0 }

// knownEdges are the edges of the last channel that had any. Every edge can serve every channel of its service.
type knownEdges struct {
	// router is the source of that channel's multivariant playlist.
	router *Source
	// sources is in the session's order, in which a remote edge is last. activeIndex is that of the edge that was in use.
	sources     []Source
	activeIndex int
}

func (p *Player) recordEdges() {
	if current := &p.current; current.multivariant != nil {
		sources := current.multivariant.Rungs[0].Sources
		p.edges = knownEdges{router: current.source, sources: sources, activeIndex: current.failover.firstEdgeIndex}
		if slices.ContainsFunc(sources, func(source Source) bool { return source.isOnCDN }) {
			p.edges = knownEdges{} // Only the router knows another channel's URL on a CDN, and whether the edges have room.
		}
	}
}

// locate returns the multivariant playlist of the channel at source on each edge, or nil if source is of another service.
func (e *knownEdges) locate(source *Source) (located []Source) {
	if e.router == nil || e.router.formatService() != source.formatService() {
		return nil
	}
	_, channelPath := splitDirectory(source.Directory)
	for _, edge := range e.sources {
		prefix, _ := splitDirectory(edge.Directory)
		located = append(located, Source{Server: edge.Server, Directory: prefix + channelPath, Name: source.Name})
	}
	return located
}

// selectEdgeIndex returns the index in sources of the edge to ask after attemptCount others. The one that was in use is first.
func (e *knownEdges) selectEdgeIndex(attemptCount int) int {
	switch {
	case attemptCount == 0:
		return e.activeIndex
	case attemptCount <= e.activeIndex:
		return attemptCount - 1
	}
	return attemptCount
}

// splitDirectory separates a proxy's path prefix from /t/{token}/live/{channel}/, in which the token is optional.
func splitDirectory(directory string) (prefix, channelPath string) {
	prefix = strings.TrimSuffix(directory, "/")
	for _, name := range []string{"live", "t"} {
		if parent := path.Dir(prefix); strings.HasSuffix(parent, "/"+name) {
			prefix = strings.TrimSuffix(parent, "/"+name)
		}
	}
	return prefix, strings.TrimPrefix(directory, prefix)
}

// formatService returns what the sources of all channels in one cluster and location have in common.
func (s *Source) formatService() string {
	prefix, _ := splitDirectory(s.Directory)
	return s.Server + prefix + "?" + strings.TrimSuffix(strings.TrimSuffix(s.Query, swipeQuery), "&")
}

func (s *Source) addQuery(query string) *Source {
	added := *s
	added.Query = strings.TrimPrefix(s.Query+"&"+query, "&")
	return &added
}
