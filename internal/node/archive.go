package node

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"vaselka/internal/archive"
	"vaselka/internal/archive/objectstore"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/wait"
)

func (c *commonConfig) addArchiveFlag(flags *pflag.FlagSet, role topology.Role) {
	if role.UsesArchive() {
		flags.StringVar(&c.archiveURL, "archive-url", "", "`URL` of the store of recordings: file:///DIRECTORY or s3://BUCKET/PREFIX")
	}
}

// openArchive leaves n.archive nil without --archive-url.
func (n *Node) openArchive() error {
	if n.config.archiveURL == "" {
		if n.self.Role == topology.RoleControl {
			n.addIdentityTask(n.markNoLegacyStore)
		}
		return nil
	}
	var registry objectstore.Registry
	if n.self.Role == topology.RoleControl || n.self.Role == topology.RoleArchiver {
		registry = metadata.NewStoreIdentities(n.etcd).SelectStore(n.config.archiveURL)
	}
	store, err := archive.OpenStore(n.config.archiveURL, registry)
	if err != nil {
		return fmt.Errorf("--archive-url: %w", err)
	}
	const measurementTimeout = time.Second
	ctx, cancel := context.WithTimeout(context.Background(), measurementTimeout)
	defer cancel()
	if useTime, _ := store.MeasureUseTime(ctx); !useTime.IsZero() { // A lower bound refuses no directory wrongly.
		n.self.StoreUseTime = useTime.UnixNano()
	}
	if n.archive = archive.New(store); registry != nil {
		n.addIdentityTask(store.EstablishIdentity)
	}
	return nil
}

// markNoLegacyStore lets a cluster of an earlier release that does not record accept an empty directory later.
func (n *Node) markNoLegacyStore(ctx context.Context) error {
	if err := metadata.NewChannels(n.etcd).CheckPopulated(ctx); err != nil {
		return err
	}
	if err := n.directory.WaitUntilConfirmed(ctx); err != nil || len(n.directory.ListNodes(topology.RoleArchiver)) > 0 {
		return err
	}
	return metadata.NewStoreIdentities(n.etcd).MarkNoLegacyStore(ctx)
}

// addIdentityTask retries attempt until it has succeeded. A request that needs the identity earlier reports its absence.
func (n *Node) addIdentityTask(attempt func(context.Context) error) {
	const retryInterval, attemptTimeout = time.Second, 10 * time.Second
	n.addTask(func(ctx context.Context) {
		for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, retryInterval) {
			attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
			err := attempt(attemptContext)
			if cancel(); err == nil {
				return
			}
			n.logger.Debug("the store's identity will be established later", "error", err)
		}
	})
}
