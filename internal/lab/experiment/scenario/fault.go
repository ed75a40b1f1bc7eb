package scenario

import (
	"fmt"
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
)

// Action is the kind of a fault.
type Action string

// Faults of nodes, which take targets.
const (
	ActionKill      Action = "kill"
	ActionPowerLoss Action = "power_loss"
	ActionPause     Action = "pause"
	ActionPartition Action = "partition"
	ActionDrain     Action = "drain"
	ActionFullDisk  Action = "full_disk"
	ActionSlowDisk  Action = "slow_disk"
	ActionBacklog   Action = "backlog"
	ActionDelay     Action = "delay"
	ActionThrottle  Action = "throttle"
	ActionLimitCPU  Action = "limit_cpu"
	ActionRestore   Action = "restore"
)

// Faults of a channel's host; ActionChurn, which runs short broadcasts on other channels; and ActionRandom, which
// draws from the faults of nodes and hosts.
const (
	ActionStallUplink     Action = "stall_uplink"
	ActionShapeUplink     Action = "shape_uplink"
	ActionResetConnection Action = "reset_connection"
	ActionRestartEncoder  Action = "restart_encoder"
	ActionSecondEncoder   Action = "second_encoder"
	ActionStopRung        Action = "stop_rung"
	ActionOmitKeyframe    Action = "omit_keyframe"
	ActionRecreateChannel Action = "recreate_channel"
	ActionRotateKey       Action = "rotate_key"
	ActionPostCues        Action = "post_cues"
	ActionChurn           Action = "churn"
	ActionRandom          Action = "random"
)

// Faults of the archive's store, which run beside the later entries.
const (
	ActionFailArchive          Action = "fail_archive"
	ActionHangArchive          Action = "hang_archive"
	ActionLoseArchiveResponses Action = "lose_archive_responses"
)

// IsArchiveFault reports whether the action applies to the archive's store.
func (a Action) IsArchiveFault() bool {
	return a == ActionFailArchive || a == ActionHangArchive || a == ActionLoseArchiveResponses
}

// Changes that are made during another fault, and that must still hold after it.
const (
	// ActionRevokeKey revokes the key of an encoder that keeps trying it.
	ActionRevokeKey Action = "revoke_key"
	// ActionSellOut ends a deal that began before the fault, and later requests its start again.
	ActionSellOut Action = "sell_out"
	// ActionEndBroadcast stops the encoder and ends its broadcast.
	ActionEndBroadcast Action = "end_broadcast"
)

var (
	nodeActions = []Action{
		ActionKill, ActionPowerLoss, ActionPause, ActionPartition, ActionDrain, ActionFullDisk, ActionSlowDisk, ActionBacklog,
		ActionDelay, ActionThrottle, ActionLimitCPU, ActionRestore,
	}
	otherActions = []Action{
		ActionStallUplink, ActionShapeUplink, ActionResetConnection, ActionRestartEncoder, ActionSecondEncoder, ActionStopRung,
		ActionOmitKeyframe, ActionRecreateChannel, ActionRotateKey, ActionPostCues, ActionChurn, ActionRandom,
		ActionFailArchive, ActionHangArchive, ActionLoseArchiveResponses,
	}
)

// HasTargets reports whether the action applies to nodes.
func (a Action) HasTargets() bool { return slices.Contains(nodeActions, a) }

// Target selects nodes when a fault starts. A target that is listed twice selects two nodes.
type Target string

// The targets. The first four are relative to the fault's channel.
const (
	TargetWriter Target = "writer"
	// TargetStore is a store other than the writer.
	TargetStore Target = "store"
	// TargetSuccessor is the origin to which the encoder connects next. It is hit during its takeover.
	TargetSuccessor Target = "successor"
	// TargetIngest is the node to which the host is connected.
	TargetIngest   Target = "ingest"
	TargetRelay    Target = "relay"
	TargetEdge     Target = "edge"
	TargetRouter   Target = "router"
	TargetControl  Target = "control"
	TargetArchiver Target = "archiver"
	// TargetLeader is the control node that leads etcd.
	TargetLeader Target = "leader"
	// TargetZone is every node in the writer's zone.
	TargetZone Target = "zone"
	// TargetRegion is every node in the writer's region.
	TargetRegion Target = "region"
	// TargetOrigins is every origin.
	TargetOrigins Target = "origins"
	TargetAll     Target = "all"
)

// Direction is the traffic that a partition drops, as seen from its targets.
type Direction string

// The directions. DirectionCluster drops traffic to and from other nodes, but not that of viewers and encoders.
const (
	DirectionBoth     Direction = "both"
	DirectionInbound  Direction = "inbound"
	DirectionOutbound Direction = "outbound"
	DirectionCluster  Direction = "cluster"
)

// DiskState is the content with which a killed origin's disk comes back.
type DiskState string

// The disk states.
const (
	DiskIntact  DiskState = "intact"
	DiskEmpty   DiskState = "empty"
	DiskOld     DiskState = "old"
	DiskCorrupt DiskState = "corrupt"
)

