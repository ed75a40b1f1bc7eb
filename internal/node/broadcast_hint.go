package node

import (
	"context"
	"sync/atomic"
	"time"

	"vaselka/internal/delivery/fanout"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/wait"
)

const (
	// maxAbsentChannelCount is the number of an edge's requested channels that may be off the air before it watches broadcasts.
	// It is twice the edge's budget for unknown names.
	maxAbsentChannelCount = 256
	// broadcastWatchDuration is how long the watch lasts. It hides its cause, so the edge must stop it to look again.
	broadcastWatchDuration = 10 * time.Minute
)

// broadcastHint tells an edge which names deserve a subscription. Those of the catalog do, so that a broadcast's start and end
// reach no edge. Only while clients ask for many channels that are off the air does the edge watch which are live.
type broadcastHint struct {
	isInCatalog         func(name string) bool
	countAbsentChannels func() int
	// watchBroadcasts returns once the broadcasts are loaded, and follows them until ctx ends.
	watchBroadcasts func(ctx context.Context) (isLive func(name string) bool, err error)
	isLive          atomic.Pointer[func(name string) bool]
}

func (h *broadcastHint) mayBeBroadcasting(name string) bool {
	if isLive := h.isLive.Load(); isLive != nil {
		return (*isLive)(name)
	}
	return h.isInCatalog(name)
}

func (h *broadcastHint) run(ctx context.Context) {
	for ; ctx.Err() == nil; wait.Sleep(ctx, time.Second) {
		if h.countAbsentChannels() > maxAbsentChannelCount {
			h.followBroadcasts(ctx)
		}
	}
}

func (h *broadcastHint) followBroadcasts(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, broadcastWatchDuration)
	defer cancel()
	if isLive, err := h.watchBroadcasts(ctx); err == nil {
		h.isLive.Store(&isLive)
		<-ctx.Done()
		h.isLive.Store(nil)
	}
}

// addBroadcastHint returns an edge's edge.Config.IsBroadcasting.
func (n *Node) addBroadcastHint(tree *fanout.Node, isInCatalog func(name string) bool) func(name string) bool {
	hint := &broadcastHint{isInCatalog: isInCatalog, countAbsentChannels: tree.CountAbsentChannels}
	hint.watchBroadcasts = func(ctx context.Context) (func(string) bool, error) {
		broadcasts := replication.NewBroadcasts(n.etcd)
		broadcasts.OmitsValues = true
		go broadcasts.Run(ctx)
		return func(name string) bool { return broadcasts.Cached(name).Exists() }, broadcasts.WaitUntilLoaded(ctx)
	}
	n.addTask(hint.run)
	return hint.mayBeBroadcasting
}
