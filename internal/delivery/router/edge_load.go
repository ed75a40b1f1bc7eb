package router

import (
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
)

// overloadShare is a load above an edge's capacity that costs some bitrate, and causes no refusal.
const overloadShare = 0.1

// emptyLoad is that of an edge without a report.
var emptyLoad = new(status.Load)

// edgeLoad is one edge with its newest report.
type edgeLoad struct {
	node *topology.Node
	load *status.Load
	// viewerCapacity replaces that of load. See scaleCapacities.
	viewerCapacity int
	// isReporting is false for an edge that is dead, paused or cut off from this router.
	isReporting bool
	// reachesWriter reports that the writer of some channel answers the edge, which is therefore not cut off from the cluster.
	reachesWriter bool
}

// subscriber is an edge that reports a channel, with its entry for that channel.
type subscriber struct {
	edge *edgeLoad
	status.ChannelLoad
}

// isInLocation treats an empty location as one that contains every edge.
func isInLocation(node *topology.Node, location string) bool {
	return location == "" || node.Location == location
}

func (e *edgeLoad) isUsable() bool { return e.isReporting && !e.node.IsDraining }

func (e *edgeLoad) hasSpareCapacity() bool { return e.isUsable() && e.spareCapacity() > 0 }

func (e *edgeLoad) spareCapacity() int { return max(0, e.viewerCapacity-e.load.ViewerCount) }

// spareShare returns the unused fraction of the edge's capacity.
func (e *edgeLoad) spareShare() float64 {
	return float64(e.spareCapacity()) / float64(max(e.viewerCapacity, 1))
}

func (e *edgeLoad) countViewers(channel string) int {
	entry, _ := e.load.FindChannel(channel)
	return entry.ViewerCount
}

func (e *edgeLoad) isStale(channel string) bool {
	entry, _ := e.load.FindChannel(channel)
	return entry.IsStale
}

// findSpareCapacityFor lets an edge's small channels exceed its capacity by overloadShare. The larger ones, which have
// over half of its viewers, relieve it first, with fewer new subscriptions.
func (e *edgeLoad) findSpareCapacityFor(channel string) int {
	if _, isSubscribed := e.load.FindChannel(channel); !isSubscribed || 2*e.countViewersOfLargerChannels(channel) <= e.load.ViewerCount {
		return e.spareCapacity()
	}
	return max(0, int((1+overloadShare)*float64(e.viewerCapacity))-e.load.ViewerCount)
}

func (e *edgeLoad) countViewersOfLargerChannels(channel string) (viewerCount int) {
	ownCount := e.countViewers(channel)
	for _, entry := range e.load.Channels {
		if entry.ViewerCount > ownCount {
			viewerCount += entry.ViewerCount
		}
	}
	return viewerCount
}

// scaleCapacities gives a full fleet overloadShare of spare capacity. Edges report what they serve at full bitrate, and take
// more viewers at a lower one, which should then be equal on all of them.
func scaleCapacities(edges []edgeLoad) {
	var viewerCount, capacity int
	for _, edge := range edges {
		if edge.isUsable() {
			viewerCount, capacity = viewerCount+edge.load.ViewerCount, capacity+edge.viewerCapacity
		}
	}
	if capacity > 0 && viewerCount >= capacity {
		for index := range edges {
			edges[index].viewerCapacity = edges[index].viewerCapacity * int((1+overloadShare)*float64(viewerCount)) / capacity
		}
	}
}

func interleaveZones(edges []*edgeLoad) []*edgeLoad {
	return topology.InterleaveZones(edges, func(edge *edgeLoad) string { return edge.node.Zone })
}
