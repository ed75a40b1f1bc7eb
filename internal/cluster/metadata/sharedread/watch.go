package sharedread

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	// progressWatchID marks a progress report as one for the whole stream.
	progressWatchID = -1
	// replayPollInterval separates the progress requests that find the end of a replay of etcd's history.
	replayPollInterval = 10 * time.Millisecond
)

var errCompacted = errors.New("etcd has compacted the watch's revision")

// watchServer serves the streams whose first request watches a table from a revision. etcd serves all others.
type watchServer struct {
	getServer func() *etcdserver.EtcdServer
	limiter   *rate.Limiter

	mutex sync.Mutex
	feeds map[string]*feed
}

func (s *watchServer) interceptStream(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if info.FullMethod != etcdserverpb.Watch_Watch_FullMethodName {
		return handle(server, stream)
	}
	first := new(etcdserverpb.WatchRequest)
	if err := stream.RecvMsg(first); err != nil {
		return err
	}
	request := first.GetCreateRequest()
	if !isTableRange(request.GetKey(), request.GetRangeEnd()) || request.StartRevision <= 0 ||
		!proto.Equal(request, &etcdserverpb.WatchCreateRequest{Key: request.Key, RangeEnd: request.RangeEnd, StartRevision: request.StartRevision}) {
		return handle(server, &replayingStream{stream, first})
	}
	table := s.joinFeed(request.Key, request.RangeEnd)
	defer s.leaveFeed(table)
	return (&subscriber{feed: table, stream: stream, startRevision: request.StartRevision, nextRevision: request.StartRevision}).serveStream()
}

// replayingStream receives first again.
type replayingStream struct {
	grpc.ServerStream
	first proto.Message
}

func (s *replayingStream) RecvMsg(message any) error {
	if s.first == nil {
		return s.ServerStream.RecvMsg(message)
	}
	proto.Merge(message.(proto.Message), s.first)
	s.first = nil
	return nil
}

func (s *watchServer) joinFeed(key, end []byte) *feed {
	server := s.getServer()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	table := s.feeds[string(key)]
	if table == nil {
		table = startFeed(source{
			openStream: server.Watchable().NewWatchStream, getRevision: server.KV().Rev,
			buildHeader: func(revision int64) *etcdserverpb.ResponseHeader {
				return &etcdserverpb.ResponseHeader{
					ClusterId: uint64(server.Cluster().ID()), MemberId: uint64(server.MemberID()), Revision: revision, RaftTerm: server.Term(),
				}
			},
		}, key, end, s.limiter)
		s.feeds[string(key)] = table
	}
	table.subscriberCount.Add(1)
	return table
}

func (s *watchServer) leaveFeed(table *feed) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if table.subscriberCount.Add(-1) == 0 {
		table.stop()
		delete(s.feeds, string(table.key))
	}
}

// subscriber is one client's stream of a feed.
type subscriber struct {
	feed          *feed
	stream        grpc.ServerStream
	startRevision int64
	// nextRevision is the first whose events the client lacks.
	nextRevision int64
}

func (s *subscriber) serveStream() error {
	ctx, cancel := context.WithCancelCause(s.stream.Context())
	defer cancel(nil)
	progressRequests := make(chan struct{}, 1)
	go func() {
		if err := s.receiveRequests(progressRequests); !errors.Is(err, io.EOF) {
			cancel(err)
		}
	}()
	err := s.stream.SendMsg(&etcdserverpb.WatchResponse{Header: s.feed.buildHeader(s.feed.getRevision()), Created: true})
	if err == nil {
		err = s.followFeed(ctx, progressRequests)
	}
	if errors.Is(err, errCompacted) {
		return nil
	}
	return err
}

func (s *subscriber) receiveRequests(progressRequests chan<- struct{}) error {
	for {
		var request etcdserverpb.WatchRequest
		if err := s.stream.RecvMsg(&request); err != nil {
			return err
		}
		if request.GetProgressRequest() == nil {
			return status.Errorf(codes.InvalidArgument, "the stream watches the table %q, and takes only progress requests", s.feed.key)
		}
		signal(progressRequests)
	}
}

func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// followFeed sends events when the feed publishes them, and before each progress report.
func (s *subscriber) followFeed(ctx context.Context, progressRequests <-chan struct{}) error {
	// progressRevision is the least revision of the progress report that is due, or 0.
	for progressRevision := int64(0); ; {
		events, position := s.feed.readEvents(s.nextRevision)
		if s.nextRevision < position.firstRevision {
			if err := s.replayHistory(ctx, position.firstRevision); err != nil {
				return err
			}
			continue
		}
		if err := s.sendEvents(events, position.lastRevision); err != nil {
			return err
		}
		if progressRevision != 0 && position.lastRevision >= progressRevision {
			progressRevision = 0
			if err := s.stream.SendMsg(&etcdserverpb.WatchResponse{Header: s.feed.buildHeader(position.lastRevision), WatchId: progressWatchID}); err != nil {
				return err
			}
		}
		if progressRevision == 0 {
			position.advanced = nil
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-position.published:
		case <-position.advanced:
		case <-progressRequests:
			if progressRevision = max(s.feed.getRevision(), s.startRevision); progressRevision > position.lastRevision {
				signal(s.feed.progressRequests)
			}
		}
	}
}

func (s *subscriber) sendEvents(events []byte, lastRevision int64) error {
	if s.nextRevision = max(s.nextRevision, lastRevision+1); len(events) == 0 {
		return nil
	}
	return s.stream.SendMsg(newEncodedMessage(events))
}

// replayHistory serves the client from a watch of its own, until nextRevision has reached minRevision.
func (s *subscriber) replayHistory(ctx context.Context, minRevision int64) error {
	watch := s.feed.openWatch(ctx, s.nextRevision)
	defer closeWatch(watch)
	for polls := time.Tick(replayPollInterval); s.nextRevision < minRevision; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-polls:
			watch.RequestProgress(0)
		case response := <-watch.Chan():
			if response.CompactRevision != 0 {
				cancellation := &etcdserverpb.WatchResponse{Header: s.feed.buildHeader(response.Revision), Canceled: true, CompactRevision: response.CompactRevision}
				return errors.Join(errCompacted, s.stream.SendMsg(cancellation))
			}
			mvcc.ReportEventReceived(len(response.Events))
			replayed := newEventLog(s.nextRevision - 1)
			replayed.appendResponse(response, s.feed.buildHeader)
			if err := s.sendEvents(replayed.data, replayed.lastRevision); err != nil {
				return err
			}
		}
	}
	return nil
}
