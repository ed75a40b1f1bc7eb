package router

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/pki/pkitest"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/media"
	"vaselka/internal/media/mediatest"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/memnet"
	"vaselka/internal/transport/wait"
	"vaselka/internal/transport/wire"
)

const (
	modelOriginCount, modelRelayCount, modelEdgeCount = 3, 6, 24
	modelChannelCount, modelTopChannelCount           = 30, 3
	// fullBarrierCost is the time per barrier with which the origins are just able to confirm each channel for one edge.
	fullBarrierCost = time.Second * modelOriginCount / (5 * modelChannelCount)
)

// deliveryModel runs the real selector and fan-out nodes on a fake clock. The channels' logs, the edges' HTTP side and the viewers are models.
type deliveryModel struct {
	nodes    map[topology.Role][]topology.Node
	edges    map[string]*modelEdge
	trees    []*fanout.Node
	selector *selector
	window   []*media.Record
	tasks    sync.WaitGroup
	// barrierCost is the time that an origin needs per barrier. With isShedding, it suspends all but the top channels.
	barrierCost atomic.Int64
	isShedding  atomic.Bool
	// servedAt holds the time of each channel's last playlist, in Unix nanoseconds.
	servedAt [modelChannelCount]atomic.Int64
}

func (m *deliveryModel) ListNodes(role topology.Role) []topology.Node { return m.nodes[role] }

func formatModelChannel(index int) string { return fmt.Sprint("show-", index) }

// modelOrigin answers barriers one at a time, in the order of their arrival.
type modelOrigin struct {
	model *deliveryModel
	name  string
	queue chan func()
}

func (*modelOrigin) ObserveViewerCounts([]string, []int) {}

func (*modelOrigin) RequestPayload(string, *media.Header) {}

func (o *modelOrigin) Confirm(channels []string, reply func(string, partlog.Confirmation)) {
	for _, channel := range channels {
		select {
		case o.queue <- func() { reply(channel, o.buildConfirmation(channel)) }:
		default:
		}
	}
}

func (o *modelOrigin) buildConfirmation(channel string) (result partlog.Confirmation) {
	var index int
	_, _ = fmt.Sscanf(channel, "show-%d", &index)
	isShedding := o.model.isShedding.Load()
	if isShedding {
		result.QueueDelay = partlog.SaturatedDelay
	}
	switch writer := o.model.nodes[topology.RoleOrigin][index%modelOriginCount].Name; {
	case writer != o.name:
		result.Status, result.Writer = partlog.BarrierMoved, writer
	case isShedding && index >= modelTopChannelCount:
		result.HasOnlyHistory, result.IsSuspended = true, true
	default:
		result.Status, result.Position = partlog.BarrierConfirmed, o.model.window[len(o.model.window)-1].Position
	}
	return result
}

func (o *modelOrigin) run(ctx context.Context) {
	for wait.Sleep(ctx, time.Duration(o.model.barrierCost.Load())) {
		select {
		case answer := <-o.queue:
			answer()
		case <-ctx.Done():
		}
	}
}

// modelEdge subscribes to a channel until 10 s after its last request.
type modelEdge struct {
	tree     *fanout.Node
	mutex    sync.Mutex
	channels map[string]*modelSubscription
}

type modelSubscription struct {
	view                   atomic.Pointer[fanout.View]
	createdAt, requestedAt time.Time
	cancel                 func()
}

func (e *modelEdge) reloadPlaylist(ctx context.Context, channel string) (isServed bool) {
	e.mutex.Lock()
	used := e.channels[channel]
	if used == nil {
		used = &modelSubscription{createdAt: time.Now()}
		used.cancel, e.channels[channel] = e.tree.Watch(channel, func(view fanout.View) { used.view.Store(&view) }), used
	}
	used.requestedAt = time.Now()
	e.mutex.Unlock()
	used.view.Load().ViewerCount.Add(1)
	defer used.view.Load().ViewerCount.Add(-1)
	return wait.Sleep(ctx, 500*time.Millisecond) && time.Since(used.view.Load().ConfirmedAt) < 600*time.Millisecond
}

func (e *modelEdge) buildLoad() *status.Load {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	report := status.Report{ViewerCapacity: 1000}
	for name, used := range e.channels {
		if time.Since(used.requestedAt) > 10*time.Second {
			used.cancel()
			delete(e.channels, name)
			continue
		}
		view := used.view.Load()
		report.UpdateChannel(name, func(entry *status.Channel) {
			entry.ViewerCount = int(view.ViewerCount.Load())
			entry.IsStale = min(time.Since(used.createdAt), time.Since(view.ConfirmedAt)) > time.Second
			entry.IsWriterBusy = entry.IsStale && time.Since(view.WriterBusyAt) < 5*time.Second
		})
	}
	return report.ExtractLoad()
}

