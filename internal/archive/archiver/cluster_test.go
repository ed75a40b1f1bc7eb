package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/media"
	"vaselka/internal/media/mediatest"
	"vaselka/internal/transport/memnet"
	"vaselka/internal/transport/wire"
)

const (
	channelName     = "shop"
	originName      = "origin"
	testViewerCount = 10
	// windowLength is 18 s of records, and keptPayloadCount the 2 s whose payloads an archiver's window keeps.
	windowLength, keptPayloadCount = 90, 10
	leaseDuration                  = 6 * time.Second
	storeLatency                   = 20 * time.Millisecond
)

var (
	testID      = archive.RecordingID{ChannelID: 7, BroadcastID: 9}
	errInjected = errors.New("injected failure")
)

type storeFault int32

const (
	storeWorks storeFault = iota
	storeRefuses
	// storeHangs answers nothing, and applies each request a minute later.
	storeHangs
	// storeLosesResponses applies each request, and reports a failure for every third one.
	storeLosesResponses
)

// testCluster has one channel, its writer's window, and archivers, in virtual time.
type testCluster struct {
	t            *testing.T
	store        archivetest.MemoryStore
	fault        atomic.Int32
	nodes        []*testNode
	spoolLimit   int64
	log          *mediatest.Log
	tasks        sync.WaitGroup
	viewerCount  atomic.Int64
	listingCount atomic.Int64
	// previousEnd is what the writer has proven of the last lost timeline.
	previousEnd media.TimelineEnd
	// onPublish is nil, or passes each record to a testOrigin.
	onPublish func(*media.Record)
	// cachedChannel, unless it is nil, is what the archivers' caches have.
	cachedChannel *archive.Channel
	// idleChannels are further channels of the catalog, by name.
	idleChannels map[string]archive.Channel
	// subscriptionDelay is the time that a subscription waits for the tree's pace.
	subscriptionDelay time.Duration
	// dateOffset is the error of the writer's clock.
	dateOffset time.Duration
	// readClocks is Config.ReadClocks.
	readClocks func() ClockReading
	// listOrigins and dialer reach a testOrigin.
	listOrigins func() []topology.Node
	dialer      wire.Dialer

	mutex   sync.Mutex
	channel archive.Channel
	// etcdErr is the result of ConfirmCaches.
	etcdErr error
	// records has all that were published.
	records       []*media.Record
	isAbsent      bool
	subscriptions map[*testSubscription]bool
	fetchCount    int
	selectedRungs media.RungSet
	// Fetches of segments before firstFetchedSequence get no answer.
	firstFetchedSequence uint64
}

type testNode struct {
	topology.Node
	spool        archivetest.MemoryStore
	archiver     *Archiver
	kill         func()
	hasDiskFault atomic.Bool
	// killedAt is zero while the node runs.
	killedAt atomic.Pointer[time.Time]
}

type testSubscription struct {
	onChange func(fanout.View)
	window   fanout.Window
}

func runCluster(t *testing.T, nodeCount int, test func(c *testCluster)) {
	memnet.RunTest(t, func(t *testing.T) {
		time.Sleep(time.Until(mediatest.StartDate))
		c := &testCluster{
			t: t, store: archivetest.NewMemoryStore(), spoolLimit: 1 << 30, log: mediatest.NewLog(testID.BroadcastID, 100),
			channel: archive.Channel{ID: testID.ChannelID, Name: channelName}, subscriptions: map[*testSubscription]bool{},
			listOrigins: func() []topology.Node { return nil },
		}
		c.viewerCount.Store(testViewerCount)
		for index := range nodeCount {
			name := fmt.Sprint("archiver-", index)
			c.nodes = append(c.nodes, &testNode{Node: topology.Node{Name: name, Zone: name}, spool: archivetest.NewMemoryStore(), kill: func() {}})
		}
		ranked := topology.RankNodes(formatRankKey(testID.ChannelID), c.ListNodes(topology.RoleArchiver))
		slices.SortFunc(c.nodes, func(a, b *testNode) int { return slices.Index(ranked, a.Node) - slices.Index(ranked, b.Node) })
		defer func() {
			for _, node := range c.nodes {
				node.kill()
			}
			c.tasks.Wait()
		}()
		test(c)
	})
}

// ListNodes implements topology.Directory.
func (c *testCluster) ListNodes(topology.Role) (nodes []topology.Node) {
	for _, node := range c.nodes {
		if killedAt := node.killedAt.Load(); killedAt == nil || time.Since(*killedAt) < leaseDuration {
			nodes = append(nodes, node.Node)
		}
	}
	return nodes
}

