package metadata

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/cluster/topology"
)

const rosterTableName = "roster"

// Roster has each node that has registered and has not completed a drain since, keyed by role and name. Its keys have no
// lease, so a node that is in the Roster but not in the Directory has failed. Only control nodes watch all of it.
type Roster = Table[topology.Node]

// NewRoster returns the table of the nodes that are expected to run.
func NewRoster(client *Client) *Roster { return NewTable[topology.Node](client, rosterTableName) }

func selectRosterTable(role topology.Role) string { return rosterTableName + "/" + string(role) }

func newRoleRoster(client *Client, role topology.Role) *Roster {
	return NewTable[topology.Node](client, selectRosterTable(role))
}

// RestoreRoster adds the nodes that roster lacks. roles is keyed by their names.
func RestoreRoster(ctx context.Context, roster *Roster, roles map[string]topology.Role) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(restoreConcurrency)
	for name, role := range roles {
		if key := string(role) + "/" + name; !roster.Cached(key).Exists() {
			group.Go(func() error {
				_, _, err := roster.CompareAndSwap(ctx, key, 0, topology.Node{Name: name, Role: role})
				return err
			})
		}
	}
	return group.Wait()
}

// OriginRoster lists the origins of the Roster. It reads etcd only from its first use on, because most nodes never need it.
type OriginRoster struct {
	directory *Directory
	used      chan struct{}
	markUsed  func()
}

// NewOriginRoster returns a roster that is empty until Run has loaded it.
func NewOriginRoster(client *Client) *OriginRoster {
	used := make(chan struct{})
	return &OriginRoster{newDirectory(client, selectRosterTable(topology.RoleOrigin)), used, sync.OnceFunc(func() { close(used) })}
}

// Run maintains the roster until ctx ends.
func (r *OriginRoster) Run(ctx context.Context) {
	select {
	case <-r.used:
		r.directory.Run(ctx)
	case <-ctx.Done():
	}
}

// ListOrigins does not block. Its result is sorted by name.
func (r *OriginRoster) ListOrigins() []topology.Node {
	r.markUsed()
	return r.directory.ListNodes(topology.RoleOrigin)
}
