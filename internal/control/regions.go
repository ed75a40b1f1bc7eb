package control

import (
	"cmp"
	"net/http"
	"slices"

	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
)

// listRegionNames returns, in order, the regions that have a registered node or are drained.
func (a *API) listRegionNames() []string {
	names := slices.Clone(a.DrainedRegions.ListCachedNames())
	for _, role := range topology.ListRoles() {
		for _, node := range a.Directory.ListNodes(role) {
			if node.Region != "" && !slices.Contains(names, node.Region) {
				names = append(names, node.Region)
			}
		}
	}
	slices.Sort(names)
	return names
}

func (a *API) listRegions(request *http.Request, _ noBody) (admin.RegionList, error) {
	_ = waitUntilConfirmed(request.Context(), a.DrainedRegions.Table) // Without etcd, the cache has what the nodes use.
	list := admin.RegionList{Regions: []admin.Region{}}
	for _, name := range a.listRegionNames() {
		list.Regions = append(list.Regions, a.describeRegion(name))
	}
	return list, nil
}

func (a *API) describeRegion(name string) admin.Region {
	region := admin.Region{Name: name, IsDrained: slices.Contains(a.DrainedRegions.ListCachedNames(), name), FixedHosts: []admin.FixedHost{}}
	// The counts come from etcd, because this control node may get no reports from nodes that run.
	isCounted := map[string]bool{}
	for _, role := range topology.ListRoles() {
		for _, node := range a.Directory.ListNodes(role) {
			if node.Region == name && role != topology.RoleControl {
				isCounted[node.Name] = true
			}
		}
	}
	region.NodeCount = len(isCounted)
	for _, entry := range a.States.ListCached() {
		if entry.Value.IsLive() && isCounted[entry.Value.WriterName()] {
			region.BroadcastCount++
		}
	}
	for node, report := range a.listReports(topology.ListRoles()...) {
		if !isCounted[node.Name] {
			continue
		}
		for channelName, channel := range report.SelectChannels(nil) {
			for _, input := range []*status.Ingest{channel.Ingest, channel.StandbyIngest} {
				if input != nil && input.Protocol != "whip" {
					region.FixedHosts = append(region.FixedHosts, admin.FixedHost{ChannelName: channelName, NodeName: node.Name, Protocol: input.Protocol})
				}
			}
		}
	}
	slices.SortStableFunc(region.FixedHosts, func(a, b admin.FixedHost) int { return cmp.Compare(a.ChannelName, b.ChannelName) })
	return region
}

func (a *API) updateRegion(request *http.Request, patch admin.RegionPatch) (admin.Region, error) {
	name := request.PathValue("name")
	if patch.IsDrained == nil {
		return admin.Region{}, newError(http.StatusBadRequest, "drained is missing, expected true or false")
	}
	names := a.listRegionNames()
	err := a.DrainedRegions.UpdateNames(request.Context(), func(drained []string) ([]string, error) {
		wasDrained := slices.Contains(drained, name)
		canTakeOver := func(other string) bool {
			return other != name && !slices.Contains(drained, other) && a.canServeShows(other, name)
		}
		switch {
		case !wasDrained && !slices.Contains(names, name):
			return nil, newError(http.StatusNotFound, "no node has the region %.200q, expected one of %q", name, names)
		case !*patch.IsDrained:
			return slices.DeleteFunc(drained, func(other string) bool { return other == name }), nil
		case wasDrained:
			return drained, nil
		case !slices.ContainsFunc(names, canTakeOver):
			return nil, newError(http.StatusConflict, "no other region can take over from %q, expected one with two origins whose disks work, and each of its other roles up", name)
		}
		return append(drained, name), nil
	})
	region := a.describeRegion(name)
	region.IsDrained = *patch.IsDrained
	return region, err
}

// canServeShows reports whether a region has two machines whose origins are up and have working disks, and a node of each role that hosts and viewers use in the replaced one.
func (a *API) canServeShows(region, replacedRegion string) bool {
	countUp := func(role topology.Role, name string) (count int) {
		for _, node := range a.Directory.ListNodes(role) {
			if node.Region == name && a.describeNode(node).State == admin.NodeUp {
				count++
			}
		}
		return count
	}
	isLacking := func(role topology.Role) bool { return countUp(role, replacedRegion) > 0 && countUp(role, region) == 0 }
	working := slices.DeleteFunc(slices.Clone(a.Directory.ListNodes(topology.RoleOrigin)), func(node topology.Node) bool {
		report := a.GetReport(node.Name)
		return report == nil || report.DiskFault != ""
	})
	return topology.SelectRegionOrigins(working, region) != nil &&
		!slices.ContainsFunc([]topology.Role{topology.RoleIngest, topology.RoleEdge, topology.RoleRouter, topology.RoleArchiver}, isLacking)
}

// checkChannelRegion refuses a region in which no broadcast could be written. region may be nil or empty.
func (a *API) checkChannelRegion(region *string) error {
	if region == nil || *region == "" || slices.Contains(a.DrainedRegions.ListCachedNames(), *region) ||
		slices.ContainsFunc(a.Directory.ListNodes(topology.RoleOrigin), func(node topology.Node) bool { return node.Region == *region }) {
		return nil
	}
	return newError(http.StatusBadRequest, "region is %.200q, which has no origin; the cluster's regions are %q", *region, a.listRegionNames())
}
