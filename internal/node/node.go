// Package node wires packages into the roles, and runs one of them as a process.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"vaselka/internal/archive"
	"vaselka/internal/cluster/access"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/httpserver"
	"vaselka/internal/transport/wait"
	"vaselka/internal/transport/wire"
)

// role is the part of a node that differs between roles.
type role interface {
	addFlags(flags *pflag.FlagSet)
	// setUp constructs the role's components and attaches them to node. Nothing runs until it has returned.
	setUp(node *Node) error
}

// Node is one process of a cluster.
type Node struct {
	role    role
	config  commonConfig
	flags   *pflag.FlagSet
	network Network
	// reloadSignals may be nil.
	reloadSignals <-chan os.Signal

	// These are ready when role.setUp is called. ctx ends after the drain.
	ctx         context.Context
	self        topology.Node
	logger      *slog.Logger
	logWriter   logWriter
	registry    *prometheus.Registry
	authorizer  *access.Authorizer
	revocations metadata.RevokedCertificates
	peerDialer  wire.Dialer
	etcd        *metadata.Client
	directory   *metadata.Directory
	peerServer  *wire.Server
	// archive is nil without --archive-url.
	archive *archive.Archive
	// endpoints holds the paths that every role serves. mux has them too, for the roles that use net/http.
	endpoints httpserver.Endpoints
	mux       *http.ServeMux
	scraper   *scraper

	// role.setUp replaces or adds to these.
	httpServer    httpserver.Server
	metrics       prometheus.Gatherer
	tasks         []func(context.Context) error
	statusSources []status.Source
	caches        []etcdCache
	// loadSteps must complete before the node registers and accepts work.
	loadSteps []func(context.Context) error
	// onRegistered, if it is set, must complete before the node is ready.
	onRegistered func(context.Context) error
	// onCertificateReload, if it is set, follows each reading of the certificate.
	onCertificateReload func() error
	// drainSteps run in order after the node has been marked as draining.
	drainSteps []func(context.Context)
	// localDrainSteps need no other node. They run after the drain delay, also while etcd is unavailable.
	localDrainSteps []func(context.Context)
	// finalDrainSteps follow the last HTTP response.
	finalDrainSteps []func(context.Context)
	// closeSteps run in reverse order after all tasks have returned.
	closeSteps []func()

	// regionDrains is nil, or delivers a request to drain the node's region.
	regionDrains <-chan struct{}
	// closeIngestPort and reopenIngestPort are nil, or enclose the wait for the end of that drain.
	closeIngestPort  func()
	reopenIngestPort func() error
	// isRegionDrained is set together with regionDrains.
	isRegionDrained func() bool
	// undoDrain, if it is set, reverses the role's drain steps when the region is resumed before they have ended.
	undoDrain func(context.Context)

	isAwaitingRegion atomic.Bool

	isDraining atomic.Bool
	isReady    atomic.Bool
	// isIsolated, if it is set, reports that the node cannot reach those that its role depends on.
	isIsolated func() bool
}

// New returns a node of the given role, whose settings it declares in flags.
func New(name topology.Role, flags *pflag.FlagSet, network Network) *Node {
	node := &Node{flags: flags, network: network, self: topology.Node{Role: name, ProtocolVersion: wire.ProtocolVersion}}
	node.role = map[topology.Role]role{
		topology.RoleControl:  new(controlRole),
		topology.RoleIngest:   new(ingestRole),
		topology.RoleOrigin:   new(originRole),
		topology.RoleRelay:    new(relayRole),
		topology.RoleEdge:     new(edgeRole),
		topology.RoleRouter:   new(routerRole),
		topology.RoleArchiver: new(archiverRole),
	}[name]
	node.config.addFlags(flags, name)
	node.role.addFlags(flags)
	return node
}

