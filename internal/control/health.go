package control

import (
	"iter"
	"math"
	"slices"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/partlog"
)

// state returns the cached log state of a channel. The state of a deleted channel of the same name does not count.
func (a *API) state(channel channelEntry) partlog.State {
	if state := a.States.Cached(channel.Key).Value; state.ChannelID == channel.Value.ID {
		return state
	}
	return partlog.State{}
}

// buildTrees groups the nodes' reports by channel, in the direction of the media. A nil selection has all channels.
func (a *API) buildTrees(selection *status.ChannelSelection) map[string][]admin.TreeNode {
	trees := make(map[string][]admin.TreeNode)
	for node, report := range a.listReports(topology.ListRoles()...) {
		for name, channel := range report.SelectChannels(selection) {
			trees[name] = append(trees[name], admin.TreeNode{Name: node.Name, Role: node.Role, Channel: channel})
		}
	}
	return trees
}

func (a *API) buildTree(channelName string) []admin.TreeNode {
	return a.buildTrees(status.NewChannelSelection(channelName))[channelName]
}

func (a *API) describeChannel(entry channelEntry, tree []admin.TreeNode) admin.Channel {
	state := a.state(entry)
	channel := admin.Channel{
		Name: entry.Key, ID: entry.Value.ID, CreatedAt: entry.Value.CreatedAt, StreamKeys: []admin.StreamKey{}, Settings: entry.Value.Settings,
		IsLive: state.IsLive(), Writer: state.WriterName(), Stores: state.ListStoreNames(), Ladder: state.Ladder,
		State: classifyBroadcast(state), RequiresToken: entry.Value.RequiresToken() || a.TokenKeys != nil && !entry.Value.Settings.IsPublic,
		Health: a.diagnoseHealth(state, tree),
	}
	if entry.Value.Settings.IsSuspended && channel.Health.State == admin.HealthOffline {
		channel.Health.Reason = metadata.ErrChannelSuspended.Error()
	}
	writer, _ := a.Directory.FindNode(channel.Writer)
	channel.Region = writer.Region
	for _, key := range entry.Value.StreamKeys {
		channel.StreamKeys = append(channel.StreamKeys, admin.StreamKey{ID: key.ID(), CreatedAt: key.CreatedAt.Truncate(time.Second)})
	}
	audience, viewerCount := sumAudience(tree)
	channel.ViewerCount, channel.DealReach = viewerCount, audience.EstimateDealReach()
	channel.UnstartedViewerCount = int(math.Round(audience.UnstartedViewerCount))
	return channel
}

// attributeToDisk names a store's disk as the cause of a fault of the cluster, if it cannot be written. Without two
// working disks it also explains an apparent fault of the host, because the writer then refuses the encoder.
func (a *API) attributeToDisk(health admin.Health, storeNames []string) admin.Health {
	var faults []admin.Health
	for _, name := range storeNames {
		if report := a.GetReport(name); report != nil && report.DiskFault != "" {
			faults = append(faults, newHealth(admin.HealthCluster, "the disk of %s %s", name, report.DiskFault))
		}
	}
	canCommit := len(storeNames)-len(faults) >= 2
	if len(faults) > 0 && (health.State == admin.HealthCluster || (health.State == admin.HealthHost || health.State == admin.HealthUnknown) && !canCommit) {
		return faults[0]
	}
	return health
}

func (a *API) diagnoseHealth(state partlog.State, tree []admin.TreeNode) admin.Health {
	evidence := channelEvidence{state: state, tree: tree}
	writer := findWriterReport(tree, state.WriterName())
	if writer != nil && !isReceivingFrames(writer) {
		evidence.hostNode = a.describeHostNode(writer.Session)
	}
	for _, role := range []topology.Role{topology.RoleRouter, topology.RoleEdge} {
		if state.IsLive() && !a.hasNodeUp(role) {
			evidence.missingRole = role
		}
	}
	if !state.IsLive() {
		writer = nil // It still reports the session of an ended broadcast.
	}
	return addBackupHealth(a.attributeToDisk(diagnoseChannel(evidence), state.ListStoreNames()), tree, writer)
}

func (a *API) hasNodeUp(role topology.Role) bool {
	return slices.ContainsFunc(a.Directory.ListNodes(role), func(node topology.Node) bool { return a.describeNode(node).State == admin.NodeUp })
}

// listReports yields each node of the given roles that has a current report.
func (a *API) listReports(roles ...topology.Role) iter.Seq2[topology.Node, *status.Report] {
	return func(yield func(topology.Node, *status.Report) bool) {
		for _, role := range roles {
			for _, node := range a.Directory.ListNodes(role) {
				if report := a.GetReport(node.Name); report != nil && !yield(node, report) {
					return
				}
			}
		}
	}
}
