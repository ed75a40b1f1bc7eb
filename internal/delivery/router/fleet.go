package router

import (
	"cmp"
	"iter"
	"slices"
	"sync"

	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/cdn"
)

// minOverflowEdgeCount is the least number of edges in other locations that a router with a location monitors.
const minOverflowEdgeCount = 3

// SelectMonitoredEdges returns the edges whose reports a router needs. A router with a location needs that location's
// edges, as many others to take their overflow, and as many in each other region. Reports then grow with the number of edges, and not with the
// product of routers and edges. Shields have the viewer counts of every location.
func SelectMonitoredEdges(region, location string, edges []topology.Node) []topology.Node {
	if location == "" {
		return edges
	}
	var local, remote, shields []topology.Node
	for _, edge := range edges {
		switch {
		case edge.IsShield:
			shields = append(shields, edge)
		case edge.Location == location:
			local = append(local, edge)
		default:
			remote = append(remote, edge)
		}
	}
	count, ranked := max(len(local), minOverflowEdgeCount), topology.PreferRegion(region, topology.RankNodes(location, remote))
	overflow := ranked[:min(count, len(ranked))]
	failover := slices.DeleteFunc(selectFailoverEdges(region, ranked, count), func(edge topology.Node) bool { return slices.Contains(overflow, edge) })
	return slices.Concat(local, overflow, failover, shields)
}

// fleet is the router's view of the edges at one time. It is immutable, and shares what has not changed with its predecessor.
type fleet struct {
	*membership
	// edges has the order of membership.nodes.
	edges       []edgeLoad
	subscribers subscriberIndex
	// hasSpareCapacity has the locations in which an edge has any, and "" if there is one.
	hasSpareCapacity         map[string]bool
	hasSpareCapacityInRegion bool
	routerCount              int
	headroom                 cdn.Headroom
	// regions has the nearest first. isCutOff reports that the router's region reaches no other.
	regions  []regionLoad
	isCutOff bool
	// isOutageWidespread caches the function of that name.
	isOutageWidespread bool
	// nearestOtherRegion caches findNearestOtherRegion.
	nearestOtherRegion string
	// version counts the fleets of a router.
	version int
}

// membership has what changes only when an edge registers, drains or expires.
type membership struct {
	// registered is the directory's list of edges, and nodes and shields the monitored ones among them.
	registered, nodes, shields []topology.Node
	indexByName                map[string]int
	// rankingsByLocation has an entry for "" and for each location with an edge. It ranks the edges in it, the others of the
	// region, and the rest.
	rankingsByLocation map[string]func() [3]*topology.Ranking
	rankingsByRegion   map[string]func() *topology.Ranking
	// region is the router's, and zoneCount the number of its zones.
	region    string
	zoneCount int
}

func newMembership(config *Config, registered []topology.Node) *membership {
	var nodes, shields []topology.Node
	for _, node := range SelectMonitoredEdges(config.Region, config.Location, registered) {
		if node.IsShield {
			shields = append(shields, node)
		} else {
			nodes = append(nodes, node)
		}
	}
	m := &membership{region: config.Region, registered: registered, nodes: nodes, shields: shields, indexByName: make(map[string]int, len(nodes)), rankingsByLocation: map[string]func() [3]*topology.Ranking{}}
	addLocation := func(location string) {
		m.rankingsByLocation[location] = sync.OnceValue(func() [3]*topology.Ranking {
			return [3]*topology.Ranking{
				topology.NewRanking(nodes, func(node *topology.Node) bool { return m.isNear(node, location) && isInLocation(node, location) }),
				topology.NewRanking(nodes, func(node *topology.Node) bool { return m.isNear(node, location) && !isInLocation(node, location) }),
				topology.NewRanking(nodes, func(node *topology.Node) bool { return !m.isNear(node, location) }),
			}
		})
	}
	addLocation("")
	m.rankingsByRegion = map[string]func() *topology.Ranking{}
	for index, node := range nodes {
		if region := node.Region; m.rankingsByRegion[region] == nil {
			m.rankingsByRegion[region] = sync.OnceValue(func() *topology.Ranking {
				return topology.NewRanking(nodes, func(node *topology.Node) bool { return node.Region == region })
			})
		}
		if m.indexByName[node.Name] = index; m.rankingsByLocation[node.Location] == nil {
			addLocation(node.Location)
		}
	}
	m.zoneCount = m.rankingsByLocation[""]()[0].CountZones()
	return m
}

