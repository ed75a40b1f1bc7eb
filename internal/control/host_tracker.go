package control

import (
	"context"
	"time"

	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/wait"
)

// maxReportSkew bounds the time for which a writer's report shows frames of a connection that has ended.
const maxReportSkew = 3 * time.Second

// hostConnection names the process that ends a host's connection, or did so until that process failed, drained or was cut off. A
// writer cannot tell such a failure from a host that has left.
type hostConnection struct {
	node       topology.Node
	reportedAt time.Time
	// wasIsolated means that node has been cut off from the origins since reportedAt.
	wasIsolated bool
}

// TrackHosts follows the hosts' connections until ctx ends.
func (a *API) TrackHosts(ctx context.Context) {
	for wait.Sleep(ctx, status.ReportInterval) {
		a.updateHostConnections(time.Now())
	}
}

// updateHostConnections reads the nodes' current reports.
func (a *API) updateHostConnections(now time.Time) {
	hasFrames := map[string]bool{}
	for node, report := range a.listReports(topology.RoleIngest, topology.RoleOrigin) {
		for name, channel := range report.Channels {
			if channel.Ingest != nil {
				a.hostConnections.Store(name, hostConnection{node: node, reportedAt: now})
			}
			hasFrames[name] = hasFrames[name] || channel.Writer != nil && isReceivingFrames(channel.Writer)
		}
	}
	for _, report := range a.listReports(topology.RoleControl) {
		for name, process := range report.StoppedHostNodes {
			a.hostConnections.LoadOrStore(name, hostConnection{node: topology.Node{Name: process.NodeName, BootID: process.BootID}})
		}
	}
	for key, value := range a.hostConnections.Range {
		name, connection := key.(string), value.(hostConnection)
		if report := a.GetReport(connection.node.Name); report != nil && report.BootID == connection.node.BootID && report.IsIsolated {
			connection.wasIsolated = true
			a.hostConnections.Store(name, connection)
		}
		isExplained := hasFrames[name] || !a.hasNodeFailed(connection) || !a.States.Cached(name).Value.IsLive()
		if isExplained && now.Sub(connection.reportedAt) > maxReportSkew || !connection.wasIsolated && a.hasHostLeft(name, connection.node) {
			a.hostConnections.Delete(name)
		}
	}
}

// hasHostLeft reports whether an ingest node has outlasted the channel's connection. An origin closes it when it drains.
func (a *API) hasHostLeft(channelName string, node topology.Node) bool {
	report := a.GetReport(node.Name)
	return node.Role == topology.RoleIngest && report != nil && report.BootID == node.BootID && report.Channels[channelName].Ingest == nil
}

func (a *API) hasStopped(node topology.Node) bool {
	current, isListed := a.Directory.FindNode(node.Name)
	return !isListed || current.BootID != node.BootID || a.GetReport(node.Name) == nil
}

func (a *API) hasNodeFailed(connection hostConnection) bool {
	return connection.wasIsolated || a.hasStopped(connection.node)
}

// findStoppedHostNode returns the name of the node whose stop or isolation disconnected the channel's host, or "".
func (a *API) findStoppedHostNode(channelName string) (nodeName string, wasIsolated bool) {
	if value, isFound := a.hostConnections.Load(channelName); isFound && a.hasNodeFailed(value.(hostConnection)) {
		return value.(hostConnection).node.Name, value.(hostConnection).wasIsolated
	}
	return "", false
}

// FillReport implements status.Source. A control node that starts after a host's node has stopped learns of it this way.
func (a *API) FillReport(report *status.Report) {
	report.StoppedHostNodes = map[string]status.Process{}
	for name, value := range a.hostConnections.Range {
		if node := value.(hostConnection).node; a.hasNodeFailed(value.(hostConnection)) {
			report.StoppedHostNodes[name.(string)] = status.Process{NodeName: node.Name, BootID: node.BootID}
		}
	}
}