// Run runs the node until ctx ends, then drains it and returns nil. It returns early if a component fails, or with ErrRegionDrained.
func (n *Node) Run(ctx context.Context) error {
	tasksContext, stopTasks := context.WithCancel(context.WithoutCancel(ctx))
	defer stopTasks()
	tasks, tasksContext := errgroup.WithContext(tasksContext)
	n.ctx = tasksContext
	defer func() {
		for _, step := range slices.Backward(n.closeSteps) {
			step()
		}
	}()
	if err := n.setUp(ctx); err != nil {
		return err
	}
	for _, task := range n.tasks {
		tasks.Go(func() error { return task(tasksContext) })
	}
	n.logger.Info("node is starting", "role", n.self.Role, "peer_address", n.self.PeerAddress, "url", n.self.URL)

	runContext, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(tasksContext, cancel)
	n.runRegistered(runContext)
	isStopped := runContext.Err() != nil
	stopTasks()
	if err := tasks.Wait(); err != nil || isStopped || ctx.Err() != nil {
		return err
	}
	return ErrRegionDrained
}

func (n *Node) setUp(ctx context.Context) (err error) {
	config := &n.config
	if err := config.resolve(n.flags, n.self.Role); err != nil {
		return err
	}
	n.logWriter.output = os.Stderr
	n.logger = config.newLogger(&n.logWriter)
	n.closeSteps = append(n.closeSteps, func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		waitUntil(ctx, n.logWriter.isIdle)
	})
	if err := n.waitForHostName(ctx); err != nil {
		return err
	}
	n.self.Name, n.self.Region = config.name, config.region
	n.self.Zone, n.self.Machine, n.self.Location = config.zone, config.machine, config.location
	n.registry = prometheus.NewRegistry()
	if n.authorizer, err = access.NewAuthorizer(config.certificateDirectory, pki.Identity{Role: n.self.Role, Name: n.self.Name}, n.logger, n.registry); err != nil {
		return fmt.Errorf("--certificate-dir: %w", err)
	}
	n.peerDialer = wire.Dialer{Guard: n.authorizer.GuardPeer, DialSocket: n.network.Dial}
	if err := n.connectToEtcd(); err != nil {
		return err
	}
	n.setUpMonitoring()
	if err := errors.Join(n.setUpPeerServer(), n.setUpHTTP(), n.setUpPrivateListeners(), n.openArchive()); err != nil {
		return err
	}
	if err := n.role.setUp(n); err != nil {
		return err
	}
	n.tasks = append(n.tasks, status.NewService(n.peerServer, append(n.statusSources, n)...).Run)
	return access.CheckServices(n.self.Role, n.peerServer.ListServices())
}

func (n *Node) connectToEtcd() (err error) {
	options := []grpc.DialOption{grpc.WithTransportCredentials(n.authorizer.NewGRPCCredentials()), grpc.WithContextDialer(n.network.Dial)}
	if n.etcd, err = metadata.NewClient(n.config.etcdAddresses, nil, n.logger, options...); err != nil {
		return fmt.Errorf("--etcd: %w", err)
	}
	n.self.BootID, n.etcd.PrefersNearestMember = n.etcd.BootID(), n.self.Region != ""
	n.closeSteps = append(n.closeSteps, n.etcd.Close)
	if n.self.Role == topology.RoleEdge || n.self.Role == topology.RoleOrigin {
		n.directory = metadata.NewUpstreamDirectory(n.etcd)
	} else {
		n.directory = metadata.NewDirectory(n.etcd)
	}
	n.addCache(n.directory)
	n.watchDrainedRegions()
	n.authorizer.Directory = n.directory
	n.followRevocations()
	n.addTask(n.reloadCertificate)
	return nil
}

// addTask adds a function that runs until the node has drained.
func (n *Node) addTask(run func(context.Context)) {
	n.tasks = append(n.tasks, func(ctx context.Context) error {
		run(ctx)
		return nil
	})
}

// etcdCache is a metadata.Table or the Directory.
type etcdCache interface {
	Run(context.Context)
	WaitUntilLoaded(context.Context) error
	Revision() int64
}

