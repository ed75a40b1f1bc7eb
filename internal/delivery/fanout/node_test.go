package fanout

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/pki/pkitest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/media/mediatest"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/wire"
)

// fixedSource confirms one channel at its last published record.
type fixedSource struct {
	last       atomic.Pointer[media.Record]
	loadRecord func(index uint64)
}

func (s *fixedSource) RequestPayload(_ string, header *media.Header) { s.loadRecord(header.Index) }

func (*fixedSource) ObserveViewerCounts([]string, []int) {}

func (s *fixedSource) Confirm(channels []string, reply func(string, partlog.Confirmation)) {
	for _, channel := range channels {
		if channel == simulatedChannel {
			reply(channel, partlog.Confirmation{Status: partlog.BarrierConfirmed, Position: s.last.Load().Position})
		} else {
			reply(channel, partlog.Confirmation{Status: partlog.BarrierAbsent})
		}
	}
}

// startNodes runs one node per role on loopback, and returns them with the functions that stop them.
func startNodes(t *testing.T, source Source, roleByName map[string]topology.Role, names ...string) (map[string]*Node, map[string]func()) {
	tlsConfig := pkitest.NewNodeConfig(t)
	directory, listeners := staticDirectory{}, map[string]net.Listener{}
	registrations := map[string]topology.Node{}
	for _, name := range names {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners[name] = listener
		node := topology.Node{Name: name, Role: roleByName[name], PeerAddress: listeners[name].Addr().String()}
		registrations[name], directory[node.Role] = node, append(directory[node.Role], node)
	}
	nodes, stopFunctions := map[string]*Node{}, map[string]func(){}
	for _, name := range names {
		config := Config{Self: registrations[name], Directory: directory, Dialer: wire.Dialer{TLSConfig: tlsConfig}}
		if config.Self.Role == topology.RoleOrigin {
			config.Source = source
		}
		node, server := NewNode(config), wire.NewServer(tlsConfig, slog.Default())
		node.RegisterServices(server)
		ctx, cancel := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		tasks.Go(func() { node.Run(ctx) })
		tasks.Go(func() { server.Serve(ctx, listeners[name]) })
		nodes[name], stopFunctions[name] = node, func() { cancel(); tasks.Wait() }
		t.Cleanup(stopFunctions[name])
	}
	return nodes, stopFunctions
}

func TestRecordsReachAnEdgeOverSockets(t *testing.T) {
	source, log := &fixedSource{}, mediatest.NewLog(7, 1000)
	source.last.Store(log.AppendParts(40))
	stored := log.Records
	nodes, stopFunctions := startNodes(t, source, map[string]topology.Role{
		"origin": topology.RoleOrigin, "relay-1": topology.RoleRelay, "relay-2": topology.RoleRelay, "edge": topology.RoleEdge,
	}, "origin", "relay-1", "relay-2", "edge")
	nodes["origin"].Backfill(simulatedChannel, log.Records[20:])
	for _, record := range log.Records[:20] {
		nodes["origin"].Backfill(simulatedChannel, []*media.Record{{Header: record.Header}})
	}
	var loadCount atomic.Int32
	source.loadRecord = func(index uint64) {
		loadCount.Add(1)
		nodes["origin"].Backfill(simulatedChannel, []*media.Record{stored[index]})
	}

	var view, absentView atomic.Pointer[View]
	defer nodes["edge"].Watch(simulatedChannel, func(changed View) { view.Store(&changed) })()
	publishAndAwaitPart := func() {
		publishedAt := time.Now()
		source.last.Store(log.AppendParts(1))
		nodes["origin"].Publish(simulatedChannel, source.last.Load())
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			for _, record := range log.Records {
				view.Load().RequestRungs(media.AllRungs, record.Position)
			}
			assert.True(t, view.Load().ConfirmedAt.After(publishedAt))
			assert.Equal(t, Window(log.Records), view.Load().Window)
		}, 20*time.Second, 10*time.Millisecond)
	}
	publishAndAwaitPart()
	publishAndAwaitPart()
	assert.GreaterOrEqual(t, loadCount.Load(), int32(20))

	firstRelay := nodes["edge"].ListChannels()[0].Parent
	stopFunctions[firstRelay]()
	publishAndAwaitPart()
	assert.NotEqual(t, firstRelay, nodes["edge"].ListChannels()[0].Parent)

	defer nodes["edge"].Watch("unknown", func(changed View) { absentView.Store(&changed) })()
	require.Eventually(t, func() bool { return absentView.Load().IsAbsent }, 20*time.Second, 10*time.Millisecond)
}

// A child's fetch can reach a new writer before the headers of its history.
func TestWriterLoadsAPayloadThatWasFetchedBeforeItsHeaderArrived(t *testing.T) {
	source, log := &fixedSource{}, mediatest.NewLog(7, 1000)
	source.last.Store(log.AppendParts(40))
	nodes, _ := startNodes(t, source, map[string]topology.Role{"origin": topology.RoleOrigin, "edge": topology.RoleEdge}, "origin", "edge")
	origin, edge, fetched := nodes["origin"], nodes["edge"], log.Records[0]
	source.loadRecord = func(index uint64) { origin.Backfill(simulatedChannel, log.Records[index:index+1]) }
	origin.Backfill(simulatedChannel, log.Records[1:])
	var view atomic.Pointer[View]
	defer edge.Watch(simulatedChannel, func(changed View) { view.Store(&changed) })()
	require.Eventually(t, func() bool { return len(view.Load().Window) > 0 }, 20*time.Second, 10*time.Millisecond)

	edge.Backfill(simulatedChannel, []*media.Record{{Header: fetched.Header}}) // It is from the previous writer.
	view.Load().FetchPayload(media.AllRungs, fetched.Position)
	require.Eventually(t, func() (isDeferred bool) {
		origin.update(func(tree *tree, _ time.Duration) {
			isDeferred = slices.ContainsFunc(tree.channels[simulatedChannel].subscriptions[0].deferredFetches, func(payload payloadID) bool {
				return payload.position == fetched.Position
			})
		})
		return isDeferred
	}, 20*time.Second, 10*time.Millisecond)
	origin.Backfill(simulatedChannel, []*media.Record{{Header: fetched.Header}})
	require.Eventually(t, func() bool { return view.Load().Window[0].HasPayload() }, 20*time.Second, 10*time.Millisecond)
}
