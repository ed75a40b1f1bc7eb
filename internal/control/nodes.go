package control

import (
	"net/http"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/partlog/replication"
)

func (a *API) listNodes(*http.Request, noBody) (admin.NodeList, error) { return a.describeNodes(), nil }

func (a *API) describeNodes() admin.NodeList {
	list := admin.NodeList{Nodes: []admin.Node{}, IsCurrent: a.Directory.IsCurrent()}
	for _, role := range topology.ListRoles() {
		for _, registration := range a.Directory.ListNodes(role) {
			node := admin.Node{Node: registration}
			if report := a.GetReport(node.Name); report != nil {
				node.IsReporting, node.CPUCores, node.ChannelCount = true, report.CPUCores, len(report.Channels)
				node.ViewerCount, node.ViewerCapacity = report.ViewerCount, report.ViewerCapacity
			}
			list.Nodes = append(list.Nodes, node)
		}
	}
	return list
}

// removeNode records that an origin is permanently lost. Doing so for a running one would defeat the fencing of its
// writers, so a registered node is refused.
func (a *API) removeNode(request *http.Request) error {
	name := request.PathValue("name")
	if _, isListed := a.Directory.FindNode(name); isListed {
		return newError(http.StatusConflict, "node %q is still registered; stop it, and wait for its lease to expire", name)
	}
	channelCount, err := replication.RemoveStore(request.Context(), a.States, name)
	if err == nil && channelCount == 0 {
		err = newError(http.StatusNotFound, "no channel is waiting for a store named %.200q", name)
	}
	return err
}
