package control

import (
	"context"
	"net/http"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
)

// A node that is cut off during a recovery serves from its caches, so a backup names the nodes that pending changes wait for.

func isConfirmingRole(role topology.Role) bool {
	return role == topology.RoleControl || role == topology.RoleEdge || role == topology.RoleRouter
}

func (a *API) readNodeRoles(ctx context.Context, revision int64) (map[string]topology.Role, error) {
	entries, _, err := a.Roster.ListAtRevision(ctx, revision)
	roles := map[string]topology.Role{}
	for _, entry := range entries {
		if isConfirmingRole(entry.Value.Role) && topology.IsValidLabel(entry.Value.Name) {
			roles[entry.Value.Name] = entry.Value.Role
		}
	}
	return roles, err
}

func validateNodeRoles(roles map[string]topology.Role) error {
	for name, role := range roles {
		if !topology.IsValidLabel(name) || !isConfirmingRole(role) {
			return newError(http.StatusBadRequest, "backup: node_roles has %.200q with the role %.20q, expected the name of a control node, edge or router", name, role)
		}
	}
	return nil
}

// restoreRoster must precede the restore of the channels. It applies only to a recovery, so that a later restore does not undo "node remove".
func (a *API) restoreRoster(ctx context.Context, backup admin.Backup) error {
	if len(backup.Channels) == 0 || a.continuesBackup(backup) {
		return nil
	}
	return metadata.RestoreRoster(ctx, a.Roster, backup.NodeRoles)
}
