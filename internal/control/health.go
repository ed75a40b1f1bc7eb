package control

import (
	"fmt"
	"slices"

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
	// maxStallShare is taken of at least minPlayerReportCount reports, so that one viewer's stall is not an incident.
	maxStallShare        = 0.05
	minPlayerReportCount = 100
)

// state returns the cached log state of a channel. The state of a deleted channel of the same name does not count.
func (a *API) state(channel channelEntry) partlog.State {
	if state := a.States.Cached(channel.Key).Value; state.ChannelID == channel.Value.ID {
		return state
	}
	return partlog.State{}
}

// buildTrees groups the nodes' reports by channel, in the direction of the media. onlyName, if not empty, selects one channel.
func (a *API) buildTrees(onlyName string) map[string][]admin.TreeNode {
	trees := make(map[string][]admin.TreeNode)
	for _, role := range []topology.Role{topology.RoleIngest, topology.RoleOrigin, topology.RoleRelay, topology.RoleEdge} {
		for _, node := range a.Directory.ListNodes(role) {
			report := a.GetReport(node.Name)
			if report == nil {
				continue
			}
			for name, channel := range report.Channels {
				if onlyName == "" || name == onlyName {
					trees[name] = append(trees[name], admin.TreeNode{Name: node.Name, Role: role, Channel: channel})
				}
			}
		}
	}
	return trees
}

func (a *API) describeChannel(entry channelEntry, tree []admin.TreeNode) admin.Channel {
	state := a.state(entry)
	channel := admin.Channel{
		Name: entry.Key, CreatedAt: entry.Value.CreatedAt, StreamKeys: []admin.StreamKey{}, Settings: entry.Value.Settings,
		IsLive: state.IsLive(), Writer: state.WriterName(), Stores: state.ListStoreNames(), Ladder: state.Ladder,
		State: classifyBroadcast(state), RequiresToken: a.TokenKeys != nil && !entry.Value.Settings.IsPublic,
		Health: diagnoseChannel(state, tree),
	}
	channel.Health = a.attributeToDisk(channel.Health, channel.Stores)
	for _, key := range entry.Value.StreamKeys {
		channel.StreamKeys = append(channel.StreamKeys, admin.StreamKey{ID: key.ID(), CreatedAt: key.CreatedAt})
	}
	for _, node := range tree {
		channel.ViewerCount += node.ViewerCount
	}
	return channel
}

// attributeToDisk names a store's disk as the cause of a fault of the cluster, if it cannot be written.
func (a *API) attributeToDisk(health admin.Health, storeNames []string) admin.Health {
	for _, name := range storeNames {
		if report := a.GetReport(name); health.State == admin.HealthCluster && report != nil && report.DiskFault != "" {
			return admin.Health{State: health.State, Reason: fmt.Sprintf("the disk of %s %s", name, report.DiskFault)}
		}
	}
	return health
}

// diagnoseChannel attributes a problem to one stage. A fault also shows in every later stage, so the first one counts.
func diagnoseChannel(state partlog.State, tree []admin.TreeNode) admin.Health {
	newHealth := func(state admin.HealthState, format string, arguments ...any) admin.Health {
		return admin.Health{State: state, Reason: fmt.Sprintf(format, arguments...)}
	}
	if !state.IsLive() {
		return admin.Health{State: admin.HealthOffline}
	}
	writerName := state.WriterName()
	index := slices.IndexFunc(tree, func(node admin.TreeNode) bool { return node.Name == writerName && node.Writer != nil })
	if index < 0 {
		return newHealth(admin.HealthCluster, "the writer %s is not reporting", writerName)
	}
	// Slow commits come before the host, because a writer that cannot commit disconnects its encoder.
	switch writer := tree[index].Writer; {
	case writer.CommitDelaySeconds > maxCommitDelaySeconds:
		return newHealth(admin.HealthCluster, "commits on %s take %.1f s", writerName, writer.CommitDelaySeconds)
	case !writer.HasEncoder:
		return newHealth(admin.HealthHost, "the encoder is not connected")
	case writer.FrameAgeSeconds > maxFrameAgeSeconds:
		return newHealth(admin.HealthHost, "the encoder has sent no frame for %.1f s", writer.FrameAgeSeconds)
	case writer.LongestFrameIntervalSeconds > maxFrameAgeSeconds:
		return newHealth(admin.HealthHost, "the encoder's frames arrive in bursts, up to %.1f s apart", writer.LongestFrameIntervalSeconds)
	}
	reportCount, stallCount := 0, 0
	for _, node := range tree {
		if node.IsStale {
			return newHealth(admin.HealthCluster, "%s cannot confirm that it has the newest part", node.Name)
		}
		reportCount += node.PlayerReportCount
		stallCount += node.PlayerStallCount
	}
	if stallShare := float64(stallCount) / float64(max(reportCount, minPlayerReportCount)); stallShare > maxStallShare {
		return newHealth(admin.HealthNetwork, "parts reach the edges on time, but %.0f%% of player reports show a stall", 100*stallShare)
	}
	return diagnoseIngest(tree)
}
