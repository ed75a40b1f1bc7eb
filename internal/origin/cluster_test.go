package origin_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/ingest"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/origin"
	"vaselka/internal/origin/native"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/memnet"
	"vaselka/internal/transport/wire"
)

const (
	waitTimeout  = 20 * time.Second
	pollInterval = 5 * time.Millisecond
	idleTimeout  = 3 * time.Second
)

// cluster is four origins within memnet.RunTest, with real files and etcd. It is the sink of all of them.
type cluster struct {
	etcd        *metadatatest.Etcd
	channels    *metadata.Channels
	states      *replication.States
	nodes       []*node
	idleTimeout time.Duration

	mutex   sync.Mutex
	records map[string][]*media.Record
}

type node struct {
	topology.Node
	service        *origin.Service
	logs           *replication.Service
	stop           func()
	ingestListener *pausableListener
	// freezeChannels stops the updates of the node's cache of channels.
	freezeChannels func()
}

func startCluster(t *testing.T) *cluster { return startClusterWithIdleTimeout(t, time.Hour) }

func startClusterWithIdleTimeout(t *testing.T, timeout time.Duration) *cluster {
	return startClusterOnEtcd(t, timeout, metadatatest.StartEtcdInMemory(t))
}

func startClusterOnEtcd(t *testing.T, timeout time.Duration, etcd *metadatatest.Etcd) *cluster {
	return startClusterInRegions(t, timeout, etcd, make([]string, 4))
}

// startClusterInRegions starts one origin for each entry of regions.
func startClusterInRegions(t *testing.T, timeout time.Duration, etcd *metadatatest.Etcd, regions []string) *cluster {
	c := &cluster{idleTimeout: timeout, etcd: etcd, records: map[string][]*media.Record{}}
	client := c.etcd.NewClient(t)
	c.channels, c.states = metadata.NewChannels(client), replication.NewStates(client)
	require.NoError(t, c.channels.MarkPopulated(t.Context()))
	var directories []*metadata.Directory
	for index, region := range regions {
		directories = append(directories, c.startNodeInRegion(t, fmt.Sprint("origin-", index), region))
	}
	for _, directory := range directories {
		waitUntil(t, func() bool { return len(directory.ListNodes(topology.RoleOrigin)) == len(c.nodes) })
	}
	return c
}

func (c *cluster) startNode(t *testing.T, name string) *metadata.Directory {
	return c.startNodeInRegion(t, name, "")
}

func (c *cluster) startNodeInRegion(t *testing.T, name, region string) *metadata.Directory {
	peerListener, ingestListener := memnet.Listen(t), &pausableListener{Listener: memnet.Listen(t)}
	n := &node{ingestListener: ingestListener, Node: topology.Node{
		Name: name, Role: topology.RoleOrigin, BootID: rand.Uint64(), Machine: name, Zone: name, Region: region,
		PeerAddress: peerListener.Addr().String(), IngestAddress: ingestListener.Addr().String(),
	}}
	client, logger := c.etcd.NewClient(t), slog.New(slog.DiscardHandler)
	directory, broadcasts, channels := metadata.NewDirectory(client), replication.NewBroadcasts(client), metadata.NewChannels(client)
	var err error
	n.logs, err = replication.New(replication.Config{
		Self: n.Node, Directory: directory, States: replication.NewStates(client), Broadcasts: broadcasts, Channels: channels,
		Dialer: memnet.NewDialer(c.etcd.TLSConfig), DataDirectory: t.TempDir(), ReadBootTime: memnet.ReadBootTime, Logger: logger,
	})
	require.NoError(t, err)
	n.service = origin.New(origin.Config{
		Self: n.Node, Directory: directory, Channels: channels, Etcd: client, Replication: n.logs,
		PeerDialer: memnet.NewDialer(c.etcd.TLSConfig), IdleTimeout: c.idleTimeout, Logger: logger,
	})
	server := wire.NewServer(c.etcd.TLSConfig, logger)
	n.logs.RegisterServices(server)
	n.service.RegisterServices(server)
	n.freezeChannels = metadatatest.RunInBackground(t, channels.Run)
	n.stop = metadatatest.RunInBackground(t, func(ctx context.Context) {
		var tasks sync.WaitGroup
		for _, run := range []func(context.Context){directory.Run, broadcasts.Run, metadata.NewRegistration(client, n.Node).Run} {
			tasks.Go(func() { run(ctx) })
		}
		tasks.Go(func() { server.Serve(ctx, peerListener) })
		hosts := ingest.NewServer(ingest.Config{
			Self: n.Node, Directory: directory, Channels: channels, Origin: n.service, RecordRefusal: n.service.RecordRefusal,
			PeerDialer: memnet.NewDialer(c.etcd.TLSConfig), Logger: logger,
		})
		tasks.Go(func() { hosts.Serve(ctx, ingestListener) })
		n.logs.Run(ctx, c, n.service.StartBroadcast)
		tasks.Wait()
	})
	c.nodes = append(c.nodes, n)
	return directory
}

