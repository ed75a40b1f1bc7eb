package archive

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/archive/objectstore"
	"vaselka/internal/cluster/status"
	"vaselka/internal/transport/durablefile"
	"vaselka/internal/transport/wait"
)

const (
	// counterCollectionInterval is the period at which a ReplayCollector reads the reports.
	counterCollectionInterval = time.Second
	// replayUsageInterval is the period at which each replayed channel costs the store a read and a write.
	replayUsageInterval = 10 * time.Second
	replayUsageTimeout  = 10 * time.Second
	// maxPendingCounterCount bounds the memory during an outage of the store. Further counters are not stored.
	maxPendingCounterCount = 1 << 20
	maxUsageWriteCount     = 32
)

// ReplayCollector copies the replay counters of edges' reports to the archive. Any number of nodes may collect one counter.
type ReplayCollector struct {
	Archive *Archive
	// ListCounters returns those of the current reports that this node collects.
	ListCounters func() []status.ReplayCounter
	// Path names the local file that has the counters which the store has refused, or which it lacks at the exit.
	Path   string
	Logger *slog.Logger

	mutex sync.Mutex
	// pending has the counters that the store may lack, by ID. reportedSeconds has their values in the last reports.
	pending         map[uint64]status.ReplayCounter
	reportedSeconds map[uint64]float64
	// saved has the content of the file. Only one goroutine uses it at a time.
	saved map[uint64]status.ReplayCounter
}

type counterFile struct {
	Counters []status.ReplayCounter `json:"counters"`
}

// Run returns when ctx has ended. If an edge fails, only what it has served since its last collected report is lost.
func (c *ReplayCollector) Run(ctx context.Context) {
	c.loadCounters()
	defer c.saveCounters()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		for wait.Sleep(ctx, replayUsageInterval) {
			if !c.storeCounters(ctx) || len(c.saved) > 0 {
				c.saveCounters()
			}
		}
	})
	for wait.Sleep(ctx, counterCollectionInterval) {
		c.addCounters(c.ListCounters())
	}
}

func (c *ReplayCollector) loadCounters() {
	var file counterFile
	data, err := os.ReadFile(c.Path)
	if err == nil {
		file, err = decodeJSON[counterFile](data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.Logger.Error("the usage of replays that this node had saved is lost, unless another node has it", "path", c.Path, "error", err)
	}
	c.pending = map[uint64]status.ReplayCounter{}
	for _, counter := range file.Counters {
		c.pending[counter.ID] = counter
	}
	c.saved = maps.Clone(c.pending)
}

// saveCounters makes the file equal to pending. An outdated file counts nothing twice.
func (c *ReplayCollector) saveCounters() {
	c.mutex.Lock()
	pending := maps.Clone(c.pending)
	c.mutex.Unlock()
	if maps.Equal(pending, c.saved) {
		return
	}
	var err error
	if len(pending) == 0 {
		err = os.Remove(c.Path)
	} else {
		err = durablefile.Replace(durablefile.File{Path: c.Path, Data: encodeJSON(counterFile{slices.Collect(maps.Values(pending))}), Mode: 0o600})
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.Logger.Warn("the usage of replays that the store lacks is only in memory", "path", c.Path, "error", err)
		return
	}
	c.saved = pending
}

func (c *ReplayCollector) addCounters(counters []status.ReplayCounter) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reportedSeconds := map[uint64]float64{}
	for _, counter := range counters {
		if _, isPending := c.pending[counter.ID]; !isPending && len(c.pending) >= maxPendingCounterCount {
			continue
		}
		if reportedSeconds[counter.ID] = counter.Seconds; counter.Seconds > c.reportedSeconds[counter.ID] {
			c.pending[counter.ID] = counter
		}
	}
	c.reportedSeconds = reportedSeconds
}

// storeCounters reports whether the store has taken all that were pending.
func (c *ReplayCollector) storeCounters(ctx context.Context) (isComplete bool) {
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
	err := writes.Wait()
	if err != nil && ctx.Err() == nil && !errors.Is(err, objectstore.ErrConflict) {
		c.Logger.Warn("the usage of replays will be stored later", "error", err)
	}
	return err == nil
}
