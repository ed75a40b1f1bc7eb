package control

import (
	"cmp"
	"fmt"
	"slices"

	"vaselka/internal/cluster/status"
	"vaselka/internal/control/admin"
)

// addBackupHealth describes a channel's second encoder. It never changes the state, which is that of the stream on the air.
// writer may be nil.
func addBackupHealth(health admin.Health, tree []admin.TreeNode, writer *status.Writer) admin.Health {
	state, reason := diagnoseBackup(tree, writer)
	if health.Backup = state; reason != "" && health.Reason != "" {
		health.Reason += "; " + reason
	}
	health.Reason = cmp.Or(health.Reason, reason)
	return health
}

func diagnoseBackup(tree []admin.TreeNode, writer *status.Writer) (state admin.BackupState, reason string) {
	waitingIndex := slices.IndexFunc(tree, func(node admin.TreeNode) bool { return node.StandbyIngest != nil })
	isOnAir := writer != nil && writer.Session.IsBackup && writer.Session.EndCause == ""
	switch {
	case isOnAir && writer.Standby != nil && writer.Standby.IsReady:
		return admin.BackupOnAirWithStandby, fmt.Sprintf("the backup stream is on the air, and the primary stands by on %s", writer.Standby.NodeName)
	case isOnAir:
		return admin.BackupOnAir, "the backup stream is on the air, and no other stream is ready"
	case writer != nil && writer.Session.IsBackup: // Both have left, or the primary is about to take over.
	case writer != nil && writer.Standby != nil && writer.Standby.IsReady:
		return admin.BackupReady, fmt.Sprintf("a backup stream is ready on %s", writer.Standby.NodeName)
	case writer != nil && writer.Standby != nil:
		return admin.BackupNotReady, fmt.Sprintf("the backup stream on %s sends no video", writer.Standby.NodeName)
	case waitingIndex >= 0:
		return admin.BackupNotReady, fmt.Sprintf("the backup stream on %s has not joined a broadcast", tree[waitingIndex].Name)
	}
	return "", ""
}