func (c *testCluster) startNodes(nodes ...*testNode) {
	for _, node := range nodes {
		ctx, cancel := context.WithCancel(c.t.Context())
		store, spool, requestCount := c.store, node.spool, new(atomic.Int64)
		idleChannels := c.idleChannels
		// A killed process completes no write.
		spool.Intercept = func(_ context.Context, apply func() error) error {
			if ctx.Err() != nil || node.hasDiskFault.Load() {
				return errInjected
			}
			return apply()
		}
		store.Intercept = func(ctx context.Context, apply func() error) error {
			time.Sleep(storeLatency)
			switch fault := storeFault(c.fault.Load()); {
			case ctx.Err() != nil || fault == storeRefuses:
				return errInjected
			case fault == storeHangs:
				c.tasks.Go(func() {
					time.Sleep(time.Minute)
					_ = apply()
				})
				<-ctx.Done()
				return ctx.Err()
			case fault == storeLosesResponses && requestCount.Add(1)%3 == 0:
				_ = apply()
				return errInjected
			}
			return apply()
		}
		archiver := New(ctx, Config{
			MeasureFreeSize: func() int64 { return 0 },
			Self:            node.Node, Directory: c, Archive: archive.New(listingCounter{store, &c.listingCount}), Spool: spool, MeasureSpoolLimit: func(int64) int64 { return c.getSpoolLimit() },
			ListOrigins: c.listOrigins, ListSubscriptions: c.listChannels, Dialer: c.dialer, ReadClocks: c.readClocks,
			Watch: c.watchChannel, ListBroadcasts: c.listBroadcasts, FindChannel: c.findChannel,
			TakeChannelChanges: func() (map[string]archive.Channel, bool) {
				changes := map[string]archive.Channel{channelName: c.getChannel()}
				maps.Copy(changes, idleChannels)
				idleChannels = nil
				return changes, true
			},
			ConfirmCaches: func(context.Context) error { return c.getEtcdError() },
			GetAudience:   func(string) Audience { return Audience{ViewerCount: int(c.viewerCount.Load())} }, Logger: slog.New(slog.DiscardHandler),
		})
		node.archiver = archiver
		node.killedAt.Store(nil)
		node.kill = func() {
			cancel()
			node.killedAt.Store(new(time.Now()))
		}
		c.tasks.Go(func() { archiver.Run(ctx) })
	}
}

func (c *testCluster) getChannel() archive.Channel {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.channel
}

func (c *testCluster) findChannel(name string) archive.Channel {
	if idle, isIdle := c.idleChannels[name]; isIdle {
		return idle
	}
	return *cmp.Or(c.cachedChannel, new(c.getChannel()))
}

func (c *testCluster) getSpoolLimit() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.spoolLimit
}

func (c *testCluster) getEtcdError() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.etcdErr
}

func (c *testCluster) update(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
}

func (c *testCluster) listBroadcasts() []Broadcast {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isAbsent {
		return nil
	}
	return []Broadcast{{ChannelName: channelName}}
}

func (c *testCluster) listChannels() []fanout.ChannelStatus {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return []fanout.ChannelStatus{{Name: channelName, Parent: originName, View: fanout.View{Window: c.getWriterWindow()}}}
}

// getWriterWindow starts with a part 0.
func (c *testCluster) getWriterWindow() fanout.Window {
	if c.isAbsent {
		return nil
	}
	start := max(len(c.records)-windowLength, 0)
	for start > 0 && c.records[start].Part != 0 {
		start--
	}
	return c.records[start:]
}

func (c *testCluster) watchChannel(_ string, onChange func(fanout.View)) func() {
	subscription := &testSubscription{onChange: onChange}
	time.Sleep(c.subscriptionDelay)
	c.update(func() {
		c.subscriptions[subscription] = true
		c.pushWindow(subscription, nil)
	})
	return func() { c.update(func() { delete(c.subscriptions, subscription) }) }
}

