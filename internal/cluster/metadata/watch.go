package metadata

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

const (
	probeInterval = time.Second
	// minProbeInterval bounds the rate of requested probes, which viewers can cause by naming unknown channels.
	minProbeInterval = 100 * time.Millisecond
	// probeTimeout is how long a watch that is behind a probe's revision may stay silent.
	probeTimeout = 2 * time.Second
	retryDelay   = 200 * time.Millisecond
	// CompactionInterval is the least time for which etcd keeps its history, unless that is large. A watch that is further behind reads its keys again.
	CompactionInterval = 5 * time.Minute
)

var (
	// errHistoryLost means that the watch cannot resume from the revision that it has reached.
	errHistoryLost  = errors.New("etcd has no history from the cached revision")
	errSilentMember = errors.New("the watch is behind and silent")
)

// watchTarget is what a watcher keeps up to date: a whole Table, or a Selection of its keys.
type watchTarget interface {
	// discardHistory makes the target read all of its keys again.
	discardHistory()
	// startWatches creates the target's watches on a new stream, which ends with ctx.
	startWatches(ctx context.Context, stream *watchStream) error
	applyResponse(response *etcdserverpb.WatchResponse) error
	// hasReached reports whether the target reflects every write up to the probe's revision.
	hasReached(pending probe) bool
	confirm(probeStart time.Time)
}

// watcher maintains one watch stream, and proves with probes that its target is current.
type watcher struct {
	client *Client
	prefix string
	target watchTarget
	// probeRequests may be nil. A value on it starts the next probe early.
	probeRequests <-chan struct{}
	// isUrgent replaces a stream that had worked at once, ahead of the other watchers of its member.
	isUrgent bool

	// revision is the highest that etcd has reported in the history historyID.
	revision  int64
	historyID string
	loggedAt  time.Time
}

func (w *watcher) run(ctx context.Context) {
	for {
		startedAt := time.Now()
		err := w.synchronize(ctx)
		if errors.Is(err, errHistoryLost) {
			w.historyID = ""
		}
		// A silent member has cost its timeout already.
		isImmediate := errors.Is(err, errSilentMember) || w.isUrgent && time.Since(startedAt) > probeInterval
		if ctx.Err() != nil || !isImmediate && !sleepWithJitter(ctx, retryDelay) {
			return
		}
		w.logInterruption(err)
	}
}

func (w *watcher) logInterruption(err error) {
	if time.Since(w.loggedAt) > 10*time.Second {
		w.loggedAt = time.Now()
		w.client.logger.Warn("etcd watch is interrupted; serving from the cache", "prefix", w.prefix, "error", err)
	}
}

// synchronize follows one stream until it fails.
func (w *watcher) synchronize(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	pending, err := w.client.sendProbe(ctx)
	if err != nil {
		return err
	}
	if !w.sharesHistory(pending, w.revision) {
		w.target.discardHistory()
		w.historyID, w.revision = pending.historyID, pending.revision
	}
	deadline := time.AfterFunc(probeTimeout, func() { cancel(errSilentMember) })
	defer deadline.Stop()
	stream, err := openStream(ctx, pending.member)
	if deadline.Stop(); err == nil {
		stream.historyID = w.historyID
		err = w.target.startWatches(ctx, stream)
	}
	for err == nil {
		if err = w.catchUp(stream, pending, deadline); err == nil {
			pending, err = w.followUntilProbe(ctx, stream)
		}
	}
	return errors.Join(context.Cause(ctx), err)
}

// sharesHistory reports whether a probe that started when knownRevision had been seen comes from the same etcd.
func (w *watcher) sharesHistory(result probe, knownRevision int64) bool {
	return result.historyID == w.historyID && result.revision >= knownRevision
}

