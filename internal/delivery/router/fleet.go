package router

import (
	"slices"

	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
)

// minOverflowEdgeCount is the least number of edges in other locations that a router with a location monitors.
const minOverflowEdgeCount = 3

// overloadShare is a load above an edge's capacity that costs some bitrate, and causes no refusal.
const overloadShare = 0.1

// SelectMonitoredEdges returns the edges whose reports a router needs. A router with a location needs that location's
// edges, and as many others to take their overflow. Reports then grow with the number of edges, and not with the
// product of routers and edges.
func SelectMonitoredEdges(location string, edges []topology.Node) []topology.Node {
	if location == "" {
		return edges
	}
	var local, remote []topology.Node
	for _, edge := range edges {
		if edge.Location == location {
			local = append(local, edge)
		} else {
			remote = append(remote, edge)
		}
	}
	overflowCount := min(max(len(local), minOverflowEdgeCount), len(remote))
	return append(local, topology.RankNodes(location, remote)[:overflowCount]...)
}

// edgeLoad is one edge with its newest report.
type edgeLoad struct {
	node   topology.Node
	report status.Report
	// isReporting is false for an edge that is dead, paused or cut off from this router.
	isReporting bool
	// hasCurrentChannel reports that the edge confirms some channel, and so is not cut off from the cluster.
	hasCurrentChannel bool
}

func (e *edgeLoad) isUsable() bool { return e.isReporting && !e.node.IsDraining }

// isInLocation treats an empty location as one that contains every edge.
func (e *edgeLoad) isInLocation(location string) bool {
	return location == "" || e.node.Location == location
}

func (e *edgeLoad) hasSpareCapacity() bool { return e.isUsable() && e.spareCapacity() > 0 }

func (e *edgeLoad) spareCapacity() int {
	return max(0, e.report.ViewerCapacity-e.report.ViewerCount)
}

// spareShare returns the unused fraction of the edge's capacity.
func (e *edgeLoad) spareShare() float64 {
	return float64(e.spareCapacity()) / float64(max(e.report.ViewerCapacity, 1))
}

// findSpareCapacityFor lets an edge's small channels exceed its capacity by overloadShare. The larger ones, which have
// over half of its viewers, relieve it first, with fewer new subscriptions.
func (e *edgeLoad) findSpareCapacityFor(channel string) int {
	if _, isSubscribed := e.report.Channels[channel]; !isSubscribed || 2*e.countViewersOfLargerChannels(channel) <= e.report.ViewerCount {
		return e.spareCapacity()
	}
	return max(0, int((1+overloadShare)*float64(e.report.ViewerCapacity))-e.report.ViewerCount)
}

func (e *edgeLoad) countViewersOfLargerChannels(channel string) (viewerCount int) {
	ownCount := e.report.Channels[channel].ViewerCount
	for _, entry := range e.report.Channels {
		if entry.ViewerCount > ownCount {
			viewerCount += entry.ViewerCount
		}
	}
	return viewerCount
}

// subscriber is an edge that reports a channel, with its entry for that channel.
type subscriber struct {
	edge        *edgeLoad
	viewerCount int
	isStale     bool
}

// fleet is the router's view of the edges. Its slices are replaced when the membership changes, and the loads in
// them are updated in place.
type fleet struct {
	// registered is the directory's list of edges, and nodes the monitored ones among them.
	registered, nodes []topology.Node
	byName            map[string]*edgeLoad
	locations         map[string]bool
	// subscribersByChannel lists the usable edges that report each channel.
	subscribersByChannel map[string][]subscriber
	routerCount          int
	// version counts membership changes, which invalidate each channel's order of edges.
	version int
}

// update reads the membership and each edge's report.
func (f *fleet) update(config *Config) {
	if registered := config.Directory.ListNodes(topology.RoleEdge); !slices.Equal(registered, f.registered) {
		f.registered, f.nodes = registered, SelectMonitoredEdges(config.Location, registered)
		f.byName, f.locations = make(map[string]*edgeLoad, len(f.nodes)), map[string]bool{}
		for _, node := range f.nodes {
			f.byName[node.Name] = &edgeLoad{node: node}
			f.locations[node.Location] = true
		}
		f.version++
	}
	isAnyReporting := false
	for name, edge := range f.byName {
		edge.report, edge.isReporting = config.FindReport(name)
		isAnyReporting = isAnyReporting || edge.isReporting
	}
	// A router that hears no edge is the one at fault, and registered edges are still the best answer.
	if !isAnyReporting {
		for _, edge := range f.byName {
			edge.isReporting = true
		}
	}
	f.scaleCapacities()
	f.indexSubscribers()
	// Routers of one location are assumed to share its viewers equally.
	f.routerCount = 0
	for _, node := range config.Directory.ListNodes(topology.RoleRouter) {
		if node.Location == config.Location {
			f.routerCount++
		}
	}
	f.routerCount = max(f.routerCount, 1)
}

// scaleCapacities gives a full fleet overloadShare of spare capacity. Edges report what they serve at full bitrate, and take
// more viewers at a lower one, which should then be equal on all of them.
func (f *fleet) scaleCapacities() {
	var viewerCount, capacity int
	for _, edge := range f.byName {
		if edge.isUsable() {
			viewerCount, capacity = viewerCount+edge.report.ViewerCount, capacity+edge.report.ViewerCapacity
		}
	}
	if capacity > 0 && viewerCount >= capacity {
		for _, edge := range f.byName {
			edge.report.ViewerCapacity = edge.report.ViewerCapacity * int((1+overloadShare)*float64(viewerCount)) / capacity
		}
	}
}

// indexSubscribers rebuilds subscribersByChannel, so that the cost of resizing a set depends on its size and not on
// the number of edges.
func (f *fleet) indexSubscribers() {
	previous := f.subscribersByChannel
	f.subscribersByChannel = make(map[string][]subscriber, len(previous))
	for _, node := range f.nodes {
		edge := f.byName[node.Name]
		if !edge.isUsable() {
			continue
		}
		edge.hasCurrentChannel = false
		for channel, entry := range edge.report.Channels {
			edge.hasCurrentChannel = edge.hasCurrentChannel || !entry.IsStale
			f.subscribersByChannel[channel] = append(f.subscribersByChannel[channel], subscriber{edge, entry.ViewerCount, entry.IsStale})
		}
	}
}

// rankEdges returns the channel's order of edges, with those in the location first.
func (f *fleet) rankEdges(channel, location string) []*edgeLoad {
	var local, remote []*edgeLoad
	for _, node := range topology.RankNodes(channel, f.nodes) {
		if edge := f.byName[node.Name]; edge.isInLocation(location) {
			local = append(local, edge)
		} else {
			remote = append(remote, edge)
		}
	}
	return append(interleaveZones(local), interleaveZones(remote)...)
}

func interleaveZones(edges []*edgeLoad) []*edgeLoad {
	return topology.InterleaveZones(edges, func(edge *edgeLoad) string { return edge.node.Zone })
}