func (c *cluster) Publish(channel string, record *media.Record) {
	c.Backfill(channel, []*media.Record{record})
}

func (c *cluster) Backfill(channel string, records []*media.Record) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, record := range records {
		index, isKnown := slices.BinarySearchFunc(c.records[channel], record, func(a, b *media.Record) int { return a.Compare(b.Position) })
		if !isKnown && record.HasPayload() {
			c.records[channel] = slices.Insert(c.records[channel], index, record)
		}
	}
}

func (*cluster) Withdraw(string) {}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, waitTimeout, pollInterval)
}

// channel is a test's own channel in a cluster.
type channel struct {
	t         *testing.T
	cluster   *cluster
	name      string
	streamKey string
	// dial is the dialer of the channel's hosts.
	dial     func(context.Context, string) (net.Conn, error)
	identity native.Identity
	isBackup bool
}

func (c *cluster) createChannel(t *testing.T) *channel {
	created := &channel{t: t, cluster: c, name: fmt.Sprintf("channel-%x", rand.Uint64()), dial: memnet.Dial}
	created.recreate()
	return created
}

// recreate gives the channel a new ID and a new stream key.
func (c *channel) recreate() {
	c.streamKey = fmt.Sprint(rand.Uint64())
	key := metadata.NewStreamKey(c.streamKey)
	c.update(func(value *metadata.Channel) { value.ID, value.StreamKeys = rand.Uint64(), []metadata.StreamKey{key} })
}

func (c *channel) update(change func(*metadata.Channel)) {
	_, err := c.cluster.channels.Update(c.t.Context(), c.name, func(entry metadata.Entry[metadata.Channel]) (metadata.Channel, error) {
		change(&entry.Value)
		return entry.Value, nil
	})
	require.NoError(c.t, err)
}

func (c *channel) readState() partlog.State {
	entry, err := c.cluster.states.Get(c.t.Context(), c.name)
	assert.NoError(c.t, err)
	return entry.Value
}

func (c *channel) listRecords() []*media.Record {
	c.cluster.mutex.Lock()
	defer c.cluster.mutex.Unlock()
	return slices.Clone(c.cluster.records[c.name])
}

func (c *channel) waitForRecord(isExpected func(*media.Record) bool) *media.Record {
	c.t.Helper()
	waitUntil(c.t, func() bool { return slices.ContainsFunc(c.listRecords(), isExpected) })
	records := c.listRecords()
	return records[slices.IndexFunc(records, isExpected)]
}

func (c *channel) waitForKind(kind media.Kind) *media.Record {
	c.t.Helper()
	return c.waitForRecord(func(record *media.Record) bool { return record.Kind == kind })
}

// listFrames verifies the committed parts and returns their frames.
func (c *channel) listFrames() (frames []encoder.FrameInfo) {
	for _, record := range c.listRecords() {
		if record.Kind == media.KindPart {
			var err error
			frames, err = encoder.VerifyMedia(record.PartPayload(0), frames)
			require.NoError(c.t, err)
		}
	}
	return frames
}

// host publishes the lowest rung of a synthetic session, at the pace of its test.
type host struct {
	*native.Publisher
	t         *testing.T
	session   encoder.Session
	nextIndex int
}

// startHost connects to the nodes in turn, starting with the one at firstNodeIndex.
func (c *channel) startHost(firstNodeIndex int) *host {
	h := &host{t: c.t, session: encoder.NewSession(c.name, rand.Uint64()|1, time.Now())}
	config := native.PublisherConfig{Channel: c.name, StreamKey: c.streamKey, Format: h.session.Format(), SessionID: h.session.ID}
	config.Format.Video, config.Dial, config.Identity = config.Format.Video[:1], c.dial, c.identity
	config.IsBackup = c.isBackup
	for offset := range c.cluster.nodes {
		config.Addresses = append(config.Addresses, c.cluster.nodes[(firstNodeIndex+offset)%len(c.cluster.nodes)].IngestAddress)
	}
	var err error
	h.Publisher, err = native.NewPublisher(config)
	require.NoError(c.t, err)
	c.t.Cleanup(h.Abort)
	return h
}

func (h *host) writeFrame() error {
	h.nextIndex++
	return h.WriteFrames(h.session.BuildFrame(0, h.nextIndex-1))
}

func (h *host) writeFrames(count int) {
	for range count {
		require.NoError(h.t, h.writeFrame())
	}
}

// publishInBackground writes frames in real time until the session or the test ends.
func (h *host) publishInBackground() *host {
	metadatatest.RunInBackground(h.t, func(ctx context.Context) {
		for ticks := time.Tick(time.Second / encoder.DefaultFrameRate); ctx.Err() == nil && h.writeFrame() == nil; {
			<-ticks
		}
	})
	return h
}

// waitForRefusal returns the message of the refusal that ends the session.
func (h *host) waitForRefusal(expected native.Reason) string {
	h.t.Helper()
	waitUntil(h.t, func() bool { return h.Err() != nil })
	refusal := native.GetRefusal(h.Err())
	require.Equal(h.t, expected, refusal.Reason, refusal.Message)
	return refusal.Message
}