func startDeliveryModel(t *testing.T, seed uint64) *deliveryModel {
	m := &deliveryModel{nodes: map[topology.Role][]topology.Node{}, edges: map[string]*modelEdge{}}
	m.barrierCost.Store(int64(fullBarrierCost / 10))
	log := mediatest.NewLog(7, 100)
	log.AppendParts(12)
	m.window = log.Records
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(func() {
		cancel()
		m.tasks.Wait()
	})
	tlsConfig, logger := pkitest.NewNodeConfig(t), slog.New(slog.DiscardHandler)
	for role, count := range map[topology.Role]int{topology.RoleOrigin: modelOriginCount, topology.RoleRelay: modelRelayCount, topology.RoleEdge: modelEdgeCount} {
		for index := range count {
			listener := memnet.Listen(t)
			self := topology.Node{Name: fmt.Sprintf("%s-%d-%02d", role, seed, index), Role: role, Zone: fmt.Sprint(index % 3), PeerAddress: listener.Addr().String()}
			m.nodes[role] = append(m.nodes[role], self)
			config := fanout.Config{Self: self, Directory: m, Dialer: memnet.NewDialer(tlsConfig), DirectEdgeLimit: 3, Logger: logger}
			if role == topology.RoleOrigin {
				origin := &modelOrigin{model: m, name: self.Name, queue: make(chan func(), 4096)}
				config.Source = origin
				m.tasks.Go(func() { origin.run(ctx) })
			}
			tree := fanout.NewNode(config)
			m.trees = append(m.trees, tree)
			if role == topology.RoleEdge {
				m.edges[self.Name] = &modelEdge{tree: tree, channels: map[string]*modelSubscription{}}
				continue
			}
			server := wire.NewServer(tlsConfig, logger)
			tree.RegisterServices(server)
			m.tasks.Go(func() { server.Serve(ctx, listener) })
			for channelIndex := index; role == topology.RoleOrigin && channelIndex < modelChannelCount; channelIndex += modelOriginCount {
				tree.Backfill(formatModelChannel(channelIndex), m.window)
			}
		}
	}
	for _, tree := range m.trees {
		m.tasks.Go(func() { tree.Run(ctx) })
	}
	m.startRouter(ctx, seed)
	for index := range modelChannelCount {
		for viewerIndex := range 1 + 8/(index+1) {
			random := rand.New(rand.NewPCG(seed, uint64(100*index+viewerIndex)))
			m.tasks.Go(func() { m.runViewer(ctx, index, random) })
		}
	}
	return m
}

func (m *deliveryModel) startRouter(ctx context.Context, seed uint64) {
	m.selector = newSelector(&Config{Directory: m, FindLoad: func(name string) *status.Load { return m.edges[name].buildLoad() }}, rand.New(rand.NewPCG(seed, 0)))
	m.selector.refresh(time.Now())
	m.tasks.Go(func() {
		for wait.Sleep(ctx, status.ReportInterval) {
			m.selector.refresh(time.Now())
		}
	})
}

// runViewer reloads a playlist on its primary edge. After a failure it tries the backup, and then asks the router again.
func (m *deliveryModel) runViewer(ctx context.Context, channelIndex int, random *rand.Rand) {
	channel := formatModelChannel(channelIndex)
	for wait.Sleep(ctx, time.Duration(random.Int64N(int64(time.Second)))) {
		for _, node := range m.selector.selectEdges(time.Now(), channel, "") {
			for m.edges[node.Name].reloadPlaylist(ctx, channel) {
				m.servedAt[channelIndex].Store(time.Now().UnixNano())
			}
		}
	}
}

// measurePlayingShare returns the share of the next duration in which the first channelCount channels had a recent playlist.
func (m *deliveryModel) measurePlayingShare(channelCount int, duration time.Duration) float64 {
	playingCount, secondCount := 0, int(duration/time.Second)
	for range secondCount {
		time.Sleep(time.Second)
		for index := range channelCount {
			if time.Since(time.Unix(0, m.servedAt[index].Load())) < time.Second {
				playingCount++
			}
		}
	}
	return float64(playingCount) / float64(secondCount*channelCount)
}

func (m *deliveryModel) countSubscriptions() (count int) {
	for _, tree := range m.trees {
		count += len(tree.ListChannels())
	}
	return count - modelChannelCount // The origins' own.
}

func TestShortageOfTheOriginsCreatesNoLastingWork(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			memnet.RunTest(t, func(t *testing.T) {
				m := startDeliveryModel(t, seed)
				time.Sleep(4 * time.Second)
				require.Equal(t, 1.0, m.measurePlayingShare(modelChannelCount, 2*time.Second))

				m.barrierCost.Store(int64(fullBarrierCost * 3 / 2))
				time.Sleep(2 * time.Second) // An origin needs this long to notice.
				m.isShedding.Store(true)
				time.Sleep(15 * time.Second)
				assert.Equal(t, 1.0, m.measurePlayingShare(modelTopChannelCount, 5*time.Second))
				assert.Less(t, m.countSubscriptions(), 5*modelChannelCount, "at edges and relays")

				m.barrierCost.Store(int64(fullBarrierCost / 4))
				m.isShedding.Store(false)
				time.Sleep(5 * time.Second)
				assert.Equal(t, 1.0, m.measurePlayingShare(modelChannelCount, 3*time.Second))
			})
		})
	}
}
