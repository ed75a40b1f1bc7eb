package control

import (
	"fmt"
	"math"
	"slices"

	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/partlog"
)

// Thresholds of diagnoseChannel.
const (
	// maxCommitDelaySeconds is ten times the usual p99, and a visible share of a viewer's buffer.
	maxCommitDelaySeconds = 0.3
	// maxFrameAgeSeconds exceeds two fragments of an encoder that sends every 200 ms.
	maxFrameAgeSeconds = 0.5
	// maxImpairedShare is taken of at least minSampleCount reports or viewers, so that one viewer is not an incident.
	maxImpairedShare = 0.05
	minSampleCount   = 100
	// maxLateShare is over twice what mobile networks cause. It is taken of at least minTimedViewerCount viewers.
	maxLateShare        = 0.25
	minTimedViewerCount = 10
)

// channelEvidence is what a control node knows about one channel.
type channelEvidence struct {
	state partlog.State
	tree  []admin.TreeNode
	// missingRole is a role that viewers need, and of which no node is up.
	missingRole topology.Role
	hostNode    hostNodeEvidence
}

func newHealth(state admin.HealthState, format string, arguments ...any) admin.Health {
	return admin.Health{State: state, Reason: fmt.Sprintf(format, arguments...)}
}

func isReceivingFrames(writer *status.Writer) bool {
	return writer.HasEncoder && writer.FrameAgeSeconds <= maxFrameAgeSeconds
}

// findWriterReport returns nil if the named node does not report that it writes the channel.
func findWriterReport(tree []admin.TreeNode, writerName string) *status.Writer {
	for _, node := range tree {
		if node.Name == writerName && node.Writer != nil {
			return node.Writer
		}
	}
	return nil
}

// diagnoseChannel attributes a problem to one stage. A fault also shows in every later stage, so the first one counts.
func diagnoseChannel(evidence channelEvidence) admin.Health {
	if !evidence.state.IsLive() {
		if index := slices.IndexFunc(evidence.tree, func(node admin.TreeNode) bool { return node.IsHostWaiting }); index >= 0 {
			return newHealth(admin.HealthOffline, "the host is connected, and waits because %s lacks CPU time", evidence.tree[index].Name)
		}
		return admin.Health{State: admin.HealthOffline}
	}
	tree, writerName := evidence.tree, evidence.state.WriterName()
	writer := findWriterReport(tree, writerName)
	if writer == nil {
		return newHealth(admin.HealthCluster, "the writer %s is not reporting", writerName)
	}
	// Slow commits come before the host, because a writer that cannot commit disconnects its encoder.
	health, sessionHealth := diagnoseIngest(tree, writer), diagnoseSession(evidence, writer)
	switch {
	case writer.IsSuspended:
		return newHealth(admin.HealthCluster, "%s lacks CPU time, and has suspended the channel in favour of those with more viewers", writerName)
	case writer.CommitDelaySeconds > maxCommitDelaySeconds:
		return newHealth(admin.HealthCluster, "commits on %s take %.1f s", writerName, writer.CommitDelaySeconds)
	case evidence.missingRole != "":
		return newHealth(admin.HealthCluster, "no %s is up", evidence.missingRole)
	case sessionHealth.State != admin.HealthOK:
		return sessionHealth
	case max(writer.FrameAgeSeconds, writer.LongestFrameIntervalSeconds) > maxFrameAgeSeconds:
		return diagnoseIrregularFrames(tree, writer, health)
	}
	if name := findStaleNode(tree); name != "" {
		return newHealth(admin.HealthCluster, "%s cannot confirm that it has the newest part", name)
	}
	if problem := describeAudienceProblem(sumAudience(tree)); problem != "" && health.State == admin.HealthOK {
		return newHealth(admin.HealthNetwork, "parts are committed on time, but %s", problem)
	}
	return health
}

// diagnoseIrregularFrames takes the result of diagnoseIngest.
func diagnoseIrregularFrames(tree []admin.TreeNode, writer *status.Writer, ingestHealth admin.Health) admin.Health {
	switch attributed := attributeFrameInterval(tree, writer); {
	case attributed.State == admin.HealthCluster:
		return attributed
	case ingestHealth.State != admin.HealthOK && isHostSending(tree, writer):
		return ingestHealth
	case attributed.State != admin.HealthHost:
		return attributed
	case writer.FrameAgeSeconds <= maxFrameAgeSeconds:
		return newHealth(admin.HealthHost, "the encoder's frames arrive in bursts, up to %.1f s apart", writer.LongestFrameIntervalSeconds)
	case ingestHealth.State == admin.HealthHost:
		return newHealth(admin.HealthHost, "the encoder has sent no frame for %.1f s; before that, %s", writer.FrameAgeSeconds, ingestHealth.Reason)
	}
	return newHealth(admin.HealthHost, "the encoder has sent no frame for %.1f s", writer.FrameAgeSeconds)
}

// findStaleNode returns the first stale node on the path to a stale edge, or "". Only the barriers of its edges keep a
// relay current, so one that is stale by itself has merely lost its viewers.
func findStaleNode(tree []admin.TreeNode) string {
	index := slices.IndexFunc(tree, func(node admin.TreeNode) bool { return node.Role == topology.RoleEdge && node.IsStale })
	if index < 0 {
		return ""
	}
	edge := tree[index]
	if slices.ContainsFunc(tree, func(node admin.TreeNode) bool { return node.Name == edge.Parent && node.IsStale }) {
		return edge.Parent
	}
	return edge.Name
}

func sumAudience(tree []admin.TreeNode) (audience status.Audience, viewerCount int) {
	for _, node := range tree {
		audience.Add(node.Audience)
		viewerCount += node.ViewerCount
	}
	return audience, viewerCount
}

func describeAudienceProblem(audience status.Audience, connectedCount int) string {
	// Viewers who reach no edge are not connected, but report to a router.
	unstartedCount := math.Round(audience.UnstartedViewerCount)
	viewerCount := max(float64(connectedCount), math.Round(audience.TimedViewerCount), unstartedCount)
	stallShare := float64(audience.PlayerStallCount) / float64(max(audience.PlayerReportCount, minSampleCount))
	switch {
	case unstartedCount > min(viewerCount/2, maxImpairedShare*max(viewerCount, minSampleCount)):
		return fmt.Sprintf("%.0f of %.0f viewers have had no picture", unstartedCount, viewerCount)
	case stallShare > maxImpairedShare:
		return fmt.Sprintf("%.0f%% of player reports show a stall", 100*stallShare)
	case audience.TimedViewerCount-audience.OnTimeViewerCount > maxLateShare*max(audience.TimedViewerCount, minTimedViewerCount):
		return fmt.Sprintf("the estimated deal reach is %.0f%%", 100**audience.EstimateDealReach())
	}
	return ""
}
