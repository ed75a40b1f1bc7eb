//go:build e2e

package e2e

import (
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/launcher"
)

func TestBurstOfCuesWithinTheLimitIsNotRefusedWhileCommitsWait(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, launcher.Config{})
	startChannel(t, cluster, "shop")
	writerName := readChannel(t, cluster, "shop").Writer
	signalStores := func(signal syscall.Signal) {
		for _, origin := range cluster.ListNodes(topology.RoleOrigin) {
			if origin.Name != writerName {
				require.NoError(t, origin.Signal(signal))
			}
		}
	}
	signalStores(syscall.SIGSTOP)
	time.Sleep(2 * time.Second) // The writer releases its encoder, so no record takes the commands.
	var requests sync.WaitGroup
	for index := range 14 {
		requests.Go(func() {
			_, err := cluster.Admin.CreateCue(t.Context(), "shop", admin.CreateCueRequest{ID: fmt.Sprint("deal-", index)})
			assert.NotContains(t, fmt.Sprint(err), "too many cues")
		})
	}
	time.Sleep(3 * time.Second)
	signalStores(syscall.SIGCONT)
	requests.Wait()
}