// FillReport implements status.Source.
func (n *Node) FillReport(report *status.Report) {
	report.BootID, report.CacheRevision, report.WallTime = n.self.BootID, n.directory.Revision(), time.Now().UTC().Truncate(time.Second)
	certificate := pki.NewRevocation(n.authorizer.GetCertificate())
	report.HasSharedCertificate, report.CertificateNotBefore = certificate.Name == "", certificate.NotBefore
	for _, cache := range n.caches {
		report.CacheRevision = min(report.CacheRevision, cache.Revision())
	}
}

// addCache maintains a cache, and delays the node's registration until it is loaded.
func (n *Node) addCache(cache etcdCache) {
	n.addTask(cache.Run)
	n.caches = append(n.caches, cache)
	n.loadSteps = append(n.loadSteps, cache.WaitUntilLoaded)
}

// runRegistered keeps the node in the directory until ctx ends and the node has drained.
func (n *Node) runRegistered(ctx context.Context) {
	// The etcd of an earlier release refuses the tables that are new, so the other caches would wait without a reason in the log.
	if n.directory.WaitUntilLoaded(ctx) != nil || !n.waitForCompatibleCluster(ctx) {
		return
	}
	for _, step := range n.loadSteps {
		if step(ctx) != nil {
			return
		}
	}
	if !n.waitForCompatibleCluster(ctx) {
		return
	}
	registration := metadata.NewRegistration(n.etcd, n.self)
	registrationContext, deregister := context.WithCancel(n.ctx)
	deregistered := make(chan struct{})
	go func() {
		defer close(deregistered)
		registration.Run(registrationContext)
	}()
	if waitUntil(ctx, func() bool {
		// Raising etcd's quota takes a rolling restart of the control nodes.
		return registration.HasRegistered() && n.hasSeenOwnRegistration() || n.self.Role == topology.RoleControl && registration.IsEtcdFull()
	}) && (n.onRegistered == nil || n.onRegistered(ctx) == nil) {
		n.isReady.Store(true)
		n.logger.Info("node is ready")
	}
	for n.waitForDrainRequest(ctx); n.ctx.Err() == nil && !n.drain(ctx, registration); n.waitForDrainRequest(ctx) {
		n.resumeAfterDrain(ctx, registration)
	}
	deregister()
	<-deregistered
}

// hasSeenOwnRegistration is true at once for an edge or an ingest node, whose directory does not list its role.
func (n *Node) hasSeenOwnRegistration() bool {
	listed, _ := n.directory.FindNode(n.self.Name)
	return n.self.Role == topology.RoleEdge || n.self.Role == topology.RoleIngest || listed.BootID == n.self.BootID
}

// drain returns false if the node must continue, because its region was resumed first. runContext ends with a signal to exit.
func (n *Node) drain(runContext context.Context, registration *metadata.Registration) (isDrained bool) {
	n.logger.Info("node is draining")
	n.isDraining.Store(true)
	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(n.ctx, n.config.drainTimeout)
	defer cancel()
	if err := registration.MarkDraining(ctx); err != nil {
		// Handing over needs etcd. Peers fail over by themselves, as they do after a crash.
		n.logger.Warn("exiting without a handover", "error", err)
	} else {
		for _, step := range n.drainSteps {
			step(ctx)
		}
	}
	waitUntil(ctx, func() bool { return time.Since(startedAt) >= n.config.drainDelay })
	if !n.runLocalDrainSteps(ctx, runContext) {
		return false
	}
	_ = n.httpServer.Drain(ctx) // The only error is the timeout, which is logged below.
	for _, step := range n.finalDrainSteps {
		step(ctx)
	}
	isTimedOut := ctx.Err() != nil
	ctx, cancel = context.WithTimeout(n.ctx, time.Second)
	defer cancel()
	if err := registration.MarkDrained(ctx); err != nil {
		n.logger.Warn("the node stays listed as down until it returns or is removed", "error", err)
	}
	n.logger.Info("node has drained", "duration_seconds", time.Since(startedAt).Seconds(), "timed_out", isTimedOut)
	return true
}

// waitUntil polls condition, and reports whether it became true before ctx ended.
func waitUntil(ctx context.Context, condition func() bool) bool {
	for !condition() {
		if !wait.Sleep(ctx, 10*time.Millisecond) {
			return false
		}
	}
	return true
}