// isNear reports whether an edge is in the router's region, or in the location that a viewer has named.
func (m *membership) isNear(node *topology.Node, location string) bool {
	return m.region == "" || node.Region == m.region || location != "" && node.Location == location
}

// buildSuccessor reads the membership and each edge's load.
func (f *fleet) buildSuccessor(config *Config) *fleet {
	next := &fleet{membership: f.membership, subscribers: f.subscribers, hasSpareCapacity: map[string]bool{}, version: f.version + 1}
	editor := subscriberEditor{index: &next.subscribers}
	if registered := config.Directory.ListNodes(topology.RoleEdge); !slices.Equal(registered, f.registered) {
		next.membership = newMembership(config, registered)
		for _, edge := range f.edges {
			if _, isMember := next.indexByName[edge.node.Name]; !isMember {
				editor.applyChanges(edge.node.Name, edge.load.Channels, nil)
			}
		}
	}
	next.edges = make([]edgeLoad, len(next.nodes))
	for index := range next.nodes {
		node := &next.nodes[index]
		previous, load := cmp.Or(f.findEdge(node.Name), &edgeLoad{load: emptyLoad}), cmp.Or(config.FindLoad(node.Name), emptyLoad)
		edge := edgeLoad{node: node, load: load, viewerCapacity: load.ViewerCapacity, isReporting: load != emptyLoad, reachesWriter: previous.reachesWriter}
		if load != previous.load {
			editor.applyChanges(node.Name, previous.load.Channels, load.Channels)
			edge.reachesWriter = slices.ContainsFunc(load.Channels, func(channel status.ChannelLoad) bool { return !channel.IsStale || channel.IsWriterBusy })
		}
		next.edges[index] = edge
	}
	// A router that hears no edge, or no other region, is the one at fault, and registered edges are still the best answer.
	isAnyReporting := slices.ContainsFunc(next.edges, func(edge edgeLoad) bool { return edge.isReporting })
	next.isCutOff = isAnyReporting && isRegionCutOff(next.region, next.edges)
	for index := range next.edges {
		edge := &next.edges[index]
		edge.isReporting = edge.isReporting || !isAnyReporting || next.isCutOff && edge.node.Region != next.region
	}
	next.isOutageWidespread = isOutageWidespread(next.edges)
	scaleCapacities(next.edges)
	next.regions = sumRegions(next.region, next.edges)
	next.nearestOtherRegion = next.findNearestOtherRegion()
	next.headroom = next.measureHeadroom(config)
	for _, edge := range next.edges {
		next.hasSpareCapacityInRegion = next.hasSpareCapacityInRegion || edge.hasSpareCapacity() && next.isNear(edge.node, "")
		if edge.hasSpareCapacity() && !next.hasSpareCapacity[edge.node.Location] {
			next.hasSpareCapacity[edge.node.Location], next.hasSpareCapacity[""] = true, true
		}
	}
	// Routers of one location are assumed to share its viewers equally.
	for _, node := range config.Directory.ListNodes(topology.RoleRouter) {
		if node.Region == config.Region && node.Location == config.Location {
			next.routerCount++
		}
	}
	next.routerCount = max(next.routerCount, 1)
	return next
}

// findEdge returns nil for an edge that is not monitored.
func (f *fleet) findEdge(name string) *edgeLoad {
	if index, isMember := f.indexByName[name]; isMember {
		return &f.edges[index]
	}
	return nil
}

// listSubscribers returns the usable edges that report channel, by descending viewer count.
func (f *fleet) listSubscribers(channel string) (subscribers []subscriber) {
	for _, name := range f.subscribers.listEdgeNames(channel) {
		if edge := f.findEdge(name); edge.isUsable() {
			entry, _ := edge.load.FindChannel(channel)
			subscribers = append(subscribers, subscriber{edge, entry})
		}
	}
	slices.SortStableFunc(subscribers, func(a, b subscriber) int { return cmp.Compare(b.ViewerCount, a.ViewerCount) })
	return subscribers
}

// iterateEdges yields the channel's rendezvous order with zones alternating, and with the edges in the location first.
func (f *fleet) iterateEdges(channel, location string) iter.Seq[*edgeLoad] {
	return func(yield func(*edgeLoad) bool) {
		for _, ranking := range f.rankingsByLocation[location]() {
			for index := range ranking.IterateInterleaved(channel) {
				if !yield(&f.edges[index]) {
					return
				}
			}
		}
	}
}
