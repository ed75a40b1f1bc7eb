package sharedread

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"golang.org/x/time/rate"
)

const (
	// Above unbatchedResponsesPerSecond for all tables of a member, the events of batchDuration share a response. Takeovers watch single
	// keys, and never wait.
	unbatchedResponsesPerSecond = 1000
	batchDuration               = 250 * time.Millisecond
	// feedLogSize is about 15,000 writes. A client that is further behind is served from etcd's history.
	feedLogSize = 4 << 20
)

// source is what feeds need of a member.
type source struct {
	openStream  func() mvcc.WatchStream
	getRevision func() int64
	buildHeader func(revision int64) *etcdserverpb.ResponseHeader
}

// feed is a member's one watch of a table.
type feed struct {
	source
	key, end []byte
	limiter  *rate.Limiter
	stop     context.CancelFunc
	// subscriberCount changes under the mutex of the watchServer.
	subscriberCount atomic.Int64
	// progressRequests makes the log's lastRevision reach the member's revision.
	progressRequests chan struct{}

	mutex sync.Mutex
	log   eventLog
	// Each of these is closed and replaced: published when subscribers must send the log's events, advanced when its lastRevision grows.
	published, advanced chan struct{}
}

func startFeed(member source, key, end []byte, limiter *rate.Limiter) *feed {
	ctx, stop := context.WithCancel(context.Background())
	f := &feed{
		source: member, key: key, end: end, limiter: limiter, stop: stop,
		progressRequests: make(chan struct{}, 1), published: make(chan struct{}), advanced: make(chan struct{}),
	}
	go f.run(ctx, f.restartLog(ctx))
	return f
}

// openWatch watches the table from startRevision, or after the present for 0.
func (f *feed) openWatch(ctx context.Context, startRevision int64) mvcc.WatchStream {
	stream := f.openStream()
	_, _ = stream.Watch(ctx, 0, f.key, f.end, startRevision) // It fails only for an empty range or a closed stream.
	return stream
}

func closeWatch(stream mvcc.WatchStream) {
	stream.Close()
	for response := range stream.Chan() {
		mvcc.ReportEventReceived(len(response.Events))
	}
}

// restartLog reads the revision after it has opened the watch, so the log misses no later one.
func (f *feed) restartLog(ctx context.Context) mvcc.WatchStream {
	stream := f.openWatch(ctx, 0)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.log = newEventLog(f.getRevision())
	broadcast(&f.published)
	return stream
}

func (f *feed) run(ctx context.Context, stream mvcc.WatchStream) {
	defer func() { closeWatch(stream) }()
	var batchEnd <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.progressRequests:
			stream.RequestProgress(0) // etcd ignores it while the watch is behind. Clients repeat theirs.
		case <-batchEnd:
			batchEnd = nil
			f.publishEvents()
		case response := <-stream.Chan():
			if response.CompactRevision != 0 { // The member has installed a snapshot.
				closeWatch(stream)
				stream = f.restartLog(ctx)
				continue
			}
			if f.appendResponse(response); len(response.Events) == 0 || batchEnd != nil {
				continue
			}
			if f.limiter.AllowN(time.Now(), int(f.subscriberCount.Load())) {
				f.publishEvents()
			} else {
				batchEnd = time.After(batchDuration)
			}
		}
	}
}

func (f *feed) appendResponse(response mvcc.WatchResponse) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	mvcc.ReportEventReceived(len(response.Events))
	f.log.appendResponse(response, f.buildHeader)
	f.log.trimToSize(feedLogSize)
	broadcast(&f.advanced)
}

func (f *feed) publishEvents() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	broadcast(&f.published)
}

func broadcast(channel *chan struct{}) {
	close(*channel)
	*channel = make(chan struct{})
}

// feedPosition is the state of a feed at one instant.
type feedPosition struct {
	firstRevision, lastRevision int64
	published, advanced         <-chan struct{}
}

// readEvents returns the encoded events from revision on, unless that is below the position's firstRevision.
func (f *feed) readEvents(revision int64) (events []byte, position feedPosition) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if revision >= f.log.firstRevision {
		events = f.log.readFrom(revision)
	}
	return events, feedPosition{f.log.firstRevision, f.log.lastRevision, f.published, f.advanced}
}
