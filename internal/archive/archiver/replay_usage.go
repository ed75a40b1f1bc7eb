package archiver

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/wait"
)

const (
	// replayUsageInterval is the period at which each replayed channel costs the store a read and a write.
	replayUsageInterval = 10 * time.Second
	replayUsageTimeout  = 10 * time.Second
	// maxPendingCounterCount bounds the memory during an outage of the store. Further counters are not stored.
	maxPendingCounterCount = 1 << 20
	maxUsageWriteCount     = 32
)

// replayCollector has the edges' counters for the channels of which this node is the janitor.
type replayCollector struct {
	*Archiver
	assignments assigner
	mutex       sync.Mutex
	// pending has the counters that the store may lack, by ID. reportedSeconds has their values in the last reports.
	pending         map[uint64]status.ReplayCounter
	reportedSeconds map[uint64]float64
}

// StoreReplayUsage copies the replay counters of the edges' reports to the archive, until ctx ends. If an edge fails, only
// what it has served since its last report is lost.
func (a *Archiver) StoreReplayUsage(ctx context.Context, listReports func() []*status.Report) {
	collector := &replayCollector{Archiver: a, pending: map[uint64]status.ReplayCounter{}}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		for wait.Sleep(ctx, replayUsageInterval) {
			collector.storeCounters(ctx)
		}
	})
	for wait.Sleep(ctx, audienceInterval) {
		collector.assignments.setNodes(a.Self, a.Directory.ListNodes(topology.RoleArchiver))
		collector.addReports(listReports())
	}
}

func (c *replayCollector) addReports(reports []*status.Report) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reportedSeconds, isAssigned := map[uint64]float64{}, map[uint64]bool{}
	for _, report := range reports {
		for _, counter := range report.ReplayCounters {
			if _, isKnown := isAssigned[counter.ChannelID]; !isKnown {
				isAssigned[counter.ChannelID] = c.assignments.isJanitor(counter.ChannelID)
			}
			if _, isPending := c.pending[counter.ID]; !isAssigned[counter.ChannelID] || !isPending && len(c.pending) >= maxPendingCounterCount {
				continue
			}
			if reportedSeconds[counter.ID] = counter.Seconds; counter.Seconds > c.reportedSeconds[counter.ID] {
				c.pending[counter.ID] = counter
			}
		}
	}
	c.reportedSeconds = reportedSeconds
}

func (c *replayCollector) storeCounters(ctx context.Context) {
	countersByChannel := map[uint64][]status.ReplayCounter{}
	c.mutex.Lock()
	for _, counter := range c.pending {
		countersByChannel[counter.ChannelID] = append(countersByChannel[counter.ChannelID], counter)
	}
	c.mutex.Unlock()
	var writes errgroup.Group
	writes.SetLimit(maxUsageWriteCount)
	for channelID, counters := range countersByChannel {
		writes.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, replayUsageTimeout)
			defer cancel()
			if err := c.Archive.AddReplayUsage(ctx, channelID, counters, time.Now()); err != nil {
				return err
			}
			c.mutex.Lock()
			defer c.mutex.Unlock()
			for _, counter := range counters {
				if c.pending[counter.ID].Seconds == counter.Seconds {
					delete(c.pending, counter.ID)
				}
			}
			return nil
		})
	}
	if err := writes.Wait(); err != nil && ctx.Err() == nil {
		c.warn("the usage of replays will be stored later", "error", err)
	}
}
