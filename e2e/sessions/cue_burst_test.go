//go:build e2e

package sessions

import (
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/launcher"
)

// pauseStores stops every origin but the writer of "shop".
func pauseStores(t *testing.T, cluster *launcher.Cluster) (resumeStores func()) {
	writerName := harness.ReadChannel(t, cluster, "shop").Writer
	signalStores := func(signal syscall.Signal) {
		for _, origin := range cluster.ListNodes(topology.RoleOrigin) {
			if origin.Name != writerName {
				require.NoError(t, origin.Signal(signal))
			}
		}
	}
	signalStores(syscall.SIGSTOP)
	return func() { signalStores(syscall.SIGCONT) }
}

func TestBurstOfCuesWithinTheLimitIsNotRefusedWhileCommitsWait(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{})
	harness.StartChannel(t, cluster, "shop")
	resumeStores := pauseStores(t, cluster)
	time.Sleep(2 * time.Second) // The writer releases its encoder, so no record takes the commands.
	var requests sync.WaitGroup
	for index := range 14 {
		requests.Go(func() {
			_, err := cluster.Admin.CreateCue(t.Context(), "shop", admin.CreateCueRequest{ID: fmt.Sprint("deal-", index)})
			assert.NotContains(t, fmt.Sprint(err), "too many cues")
		})
	}
	time.Sleep(3 * time.Second)
	resumeStores()
	requests.Wait()
}

func TestSellOutDuringALongStallIsListedAfterIt(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{})
	harness.StartChannel(t, cluster, "shop")
	_, err := cluster.Admin.CreateCue(t.Context(), "shop", admin.CreateCueRequest{ID: "deal", Attributes: admin.CueAttributes{"duration": "5m"}})
	require.NoError(t, err)
	resumeStores, resumeTime := pauseStores(t, cluster), time.Now().Add(19*time.Second)
	require.Error(t, cluster.Admin.EndCue(t.Context(), "shop", "deal", "sold-out"))
	time.Sleep(time.Until(resumeTime))
	resumeStores()
	harness.WaitUntilPlaying(t, cluster, "shop")
	time.Sleep(3 * time.Second) // The dates catch up.
	require.NoError(t, cluster.Admin.EndCue(t.Context(), "shop", "deal", "sold-out"))
	harness.WaitUntil(t, "the sell-out", func() bool {
		_, playlist := harness.FetchURL(t, cluster.FindNode("edge-1").URL+"/live/shop/240p.m3u8")
		return strings.Contains(playlist, `X-END-REASON="sold-out"`)
	})
}
