package control

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/partlog/replication"
)

func (a *API) listNodes(*http.Request, noBody) (admin.NodeList, error) { return a.describeNodes(), nil }

func (a *API) describeNodes() admin.NodeList {
	nodes, roles, isRegistered := []admin.Node{}, topology.ListRoles(), map[string]bool{}
	for _, role := range roles {
		for _, registration := range a.Directory.ListNodes(role) {
			nodes, isRegistered[registration.Name] = append(nodes, a.describeNode(registration)), true
		}
	}
	for _, entry := range a.Roster.ListCached() {
		if !isRegistered[entry.Value.Name] {
			nodes = append(nodes, admin.Node{Node: entry.Value, State: admin.NodeDown})
		}
	}
	slices.SortFunc(nodes, func(a, b admin.Node) int {
		return cmp.Or(slices.Index(roles, a.Role)-slices.Index(roles, b.Role), cmp.Compare(a.Name, b.Name))
	})
	return admin.NodeList{Nodes: nodes, IsCurrent: a.Directory.IsCurrent()}
}

func (a *API) describeNode(registration topology.Node) admin.Node {
	node := admin.Node{Node: registration, State: admin.NodeUnreachable}
	if report := a.GetReport(node.Name); report != nil {
		node.State, node.IsReporting, node.CPUCores, node.ChannelCount = admin.NodeUp, true, report.CPUCores, report.CountChannels()
		node.ViewerCount, node.ViewerCapacity = report.ViewerCount, report.ViewerCapacity
	}
	if node.IsDraining {
		node.State = admin.NodeDraining
	}
	return node
}

// ListRunningNodes is a metadata.RunningNodes.
func (a *API) ListRunningNodes(role topology.Role, isSelected func(topology.Node) bool) (running []topology.Node) {
	for _, node := range a.Directory.ListNodes(role) {
		if node.IsDraining || !isSelected(node) {
			continue
		}
		if report := a.GetReport(node.Name); report != nil && report.BootID == node.BootID {
			running = append(running, node)
		}
	}
	return running
}

// removeNode records that a node is permanently lost. Doing so for a running origin would defeat the fencing of its
// writers, so a registered node is refused.
func (a *API) removeNode(request *http.Request) error {
	ctx, name := request.Context(), request.PathValue("name")
	errRegistered := newError(http.StatusConflict, "node %q is still registered; stop it, and wait for its lease to expire", name)
	isMember := a.EtcdMember != nil && a.EtcdMember.RemoveOnlyPeer(ctx, name) // All that follows needs a quorum.
	confirmation, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	if err := a.Directory.WaitUntilConfirmed(confirmation); err != nil {
		return err
	}
	roster := a.Roster.ListCached()
	if _, isListed := a.Directory.FindNode(name); isListed {
		return errRegistered
	}
	removedCount, err := replication.RemoveStore(ctx, a.States, name)
	if err != nil {
		return err
	}
	if a.EtcdMember != nil && !isMember {
		isMember, err = a.EtcdMember.RemoveNode(ctx, name)
		if errors.Is(err, metadata.ErrMemberIsRunning) {
			return newError(http.StatusConflict, "the etcd member of node %q is still running; stop it", name)
		}
		if err != nil {
			return err
		}
	}
	if isMember {
		removedCount++
	}
	for _, entry := range roster {
		if entry.Value.Name != name {
			continue
		}
		if isAbsent, err := a.Roster.CompareAndDelete(ctx, entry.Key, entry.Revision); !isAbsent {
			return cmp.Or[error](err, errRegistered)
		}
		removedCount++
	}
	if removedCount == 0 {
		return newError(http.StatusNotFound, "no node named %.200q is down, and no channel is waiting for it", name)
	}
	_ = waitUntilConfirmed(ctx, a.Roster) // The next list omits the node, unless etcd has just failed.
	return nil
}
