package control

import (
	"slices"

	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
)

// hostNodeEvidence describes the process to which a broadcast's newest host has connected.
type hostNodeEvidence struct {
	// hasStopped means that the process does not report, or has been replaced.
	hasStopped, isIsolated bool
	// lacksAlternative means that it is an ingest node, and that none is up.
	lacksAlternative bool
}

func (a *API) describeHostNode(session media.HostSession) hostNodeEvidence {
	if session.NodeName == "" {
		return hostNodeEvidence{}
	}
	report := a.GetReport(session.NodeName)
	isRunning := report != nil && report.BootID == session.BootID
	return hostNodeEvidence{
		hasStopped: !isRunning, isIsolated: isRunning && report.IsIsolated,
		lacksAlternative: session.IsIngestNode && !a.hasNodeUp(topology.RoleIngest),
	}
}

// diagnoseSession explains why a writer gets no frames. It returns HealthOK if the host's connection is not the cause.
func diagnoseSession(evidence channelEvidence, writer *status.Writer) admin.Health {
	session, node := writer.Session, evidence.hostNode
	isOpen := session.EndCause == ""
	switch {
	case isReceivingFrames(writer):
	case session.EndCause == media.SessionNodeIsolated, isOpen && node.isIsolated:
		return newHealth(admin.HealthCluster, "the host lost its connection when %s was cut off from the origins", session.NodeName)
	case session.EndCause == media.SessionTranscoderFailed:
		return newHealth(admin.HealthCluster, "the host lost its connection when %s could not transcode its stream", session.NodeName)
	case isOpen && node.hasStopped:
		return newHealth(admin.HealthCluster, "the host lost its connection when %s stopped", session.NodeName)
	case writer.HasEncoder:
	case node.lacksAlternative:
		return newHealth(admin.HealthCluster, "no ingest node is up, so the host cannot reconnect")
	case session.EndCause == media.SessionHostLeft:
		return newHealth(admin.HealthHost, "the encoder is not connected")
	case session.EndCause == media.SessionInvalidInput:
		return newHealth(admin.HealthHost, "the encoder is not connected; %s disconnected it for invalid input", session.NodeName)
	case slices.ContainsFunc(evidence.tree, func(node admin.TreeNode) bool { return node.Name == session.NodeName && node.Ingest != nil }):
		return newHealth(admin.HealthCluster, "the host is connected to %s, which has no connection to the writer", session.NodeName)
	default:
		return newHealth(admin.HealthUnknown, "the encoder is not connected, and no node has recorded why")
	}
	return admin.Health{State: admin.HealthOK}
}