// catchUp applies responses until the target has reached the probe's revision. The revision may belong to another
// key, so the member is asked to report its progress; it ignores the request while it replays history.
func (w *watcher) catchUp(stream *watchStream, pending probe, deadline *time.Timer) error {
	timeout := probeTimeout
	// Requests have left the watched member. It is replaced only if it is silent too, since that costs etcd a replay.
	isSuspected := pending.member != stream.member && stream.respondedAt.Before(pending.startedAt)
	if isSuspected {
		timeout = w.client.hedgeDelay()
	}
	deadline.Reset(timeout)
	defer deadline.Stop()
	for progressTimer := time.After(0); isSuspected || !w.target.hasReached(pending); {
		select {
		case response := <-stream.responses:
			if err := w.applyResponse(stream, response); err != nil {
				return err
			}
			if len(response.Events) > 0 || response.Header.Revision >= pending.revision {
				isSuspected = false
				deadline.Reset(probeTimeout)
			}
		case <-progressTimer:
			progressTimer = time.After(retryDelay)
			err := stream.sendRequest(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_ProgressRequest{
				ProgressRequest: &etcdserverpb.WatchProgressRequest{},
			}})
			if err != nil {
				return err
			}
		}
	}
	w.target.confirm(pending.startedAt)
	return nil
}

// followUntilProbe applies responses until the next probe has been answered.
func (w *watcher) followUntilProbe(ctx context.Context, stream *watchStream) (probe, error) {
	knownRevision, requests := w.revision, w.probeRequests
	for next := w.client.joinProbe(ctx, &w.client.periodicProbes, w.client.calculateProbeDelay()); ; {
		select {
		case response := <-stream.responses:
			if err := w.applyResponse(stream, response); err != nil {
				return probe{}, err
			}
		case <-requests:
			requests, next = nil, w.client.joinProbe(ctx, &w.client.requestedProbes, 0)
		case <-next.done:
			if next.err != nil {
				// The stream is kept: it may still work, and opening another would add to an overload.
				w.logInterruption(next.err)
				requests, next = nil, w.client.joinProbe(ctx, &w.client.requestedProbes, retryDelay)
				continue
			}
			if !w.sharesHistory(next.result, knownRevision) {
				return probe{}, fmt.Errorf("%w: the cluster was rebuilt or restored", errHistoryLost)
			}
			w.revision = max(w.revision, next.result.revision)
			return next.result, nil
		}
	}
}

func (w *watcher) applyResponse(stream *watchStream, response *etcdserverpb.WatchResponse) error {
	if response == nil {
		return stream.err
	}
	if response.CompactRevision != 0 {
		return fmt.Errorf("%w: compacted at revision %d", errHistoryLost, response.CompactRevision)
	}
	stream.respondedAt, w.revision = time.Now(), max(w.revision, response.Header.Revision)
	if err := w.client.history.acceptHeader(response.Header); err != nil {
		return err
	}
	return w.target.applyResponse(response)
}

// watchStream adapts a gRPC watch to a channel, which is closed after err is set.
type watchStream struct {
	member      *member
	historyID   string
	responses   chan *etcdserverpb.WatchResponse
	err         error
	respondedAt time.Time

	sendMutex sync.Mutex
	client    etcdserverpb.Watch_WatchClient
}

func openStream(ctx context.Context, member *member) (*watchStream, error) {
	client, err := member.Watch(ctx)
	if err != nil {
		return nil, err
	}
	stream := &watchStream{client: client, member: member, responses: make(chan *etcdserverpb.WatchResponse)}
	go func() {
		defer close(stream.responses)
		for stream.err == nil {
			var response *etcdserverpb.WatchResponse
			if response, stream.err = client.Recv(); stream.err == nil {
				select {
				case stream.responses <- response:
				case <-ctx.Done():
					stream.err = ctx.Err()
				}
			}
		}
	}()
	return stream, nil
}

func (s *watchStream) sendRequest(request *etcdserverpb.WatchRequest) error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	return s.client.Send(request)
}

func buildCreateRequest(request *etcdserverpb.WatchCreateRequest) *etcdserverpb.WatchRequest {
	return &etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: request}}
}

func isProgressReport(response *etcdserverpb.WatchResponse) bool {
	return len(response.Events) == 0 && !response.Created && !response.Canceled
}

func newCancellationError(response *etcdserverpb.WatchResponse) error {
	return fmt.Errorf("etcd canceled the watch: %s", response.CancelReason)
}

// signal makes a channel with a capacity of one ready, and never blocks.
func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