// Fault is one entry of Scenario.Faults.
type Fault struct {
	Action  Action   `yaml:"action"`
	Targets []Target `yaml:"targets"`
	// At is the earliest start.
	At time.Duration `yaml:"at"`
	// Duration is the time until the fault is undone, for example by restarting a killed node.
	Duration time.Duration `yaml:"duration"`
	// RepeatCount is the number of injections, 1 by default. Repetitions cycle through the part indexes.
	RepeatCount int `yaml:"repeat"`
	// Channel is the number of the channel that the fault is aimed at. By default repetitions take turns.
	Channel   int       `yaml:"channel"`
	Direction Direction `yaml:"direction"`
	Disk      DiskState `yaml:"disk"`
	// Peers limits a partition or a delay to the traffic between the targets and the nodes of these roles or regions.
	Peers []string `yaml:"peers"`
	// Delay is what ActionDelay adds to each packet.
	Delay time.Duration `yaml:"delay"`
	// CPUShare is the share of its recent CPU time that ActionLimitCPU leaves to each target.
	CPUShare float64 `yaml:"cpu_share"`
	// During is an action on the channel that starts with the fault.
	During Action `yaml:"during"`
	// Steps are those of ActionShapeUplink.
	Steps []UplinkStep `yaml:"steps"`
	// FrameRate, ClockOffset and DriftPPM describe the session that ActionRestartEncoder starts.
	FrameRate   float64       `yaml:"frame_rate"`
	ClockOffset time.Duration `yaml:"clock_offset"`
	DriftPPM    int           `yaml:"drift_ppm"`
}

func (s *Scenario) validateFault(v *validator, index int) {
	const minFrameRate, maxFrameRate, maxDriftPPM, maxRepeatCount = 15, 60, 100_000, 10_000
	fault, path := s.Faults[index], fmt.Sprintf("faults[%d].", index)
	requireOneOf(v, path+"action", fault.Action, slices.Concat(nodeActions, otherActions)...)
	requireRange(v, path+"at", fault.At, 0, s.Duration)
	requireRange(v, path+"duration", fault.Duration, 0, s.Duration)
	requireRange(v, path+"repeat", fault.RepeatCount, 0, maxRepeatCount)
	requireRange(v, path+"channel", fault.Channel, 0, max(0, s.Channels.CountSynthetic()))
	if fault.Action.HasTargets() {
		v.require(len(fault.Targets) > 0, path+"targets", "empty", "a list such as [writer]")
	}
	if fault.Action.IsArchiveFault() {
		v.require(s.Cluster.ArchiverCount > 0, path+"action", fault.Action, "another action, because cluster.archivers is 0")
	}
	if fault.Action == ActionRandom || fault.Action == ActionChurn || fault.Action.IsArchiveFault() {
		v.require(fault.Duration > 0, path+"duration", fault.Duration, "the time for which the action goes on")
	}
	for targetIndex, target := range fault.Targets {
		requireOneOf(v, fmt.Sprintf("%stargets[%d]", path, targetIndex), target, TargetWriter, TargetStore,
			TargetSuccessor, TargetIngest, TargetRelay, TargetEdge, TargetRouter, TargetControl, TargetArchiver,
			TargetLeader, TargetZone, TargetRegion, TargetOrigins, TargetAll)
	}
	isSet := func(key string, actions ...Action) bool {
		_, isPresent := v.lines[path+key]
		v.require(!isPresent || slices.Contains(actions, fault.Action), path+key, "set", fmt.Sprintf("only with action %v", actions))
		return isPresent
	}
	isSet("targets", nodeActions...)
	isSet("clock_offset", ActionRestartEncoder)
	if isSet("direction", ActionPartition, ActionDelay) {
		requireOneOf(v, path+"direction", fault.Direction, DirectionBoth, DirectionInbound, DirectionOutbound, DirectionCluster)
	}
	isSet("peers", ActionPartition, ActionDelay)
	groups := []string{string(topology.RoleControl), string(topology.RoleOrigin), string(topology.RoleRelay), string(topology.RoleEdge), string(topology.RoleRouter)}
	for regionIndex := range min(s.Cluster.RegionCount, maxNodeCount) {
		groups = append(groups, fmt.Sprint("region-", regionIndex+1))
	}
	for peerIndex, group := range fault.Peers {
		requireOneOf(v, fmt.Sprintf("%speers[%d]", path, peerIndex), group, groups...)
	}
	if isSet("during", ActionPartition, ActionDelay, ActionPause, ActionKill) {
		requireOneOf(v, path+"during", fault.During,
			ActionRecreateChannel, ActionRotateKey, ActionPostCues, ActionRevokeKey, ActionSellOut, ActionEndBroadcast)
	}
	if isSet("steps", ActionShapeUplink) || fault.Action == ActionShapeUplink {
		s.validateUplinkSteps(v, path+"steps", fault.Steps)
		v.require(s.Channels.Uplink == nil, path+"action", fault.Action, "another action, because channels.uplink is set")
	}
	if isSet("delay", ActionDelay) || fault.Action == ActionDelay {
		requireRange(v, path+"delay", fault.Delay, time.Millisecond, s.Duration)
	}
	if isSet("cpu_share", ActionLimitCPU) || fault.Action == ActionLimitCPU {
		requireRange(v, path+"cpu_share", fault.CPUShare, 0.01, 1)
	}
	if fault.Action == ActionRestore {
		v.require(slices.Equal(fault.Targets, []Target{TargetAll}), path+"targets", fault.Targets, "[all]")
	}
	if isSet("disk", ActionKill) {
		requireOneOf(v, path+"disk", fault.Disk, DiskIntact, DiskEmpty, DiskOld, DiskCorrupt)
	}
	if isSet("frame_rate", ActionRestartEncoder) {
		requireRange(v, path+"frame_rate", fault.FrameRate, minFrameRate, maxFrameRate)
	}
	if isSet("drift_ppm", ActionRestartEncoder) {
		requireRange(v, path+"drift_ppm", fault.DriftPPM, -maxDriftPPM, maxDriftPPM)
	}
}