// pushWindow gives the subscription the writer's headers, and the payload of sent.
func (c *testCluster) pushWindow(subscription *testSubscription, sent *media.Record) {
	previous, source := subscription.window, c.getWriterWindow()
	subscription.window = nil
	for index, record := range source {
		known := previous.FindRecord(record.Position)
		if record != sent && (known == nil || known.Payload != nil && len(source)-index > keptPayloadCount) {
			record = &media.Record{Header: record.Header}
		} else if record != sent {
			record = known
		}
		subscription.window = append(subscription.window, record)
	}
	selectRungs := func(rungs, _ media.RungSet) { c.update(func() { c.selectedRungs = rungs }) }
	subscription.onChange(fanout.View{ChannelID: testID.ChannelID, Window: subscription.window, SelectRungs: selectRungs, FetchPayload: func(_ media.RungSet, position media.Position) {
		c.update(func() {
			if record := subscription.window.FindRecord(position); record != nil && record.Payload == nil && position.Sequence >= c.firstFetchedSequence {
				c.fetchCount++
				c.pushWindow(subscription, c.getWriterWindow().FindRecord(position))
			}
		})
	}})
}

func (c *testCluster) publishRecord(record *media.Record) {
	if record.Part == 0 {
		record.BroadcastID, record.PreviousEnd = testID.BroadcastID, c.previousEnd
		record.ViewerCount, record.IsDescribed = int(c.viewerCount.Load()), true
		record.UnrecordedRungs = media.AllRungs &^ c.getChannel().Settings.SelectRecordedRungs(record.Ladder)
	}
	record.CaptureDate = time.Now().UTC().Add(c.dateOffset - media.TicksToDuration(record.Duration))
	c.update(func() {
		c.records = append(c.records, record)
		for subscription := range c.subscriptions {
			c.pushWindow(subscription, record)
		}
	})
	if c.onPublish != nil {
		c.onPublish(record)
	}
}

// broadcastFor publishes parts in real time.
func (c *testCluster) broadcastFor(duration time.Duration) {
	for range duration / media.PartTarget {
		time.Sleep(media.PartTarget)
		c.publishRecord(c.log.AppendParts(1))
	}
}

// loseTimeline makes the next part the first of a new timeline.
func (c *testCluster) loseTimeline() {
	if len(c.log.Records) > 0 {
		last := c.log.Records[len(c.log.Records)-1]
		c.log, c.previousEnd = mediatest.NewLog(last.Timeline+1, last.Sequence+4000), media.TimelineEnd{Timeline: last.Timeline, EndIndex: last.Index + 1}
	}
}

func (c *testCluster) endBroadcast() { c.publishRecord(c.log.AppendEnd()) }

func (c *testCluster) readRecording() *archive.Recording {
	recording, err := archive.New(c.store).ReadRecording(c.t.Context(), testID)
	require.NoError(c.t, err)
	return recording
}

// listMissingSequences checks that every published segment is in the recording once, in order and with its bytes, or is marked as missing.
func (c *testCluster) listMissingSequences() (missing []uint64) {
	recording, expected := c.readRecording(), archivetest.SplitIntoSegments(c.records)
	require.True(c.t, recording.IsEnded)
	require.Equal(c.t, archive.EndRequested, recording.EndReason)
	expected = expected[:len(expected)-1]
	for segment, err := range recording.Segments(c.t.Context(), 0, math.MaxUint64) {
		require.NoError(c.t, err)
		if segment.IsSpare() || segment.IsMissing && (len(expected) == 0 || segment.Sequence != expected[0].Records[0].Sequence) {
			continue // At a change of the timeline, their count is an estimate.
		}
		require.NotEmpty(c.t, expected)
		records := expected[0].Records
		require.Equal(c.t, records[0].Sequence, segment.Sequence)
		if expected = expected[1:]; segment.IsMissing {
			missing = append(missing, segment.Sequence)
			continue
		}
		for index, rung := range recording.Ladder {
			var content []byte
			for _, record := range records {
				content = append(content, record.PartPayload(index)...)
			}
			actual, err := archive.New(c.store).ReadMedia(c.t.Context(), testID, segment.FindExtent(rung.Name))
			require.NoError(c.t, err)
			require.Equal(c.t, string(content), string(actual))
		}
	}
	require.Empty(c.t, expected)
	return missing
}

// requireCompleteRecording also checks that the usage has each segment once, and that the running nodes have emptied their spools.
func (c *testCluster) requireCompleteRecording() {
	require.Empty(c.t, c.listMissingSequences())
	recording := c.readRecording()
	require.Equal(c.t, mediatest.Ladder, recording.Ladder)
	require.InDelta(c.t, float64(len(c.records)-1)*media.PartTarget.Seconds()*testViewerCount, recording.SumUsage().ViewerSeconds, 0.001)
	for _, node := range c.nodes {
		if count, _ := node.spool.MeasureObjects(""); node.killedAt.Load() == nil {
			require.Zero(c.t, count, node.Name)
		}
	}
}
