// Package chaos injects a scenario's faults into a local cluster and its synthetic hosts. While it does, it runs
// minimal clients and audits the stores' files, so that the history shows each fault's effect.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/check/minimalclient"
	"vaselka/internal/lab/check/storeaudit"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/faults/s3server"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/node/launcher"
	"vaselka/internal/transport/wait"
)

const (
	// maxProbedChannelCount is the number of channels that faults are aimed at and that minimal clients watch.
	maxProbedChannelCount = 8
	roamingClientCount    = 2
	// warmUp lets viewers start before the first fault.
	warmUp = 5 * time.Second
	// restPeriod separates a recovery from the next fault, so that each effect has one cause.
	restPeriod = 2500 * time.Millisecond
	// recoveryTimeout is twice the longest recovery that is promised.
	recoveryTimeout = 30 * time.Second
	pollInterval    = 100 * time.Millisecond
)

// Testbed is the running system that receives the faults.
type Testbed struct {
	Cluster *launcher.Cluster
	// Hosts has one entry per channel, in order of channel number. Each needs HostConfig.HasUplinkFaults.
	Hosts []*encoder.Host
	// ArchiveServer is nil unless NeedsArchiveServer.
	ArchiveServer *s3server.Server
	Recorder      *history.Recorder
	Logger        *slog.Logger
}

// Injector prepares a cluster's nodes for a scenario's faults, and then injects them.
type Injector struct {
	scenario *scenario.Scenario
	// nodeNumbers counts nodes from 1. A number determines a node's address and its group ID.
	nodeNumbers map[string]int
	disks       map[string]*disk
	// attachedSides holds the sides of links that have a node.
	attachedSides map[string]bool
	setupErr      error

	Testbed
	auditors    map[string]*storeaudit.Auditor
	background  sync.WaitGroup
	churn       *errgroup.Group
	lastFaultID atomic.Int64
	backup      admin.Backup
	// healthErrors belongs to the goroutine that calls Run.
	healthErrors []error

	mutex sync.Mutex
	// busyNodes are the targets of the faults in progress.
	busyNodes        map[*launcher.Node]bool
	lastDiskLossTime time.Time
}

// NewInjector returns an Injector for the faults of a scenario. Call EnterNamespaces first.
func NewInjector(plan *scenario.Scenario) *Injector {
	return &Injector{
		scenario: plan, nodeNumbers: map[string]int{}, disks: map[string]*disk{}, attachedSides: map[string]bool{},
		auditors: map[string]*storeaudit.Auditor{}, busyNodes: map[*launcher.Node]bool{},
	}
}

// ConfigureNode is a launcher.Config.ConfigureNode. It gives a node the identity on the network and the disk that
// the faults need. Run returns its errors.
func (i *Injector) ConfigureNode(node *launcher.NodeConfig) {
	number := len(i.nodeNumbers) + 1
	i.nodeNumbers[node.Name] = number
	if node.Role == topology.RoleOrigin {
		// A channel with few edges would bypass the relays, and their faults would have no effect. A short idle timeout
		// lets a stalled uplink end a broadcast.
		node.ExtraArguments = append(node.ExtraArguments, "--direct-edge-limit=0", "--idle-timeout=30s")
	}
	if needsNetwork(i.scenario) && i.setupErr == nil {
		i.setupErr = errors.Join(identifyNode(node, number), i.attachToLinks(node, number))
	}
	if needsDisks(i.scenario.Faults) && (node.Role == topology.RoleOrigin || node.Role == topology.RoleControl || node.Role == topology.RoleArchiver) && i.setupErr == nil {
		i.disks[node.Name], i.setupErr = createDisk(node.DataDirectory, i.scenario.Channels.Count+churnLaneCount)
	}
}

// Close removes the disks. The cluster must have stopped.
func (i *Injector) Close() error {
	var errs []error
	for _, disk := range i.disks {
		if disk != nil {
			errs = append(errs, disk.remove())
		}
	}
	return errors.Join(errs...)
}

// Run injects the faults, and observes the cluster until ctx ends. It fails if a fault cannot be injected before
// then, if a node exits by itself, or if the cluster does not recover.
func (i *Injector) Run(ctx context.Context, testbed Testbed) error {
	i.Testbed = testbed
	if err := errors.Join(i.setupErr, i.checkLinks()); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer i.background.Wait()
	defer cancel()
	i.churn, ctx = errgroup.WithContext(ctx)
	if err := i.startObservers(ctx); err != nil {
		return err
	}
	var err error
	if i.backup, err = i.Cluster.Admin.Backup(ctx); err == nil {
		err = i.runFaults(ctx)
	}
	if err == nil {
		i.Logger.Info("all faults were injected")
		<-ctx.Done()
	}
	cancel()
	return errors.Join(append(i.healthErrors, i.churn.Wait(), err)...)
}

