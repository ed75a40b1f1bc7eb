package replication_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/memnet"
	"vaselka/internal/transport/wire"
)

const (
	waitTimeout  = 20 * time.Second
	pollInterval = 5 * time.Millisecond
	channel      = "shop"
	channelID    = 7
)

// cluster is a set of origins in one process, with real files and etcd.
type cluster struct {
	t            testing.TB
	etcd         *metadatatest.Etcd
	states       *replication.States
	channels     *metadata.Channels
	origins      []*origin
	listen       func(testing.TB) net.Listener
	dial         func(context.Context, string) (net.Conn, error)
	readBootTime func() time.Duration
	// isBlocked, if it is set, reports whether a node's connections to a peer address time out.
	isBlocked func(from topology.Node, address string) bool
	// wrapSocket, if it is set with isBlocked, gets each socket that a node opens.
	wrapSocket func(from topology.Node, address string, socket net.Conn) net.Conn
}

// origin is one run of a node. It is its service's Sink.
type origin struct {
	*replication.Service
	node          topology.Node
	dataDirectory string
	stop          func()
	deregister    func()
	channels      *metadata.Channels
	registry      *prometheus.Registry

	mutex   sync.Mutex
	records map[media.Position]*media.Record
}

// startCluster uses real sockets and the real clock.
func startCluster(t testing.TB, count int) *cluster {
	return (&cluster{t: t, etcd: metadatatest.StartEtcd(t), listen: listenOnLoopback}).startOrigins(count)
}

// startClusterInMemory must be called within memnet.RunTest.
func startClusterInMemory(t *testing.T, count int) *cluster {
	return (&cluster{t: t, etcd: metadatatest.StartEtcdInMemory(t), listen: memnet.Listen, dial: memnet.Dial, readBootTime: memnet.ReadBootTime}).startOrigins(count)
}

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

func (c *cluster) startOrigins(count int) *cluster {
	client := c.etcd.NewClient(c.t)
	c.states, c.channels = replication.NewStates(client), metadata.NewChannels(client)
	for range count {
		c.addOrigin()
	}
	return c
}

func (c *cluster) addOrigin() {
	index := len(c.origins)
	name := fmt.Sprintf("origin-%d", index)
	node := topology.Node{
		Name: name, Role: topology.RoleOrigin, Machine: name, Zone: fmt.Sprintf("zone-%d", index%3),
	}
	c.origins = append(c.origins, c.startOrigin(node, c.t.TempDir()))
}

func (c *cluster) restartOrigin(index int) {
	previous := c.origins[index]
	previous.stop()
	c.origins[index] = c.startOrigin(previous.node, previous.dataDirectory)
}

