//go:build e2e

package isolation

import (
	"context"
	"testing"

	"vaselka/e2e/harness"
	"vaselka/internal/node/launcher"
)

// isolation is a cluster with a well-behaved host, beside which offenders run one after the other.
type isolation struct {
	*launcher.Cluster
	// playbackURL is the bystanders' base URL. A test whose cluster requires tokens appends one.
	playbackURL string
}

func startIsolation(t *testing.T, config launcher.Config) *isolation {
	t.Helper()
	cluster := harness.StartCluster(t, config)
	harness.StartChannel(t, cluster, harness.BystanderChannel)
	return &isolation{cluster, cluster.PlaybackURL}
}

// requireNoHarm calls offend on the test's goroutine, with a context that ends after about 5 s. Meanwhile the
// bystanders must see no stall, skip or error, and no node may grow by more than maxMemoryGrowth.
func (i *isolation) requireNoHarm(t *testing.T, offend func(ctx context.Context)) {
	t.Helper()
	harness.RunBesideBystanders(t, i.playbackURL, nil, i.Nodes, offend)
}
