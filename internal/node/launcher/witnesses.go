package launcher

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/transport/wait"
)

// discardOrphanedWitnesses lets origins start if the data of every control node has been deleted. They would wait for a
// restore or a channel, which the caller can add only after Start.
func (c *Cluster) discardOrphanedWitnesses() (err error) {
	mayHaveData := func(control *Node) bool {
		_, err := os.Stat(filepath.Join(control.DataDirectory, "etcd", "member"))
		return !errors.Is(err, os.ErrNotExist)
	}
	if c.sharedControls != nil || slices.ContainsFunc(c.ListNodes(topology.RoleControl), mayHaveData) {
		return nil
	}
	for _, origin := range c.ListNodes(topology.RoleOrigin) {
		err = errors.Join(err, os.RemoveAll(metadata.GetWitnessPath(origin.DataDirectory)))
	}
	return err
}

// listRetiredOrigins returns the origins of an earlier run that this one lacks. They may be etcd's witnesses, and have nothing to
// verify, because one directory has the data of all nodes.
func (c *Cluster) listRetiredOrigins() (names []string) {
	entries, _ := os.ReadDir(string(c.directory)) // It has been locked.
	for _, entry := range entries {
		path := filepath.Join(string(c.directory), entry.Name())
		isInUse := slices.ContainsFunc(c.Nodes, func(node *Node) bool { return node.DataDirectory == path })
		if _, err := os.Stat(metadata.GetWitnessPath(path)); err == nil && !isInUse && c.sharedControls == nil {
			names = append(names, entry.Name())
		}
	}
	return names
}

// removeRetiredOrigins keeps changes from waiting for them. A removal is refused until the origin's lease has expired.
func (c *Cluster) removeRetiredOrigins(ctx context.Context) error {
	var group errgroup.Group
	for _, name := range c.listRetiredOrigins() {
		group.Go(func() error {
			for {
				err := c.Admin.RemoveNode(ctx, name)
				if refusal, isRefusal := errors.AsType[*admin.Error](err); err == nil || isRefusal && refusal.StatusCode == http.StatusNotFound {
					return os.Remove(metadata.GetWitnessPath(filepath.Join(string(c.directory), name)))
				}
				if !wait.Sleep(ctx, 200*time.Millisecond) {
					return fmt.Errorf("remove %s, which an earlier run had: %w", name, err)
				}
			}
		})
	}
	return group.Wait()
}