func (c *cluster) startOrigin(node topology.Node, dataDirectory string) *origin {
	listener := c.listen(c.t)
	node.PeerAddress, node.BootID = listener.Addr().String(), rand.Uint64()
	client, logger := c.etcd.NewClient(c.t), slog.New(slog.DiscardHandler)
	directory, broadcasts, channels := metadata.NewDirectory(client), replication.NewBroadcasts(client), metadata.NewChannels(client)
	dial := c.dial
	if c.isBlocked != nil {
		dial = func(ctx context.Context, address string) (net.Conn, error) {
			if c.isBlocked(node, address) {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			socket, err := c.dial(ctx, address)
			if err == nil && c.wrapSocket != nil {
				socket = c.wrapSocket(node, address, socket)
			}
			return socket, err
		}
	}
	registry := prometheus.NewRegistry()
	service, err := replication.New(replication.Config{
		Registerer: registry,
		Self:       node, Directory: directory, States: replication.NewStates(client), Broadcasts: broadcasts, Channels: channels,
		Dialer: wire.Dialer{TLSConfig: c.etcd.TLSConfig, DialSocket: dial}, DataDirectory: dataDirectory, Capacity: 10_000, Logger: logger, ReadBootTime: c.readBootTime,
	})
	require.NoError(c.t, err)
	o := &origin{channels: channels, registry: registry,
		Service: service, node: node, dataDirectory: dataDirectory,
		records: map[media.Position]*media.Record{},
	}
	server := wire.NewServer(c.etcd.TLSConfig, logger)
	service.RegisterServices(server)
	registrationContext, deregister := context.WithCancel(context.Background())
	o.deregister = deregister
	o.stop = metadatatest.RunInBackground(c.t, func(ctx context.Context) {
		var tasks sync.WaitGroup
		tasks.Go(func() { server.Serve(ctx, listener) })
		tasks.Go(func() { directory.Run(ctx) })
		tasks.Go(func() { broadcasts.Run(ctx) })
		tasks.Go(func() { channels.Run(ctx) })
		tasks.Go(func() {
			defer context.AfterFunc(ctx, deregister)()
			metadata.NewRegistration(client, node).Run(registrationContext)
		})
		service.Run(ctx, o, func(*replication.Writer) {})
		tasks.Wait()
	})
	return o
}

func (c *cluster) findOrigin(name string) (index int) {
	return slices.IndexFunc(c.origins, func(o *origin) bool { return o.node.Name == name })
}

func (c *cluster) readState(name string) partlog.State {
	entry, err := c.states.Get(c.t.Context(), name)
	require.NoError(c.t, err)
	return entry.Value
}

func (c *cluster) waitForState(isReached func(partlog.State) bool) partlog.State {
	c.t.Helper()
	var state partlog.State
	require.Eventually(c.t, func() bool {
		state = c.readState(channel)
		return isReached(state)
	}, waitTimeout, pollInterval)
	return state
}

// acquire repeats Acquire until the origin is the writer.
func (c *cluster) acquire(originIndex int, name string) (writer *replication.Writer) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		var err error
		writer, err = c.origins[originIndex].Acquire(c.t.Context(), partlog.AcquireRequest{Channel: name, ChannelID: channelID})
		if remote, isRemote := errors.AsType[*replication.RemoteWriterError](err); isRemote { // A member adopted the channel first.
			originIndex = c.findOrigin(remote.Node.Name)
		}
		return writer != nil
	}, waitTimeout, pollInterval)
	return writer
}

func (o *origin) Publish(name string, record *media.Record) {
	o.Backfill(name, []*media.Record{record})
}

// Backfill keeps the records of the tests' one channel. Those of a benchmark would fill the memory.
func (o *origin) Backfill(name string, records []*media.Record) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, record := range records {
		if record.HasPayload() && name == channel {
			o.records[record.Position] = record
		}
	}
}

func (*origin) Withdraw(string) {}

// waitForRecords waits until the origin's sink has the payload of each record.
func (o *origin) waitForRecords(t testing.TB, records []*media.Record) {
	t.Helper()
	for _, expected := range records {
		var actual *media.Record
		require.Eventually(t, func() bool {
			o.mutex.Lock()
			defer o.mutex.Unlock()
			actual = o.records[expected.Position]
			return actual != nil
		}, waitTimeout, pollInterval, "record %v", expected.Position)
		require.Equal(t, expected.Timeline, actual.Timeline)
		require.Equal(t, expected.Payload, actual.Payload)
	}
}

func (o *origin) runBarrier(name string) partlog.Confirmation {
	results := make(chan partlog.Confirmation, 1)
	o.Confirm([]string{name}, func(_ string, confirmation partlog.Confirmation) { results <- confirmation })
	return <-results
}

func buildRecord(position media.Position, payload []byte) *media.Record {
	return &media.Record{
		Header: media.Header{
			Position: position, EndsSegment: position.Part == 4, Ladder: media.Ladder{{Name: "240p"}},
			Parts: []media.RungPart{{Size: len(payload), Checksum: media.Checksum(payload)}},
		},
		Payload: payload,
	}
}

func getFirstPosition(writer *replication.Writer) media.Position {
	if writer.Last == nil {
		return media.Position{Sequence: writer.FirstSequence}
	}
	return writer.Last.NextPosition()
}

// commitRecords appends count records from position on, and waits for their commits.
func commitRecords(t testing.TB, writer *replication.Writer, position media.Position, count int) (records []*media.Record) {
	t.Helper()
	for range count {
		record := buildRecord(position, fmt.Appendf(nil, "payload %d", rand.Uint64()))
		require.NoError(t, writer.Append(record))
		records, position = append(records, record), record.NextPosition()
	}
	for _, record := range records {
		select {
		case header := <-writer.Committed():
			require.Equal(t, record.Position, header.Position)
		case <-time.After(waitTimeout):
			require.FailNow(t, "no commit", "record %v, writer error %v", record.Position, writer.Err())
		}
	}
	return records
}
