package chaos

import (
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/experiment/scenario"
)

// The targets that docs/reference/promises.md states.
const (
	crashPartInterval    = 400 * time.Millisecond
	silencePartInterval  = 800 * time.Millisecond
	edgeFailoverTime     = 1500 * time.Millisecond
	recoveryTime         = 3 * time.Second
	hostReleaseTime      = 5 * time.Second
	overloadRecoveryTime = 10 * time.Second
	// With several regions, a takeover may wait for a distant leader of etcd.
	regionalPartInterval     = time.Second
	regionalZonePartInterval = 1500 * time.Millisecond
	lostRegionPartInterval   = 3500 * time.Millisecond
	// failedLinkTime is the time in which media takes the way through a third region.
	failedLinkTime = 5 * time.Second
)

// limits returns the targets for the injection's effect.
func (j *injection) limits() history.Limits {
	limits := j.findLimitsInOneRegion()
	switch {
	case j.isRegionFault() && len(j.fault.Peers) > 0:
		return history.Limits{PartInterval: crashPartInterval, ViewerInterval: failedLinkTime, IsLossless: true}
	case j.isRegionFault():
		return history.Limits{PartInterval: lostRegionPartInterval, OtherPartInterval: crashPartInterval}
	case j.scenario.Cluster.RegionCount > 1 && slices.Equal(j.fault.Targets, []scenario.Target{scenario.TargetWriter, scenario.TargetLeader}):
		return history.Limits{PartInterval: regionalZonePartInterval, IsLossless: true}
	case j.scenario.Cluster.RegionCount < 2 || !limits.IsLossless || limits.PartInterval == 0:
	case slices.Contains(j.fault.Targets, scenario.TargetZone):
		limits.PartInterval = regionalZonePartInterval
	default:
		limits.PartInterval = regionalPartInterval
	}
	return limits
}

// isRegionFault reports whether one of three or more regions stops, or loses links.
func (j *injection) isRegionFault() bool {
	isLoss := slices.Contains([]scenario.Action{scenario.ActionKill, scenario.ActionPowerLoss, scenario.ActionPause, scenario.ActionPartition}, j.fault.Action)
	return isLoss && j.scenario.Cluster.RegionCount > 2 && slices.Equal(j.fault.Targets, []scenario.Target{scenario.TargetRegion})
}

func (j *injection) findLimitsInOneRegion() history.Limits {
	action := j.fault.Action
	isCrash := action == scenario.ActionKill || action == scenario.ActionPowerLoss
	originCount := len(filterRole(j.nodes, topology.RoleOrigin))
	hasIngestNodes := j.scenario.Cluster.IngestCount > 0
	switch {
	case action == scenario.ActionDrain:
		return history.Limits{PartInterval: crashPartInterval, ViewerInterval: edgeFailoverTime, IsLossless: true}
	case action.IsArchiveFault(), len(j.nodes) > 0 && len(filterRole(j.nodes, topology.RoleArchiver)) == len(j.nodes) && (j.fault.During == "" || j.fault.During == scenario.ActionPostCues):
		return history.Limits{PartInterval: crashPartInterval, IsLossless: true, IsStallFree: true}
	case action == scenario.ActionShapeUplink:
		return history.Limits{PartInterval: findLongestSilence(j.fault.Steps) + recoveryTime, Recovery: recoveryTime}
	case !action.HasTargets(), j.fault.During != "" && j.fault.During != scenario.ActionPostCues && j.fault.During != scenario.ActionSellOut:
		return history.Limits{Recovery: recoveryTime}
	case j.fault.Direction == scenario.DirectionCluster && len(filterRole(j.nodes, topology.RoleIngest)) == len(j.nodes):
		return history.Limits{PartInterval: hostReleaseTime + recoveryTime}
	case slices.Equal(j.fault.Targets, []scenario.Target{scenario.TargetZone}) && j.scenario.Channels.RTMPCount+j.scenario.Channels.SRTCount == 0:
		return history.Limits{PartInterval: recoveryTime, Recovery: recoveryTime, IsLossless: true}
	case action == scenario.ActionThrottle, action == scenario.ActionLimitCPU:
		return history.Limits{Recovery: overloadRecoveryTime}
	case action == scenario.ActionDelay && len(j.fault.Peers) == 0 && originCount == 1 && hasIngestNodes:
		return history.Limits{PartInterval: silencePartInterval, IsLossless: true}
	case len(j.fault.Peers) > 0, action == scenario.ActionDelay:
		return history.Limits{PartInterval: recoveryTime}
	case originCount == 1 && j.scenario.Channels.RTMPCount > 0 && !hasIngestNodes, originCount <= 1 && len(filterRole(j.nodes, topology.RoleIngest)) > 0:
		return history.Limits{Recovery: recoveryTime} // An RTMP host depends on the node that it is connected to.
	case originCount > 1, originCount == 1 && len(filterRole(j.nodes, topology.RoleControl)) > 1, j.isRoleLost(topology.RoleEdge):
		return history.Limits{Recovery: recoveryTime}
	case len(j.nodes) == 1 && originCount == 1 && isCrash:
		return history.Limits{PartInterval: crashPartInterval, IsLossless: true, IsStallFree: true}
	case len(j.nodes) == 1 && originCount == 1 && (action == scenario.ActionPause || action == scenario.ActionPartition):
		return history.Limits{PartInterval: silencePartInterval, IsLossless: true, IsStallFree: true}
	case len(j.nodes) == 1 && j.nodes[0].Role == topology.RoleEdge:
		return history.Limits{ViewerInterval: edgeFailoverTime, IsLossless: true}
	}
	// The channel has the nodes that it needs throughout, so its recovery counts from the start of the fault.
	return history.Limits{PartInterval: recoveryTime}
}

// isRoleLost reports whether the fault hits every node of a role.
func (j *injection) isRoleLost(role topology.Role) bool {
	return len(filterRole(j.nodes, role)) == len(j.Cluster.ListNodes(role))
}

// listUnreachableServers returns the listeners that the fault keeps from answering viewers.
func (j *injection) listUnreachableServers() []string {
	if j.fault.Direction == scenario.DirectionCluster || j.fault.Action == scenario.ActionDrain ||
		j.fault.Action == scenario.ActionBacklog || len(j.fault.Peers) > 0 {
		return nil
	}
	var servers []string
	for _, edge := range filterRole(j.nodes, topology.RoleEdge) {
		servers = append(servers, edge.Address("http"), edge.Address("https"))
	}
	return servers
}

// recordDiskLoss reports whether the fault destroys a second disk within the time for which parts are kept.
func (j *injection) recordDiskLoss() bool {
	const retention = 20 * time.Second
	if j.fault.Disk == "" || j.fault.Disk == scenario.DiskIntact {
		return false
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	isSecond := len(filterRole(j.nodes, topology.RoleOrigin)) > 1 || time.Since(j.lastDiskLossTime) < retention
	j.lastDiskLossTime = time.Now()
	return isSecond
}
