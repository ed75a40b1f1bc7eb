package etcdserver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"vaselka/internal/cluster/metadata/witness"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
)

const (
	// exchangeTimeout is how long a report waits for a record, and so the longest interval between an origin's reports.
	exchangeTimeout = 3 * time.Second
	// witnessTimeout is the silence after which a witness is replaced.
	witnessTimeout = 2 * exchangeTimeout
	maxReportSize  = 4 << 10
	// maxReportCount bounds the memory that one certificate can take with invented names.
	maxReportCount = 10_000
)

// witnessService is a member's end of witness.ExchangeMethod and witness.ReleaseMethod.
type witnessService struct {
	// readCurrentRecord is linearizable.
	readCurrentRecord func(context.Context) (witness.Record, error)

	mutex   sync.Mutex
	reports map[string]*receivedReport
	// published is the newest record that this member has read.
	published witness.Record
	// Each of these is closed and replaced at the next change. Only the reports of witnesses count.
	nextPublication, nextReport chan struct{}
	// nextSet is nextPublication for the origins that are no witnesses, which need only a change of the cluster or of its set.
	nextSet chan struct{}
}

type receivedReport struct {
	witness.Report
	receivedAt time.Time
	// isCanceled reports that the origin has canceled its call or closed its connection, as it does when its process ends.
	isCanceled bool
}

func (r receivedReport) isAvailable() bool {
	return !r.IsDraining && !r.isCanceled && time.Since(r.receivedAt) <= witnessTimeout
}

func newWitnessService(readCurrentRecord func(context.Context) (witness.Record, error)) *witnessService {
	return &witnessService{
		readCurrentRecord: readCurrentRecord, reports: map[string]*receivedReport{}, nextPublication: make(chan struct{}), nextReport: make(chan struct{}),
		nextSet: make(chan struct{}),
	}
}

func (s *witnessService) register(server *grpc.Server) {
	exchange := func(ctx context.Context, report witness.Report) (witness.Record, error) {
		return s.exchangeRecords(ctx, report), nil
	}
	release := func(ctx context.Context, report witness.Report) (witness.Record, error) {
		return witness.Record{}, s.waitForRelease(ctx, report.Name)
	}
	server.RegisterService(&grpc.ServiceDesc{ServiceName: witness.ServiceName, Methods: []grpc.MethodDesc{
		{MethodName: witness.ExchangeName, Handler: newReportHandler(exchange)}, {MethodName: witness.ReleaseName, Handler: newReportHandler(release)},
	}}, nil)
}

func newReportHandler(answerReport func(context.Context, witness.Report) (witness.Record, error)) grpc.MethodHandler {
	return func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		client, _ := peer.FromContext(ctx)
		identity := pki.ParseIdentity(client.AuthInfo.(credentials.TLSInfo).State.PeerCertificates[0])
		if identity.Role != topology.RoleOrigin {
			return nil, status.Errorf(codes.PermissionDenied, "the role is %q, and only origins are witnesses", identity.Role)
		}
		var request wrapperspb.BytesValue
		var report witness.Report
		if decode(&request) != nil || len(request.Value) > maxReportSize || json.Unmarshal(request.Value, &report) != nil || !topology.IsValidLabel(report.Name) {
			return nil, status.Errorf(codes.InvalidArgument, "expected a witness report of at most %d bytes with a valid name", maxReportSize)
		}
		if err := identity.AuthorizeName(report.Name); err != nil {
			return nil, status.Error(codes.PermissionDenied, err.Error())
		}
		record, err := answerReport(ctx, report)
		if err != nil {
			return nil, err
		}
		response, err := json.Marshal(record)
		return wrapperspb.Bytes(response), err
	}
}

// serveWhileWaiting collects reports at the address of etcd's clients, until etcd takes it over.
func (s *witnessService) serveWhileWaiting(address string, transportCredentials credentials.TransportCredentials) (*grpc.Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen for etcd's clients: %w", err)
	}
	server := grpc.NewServer(grpc.Creds(transportCredentials), grpc.ConnectionTimeout(statusTimeout),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second}),
		grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error {
			return status.Error(codes.Unavailable, "the etcd member is verifying its data")
		}))
	s.register(server)
	go server.Serve(listener) //nolint:errcheck // It returns when the server is stopped.
	return server, nil
}