// runFaults injects the faults in order, and lets the cluster recover after each.
func (i *Injector) runFaults(ctx context.Context) error {
	startTime, random := time.Now(), rand.New(rand.NewPCG(i.scenario.Seed, 0))
	for index, fault := range i.scenario.Faults {
		wait.Sleep(ctx, max(fault.At, warmUp)-time.Since(startTime))
		for repetition := range max(fault.RepeatCount, 1) {
			if ctx.Err() != nil {
				return fmt.Errorf("the run ended before repetition %d of faults[%d]; raise the scenario's duration", repetition+1, index)
			}
			var err error
			switch fault.Action {
			case scenario.ActionRandom:
				err = i.runRandomFaults(ctx, fault.Duration, random)
			case scenario.ActionChurn:
				i.startChurn(ctx, fault, random)
			default:
				err = i.newInjection(fault, random, false).run(ctx, repetition)
			}
			if err == nil {
				err = i.waitUntilRecovered(ctx)
			}
			if err != nil {
				return fmt.Errorf("faults[%d] (%s), repetition %d: %w", index, describeFault(fault), repetition+1, err)
			}
			wait.Sleep(ctx, restPeriod)
		}
	}
	return nil
}

// listProbedHosts returns the most popular channels' hosts, and those that a fault names.
func (i *Injector) listProbedHosts() []*encoder.Host {
	hosts := slices.Clone(i.Hosts[:min(i.scenario.Channels.CountSynthetic(), maxProbedChannelCount)])
	for _, fault := range i.scenario.Faults {
		if fault.Channel > 0 && !slices.Contains(hosts, i.Hosts[fault.Channel-1]) {
			hosts = append(hosts, i.Hosts[fault.Channel-1])
		}
	}
	return hosts
}

// listCameraHosts returns the hosts whose media cannot be verified.
func (i *Injector) listCameraHosts() []*encoder.Host {
	return i.Hosts[i.scenario.Channels.CountSynthetic():]
}

// startObservers audits every origin, and gives each probed or transcoded channel one client per edge and some that change edge.
func (i *Injector) startObservers(ctx context.Context) error {
	for _, origin := range i.Cluster.ListNodes(topology.RoleOrigin) {
		auditor := storeaudit.New(origin.Name, origin.DataDirectory, i.Recorder)
		i.auditors[origin.Name] = auditor
		i.background.Go(func() { auditor.Run(ctx) })
	}
	i.background.Go(func() { i.recordLevels(ctx) })
	baseURLs := slices.Repeat([]string{i.Cluster.PlaybackURL}, roamingClientCount)
	for _, edge := range i.Cluster.ListNodes(topology.RoleEdge) {
		baseURLs = append(baseURLs, edge.URL)
	}
	seed := i.scenario.Seed
	for channelIndex, host := range slices.Concat(i.listProbedHosts(), i.listCameraHosts()) {
		for index, baseURL := range baseURLs {
			location, err := url.Parse(baseURL + "/live/" + host.Config().Channel + "/index.m3u8")
			if err != nil {
				return err
			}
			seed++
			config := minimalclient.Config{
				URL: location, UsesHTTP2: (channelIndex+index)%2 == 1, Seed: seed, Recorder: i.Recorder,
				IsTranscoded: slices.Contains(i.listCameraHosts(), host),
			}
			i.background.Go(func() { minimalclient.Run(ctx, config) })
		}
	}
	return nil
}

// waitUntilRecovered waits until every node is healthy and every channel is live with its full count of stores.
func (i *Injector) waitUntilRecovered(ctx context.Context) error {
	limited, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	err := waitUntilHealthy(limited, i.Cluster.Nodes)
	if err == nil {
		for err = i.checkChannels(limited); err != nil && limited.Err() == nil; err = i.checkChannels(ctx) {
			wait.Sleep(limited, pollInterval)
		}
	}
	if ctx.Err() != nil {
		return nil // The run has ended, and the history shows whether the channels resumed.
	}
	return err
}

func (i *Injector) checkChannels(ctx context.Context) error {
	const fullStoreCount = 3
	channels, err := i.Cluster.Admin.ListChannels(ctx)
	if err != nil {
		return err
	}
	storeCount := min(fullStoreCount, len(i.auditors))
	for _, channel := range channels {
		if strings.HasPrefix(channel.Name, i.churnPrefix()) {
			continue
		}
		if !channel.IsLive || len(channel.Stores) < storeCount || channel.Health.State == admin.HealthCluster {
			return fmt.Errorf("channel %s has not recovered after %v: live %t, stores %v, health %v",
				channel.Name, recoveryTimeout, channel.IsLive, channel.Stores, channel.Health)
		}
	}
	return nil
}

func waitUntilHealthy(ctx context.Context, nodes []*launcher.Node) error {
	return forEachNode(nodes, func(node *launcher.Node) error { return node.WaitUntilHealthy(ctx) })
}

// forEachNode calls apply for all nodes at once.
func forEachNode(nodes []*launcher.Node, apply func(*launcher.Node) error) error {
	errs := make([]error, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() { errs[index] = apply(node) })
	}
	group.Wait()
	return errors.Join(errs...)
}
