package control

import (
	"context"
	"maps"
	"net/http"
	"slices"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
)

// A control node that is cut off during a recovery accepts admin tokens from its cache, so a backup names the control nodes,
// for which revocations wait.

func (a *API) readNodeRoles(ctx context.Context, revision int64) (map[string]topology.Role, error) {
	entries, _, err := a.Roster.ListAtRevision(ctx, revision)
	roles := map[string]topology.Role{}
	for _, entry := range entries {
		if entry.Value.Role == topology.RoleControl && topology.IsValidLabel(entry.Value.Name) {
			roles[entry.Value.Name] = entry.Value.Role
		}
	}
	return roles, err
}

func validateNodeRoles(roles map[string]topology.Role) error {
	for name, role := range roles {
		if !topology.IsValidLabel(name) || !slices.Contains(topology.ListRoles(), role) {
			return newError(http.StatusBadRequest, "backup: node_roles has %.200q with the role %.20q, expected a node's name and role", name, role)
		}
	}
	return nil
}

// restoreRoster must precede the restore of the channels. It applies only to a recovery, so that a later restore does not undo "node remove".
func (a *API) restoreRoster(ctx context.Context, backup admin.Backup) error {
	if len(backup.Channels) == 0 || a.continuesBackup(backup) {
		return nil
	}
	// A backup of an earlier release also names edges and routers, for which nothing waits.
	maps.DeleteFunc(backup.NodeRoles, func(_ string, role topology.Role) bool { return role != topology.RoleControl })
	return metadata.RestoreRoster(ctx, a.Roster, backup.NodeRoles)
}