// exchangeRecords returns a record that the origin must store, or the zero Record.
func (s *witnessService) exchangeRecords(ctx context.Context, report witness.Report) witness.Record {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	received := s.recordReport(report)
	for {
		s.mutex.Lock()
		published, next := s.published, s.nextSet
		if published.Set.Contains(report.Name) {
			next = s.nextPublication
		}
		s.mutex.Unlock()
		var repetition <-chan time.Time
		switch {
		case published.ClusterID == 0:
		case report.FollowedClusterID != published.ClusterID:
			repetition = time.After(monitorInterval) // The origin may be about to follow it.
		case !published.Set.Contains(report.Name) || report.Record.Includes(published):
		case report.Record.ClusterID == published.ClusterID:
			return published
		default:
			// The origin may have lost a newer record than the published one with its disk.
			if current, err := s.readCurrentRecord(ctx); err == nil {
				return current
			}
		}
		select {
		case <-next:
		case <-repetition:
			return witness.Record{}
		case <-ctx.Done():
			s.mutex.Lock()
			received.isCanceled = errors.Is(ctx.Err(), context.Canceled)
			s.mutex.Unlock()
			return witness.Record{}
		}
	}
}

// waitForRelease returns nil once the named origin may stop. An origin that does not follow this cluster yet counts as available,
// because it may be healthy before its next report says that it does.
func (s *witnessService) waitForRelease(ctx context.Context, name string) error {
	for {
		var available []witness.Node
		s.mutex.Lock()
		published, next := s.published, s.nextPublication
		for _, received := range s.reports {
			if received.Name != name && received.isAvailable() {
				available = append(available, received.Node)
			}
		}
		s.mutex.Unlock()
		if published.ClusterID == 0 {
			return status.Error(codes.Unavailable, "the etcd member has not read its witnesses")
		}
		if published.Set.CanRelease(name, available) {
			return nil
		}
		select {
		case <-next:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *witnessService) recordReport(report witness.Report) *receivedReport {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	received := &receivedReport{Report: report, receivedAt: time.Now()}
	if _, isKnown := s.reports[report.Name]; isKnown || len(s.reports) < maxReportCount {
		s.reports[report.Name] = received
	}
	if s.published.Set.Contains(report.Name) {
		close(s.nextReport)
		s.nextReport = make(chan struct{})
	}
	return received
}

func (s *witnessService) listReports() (reports []witness.Report) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, received := range s.reports {
		reports = append(reports, received.Report)
	}
	return reports
}

// listAvailable returns the origins that can be witnesses of the published record's cluster, and forgets the silent ones.
func (s *witnessService) listAvailable() (nodes []witness.Node) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for name, received := range s.reports {
		if time.Since(received.receivedAt) > witnessTimeout {
			delete(s.reports, name)
		} else if received.FollowedClusterID == s.published.ClusterID && received.isAvailable() {
			nodes = append(nodes, received.Node)
		}
	}
	return nodes
}

// hasHeardAll is false if a current witness has sent no report within witnessTimeout.
func (s *witnessService) hasHeardAll() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, node := range s.published.Set.Current {
		if received := s.reports[node.Name]; received == nil || received.FollowedClusterID != s.published.ClusterID || time.Since(received.receivedAt) > witnessTimeout {
			return false
		}
	}
	return true
}

// publishRecord sends a record to the witnesses. It returns those that it awaits, and a channel that is closed when that may have changed.
func (s *witnessService) publishRecord(record witness.Record) (awaited []string, changed <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.published.Includes(record) {
		if s.published.ClusterID != record.ClusterID || !s.published.Set.Equal(record.Set) {
			close(s.nextSet)
			s.nextSet = make(chan struct{})
		}
		close(s.nextPublication)
		s.published, s.nextPublication = record, make(chan struct{})
	}
	hasStored := func(name string) bool { return s.reports[name] != nil && s.reports[name].Record.Includes(record) }
	return s.published.Set.ListAwaited(hasStored), s.nextReport
}
