//go:build e2e

package control

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/node/launcher"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/wire"
)

var (
	fleetMachineCount   = flag.Int("machines", 250, "number of machines in BenchmarkControlPlane")
	machineChannelCount = flag.Int("machine-channels", 8, "number of channels of each machine in BenchmarkControlPlane")
	churnDuration       = flag.Duration("churn", 10*time.Second, "duration of the step of BenchmarkControlPlane that only rewrites log states")
	churnRate           = flag.Int("churn-rate", 1000, "log states that BenchmarkControlPlane rewrites per second")
	profileDirectory    = flag.String("control-profiles", "", "`directory` for a CPU profile of one control node in each step of BenchmarkControlPlane")
)

// logWatcherCount origins, the stores and the locators, watch a channel's log state.
const logWatcherCount = 9

// swapRequestCount is the number of batches of log states that an origin has in flight.
const swapRequestCount = 2

// machineRoles are the nodes of one machine of `vaselka bench machine`.
var machineRoles = []topology.Role{
	topology.RoleOrigin, topology.RoleRelay, topology.RoleIngest, topology.RoleRouter, topology.RoleEdge, topology.RoleEdge, topology.RoleEdge,
}

// watchedTables lists what each role watches besides the directory.
var watchedTables = map[topology.Role][]string{
	topology.RoleOrigin: {"broadcasts", "channels"}, topology.RoleIngest: {"channels"},
	topology.RoleRouter: {"broadcasts", "catalog"}, topology.RoleEdge: {"catalog"},
}

// paddedState has the size of a log state.
type paddedState struct {
	Padding string `json:"padding"`
}

// lightNode is the control-plane half of a node: its own etcd connections, lease, watches and status port.
type lightNode struct {
	self         topology.Node
	machineIndex int
	client       *metadata.Client
	directory    *metadata.Directory
	registration *metadata.Registration
	tables       []*metadata.Table[struct{}]
	// states is nil except at an origin.
	states    *metadata.Selection[struct{}]
	untilStop context.Context
	stop      context.CancelFunc
}

type fleet struct {
	b       *testing.B
	cluster *launcher.Cluster
	// measured has the control nodes that run throughout.
	measured *launcher.Cluster
	nodes    []*lightNode
	tasks    sync.WaitGroup
	// profileAddress is empty without profileDirectory.
	profileAddress string
}

// BenchmarkControlPlane takes five real control nodes through a peak scenario without media, and logs what each step
// costs the three that survive the zone loss. Its packet counts need a network namespace of its own. Pass -benchtime 1x.
func BenchmarkControlPlane(b *testing.B) {
	f := &fleet{b: b, cluster: harness.StartCluster(b, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(5)})}
	b.Cleanup(f.tasks.Wait)
	lostControls, survivors := harness.DivideControls(b, f.cluster, true)
	f.enableProfiles(survivors.Nodes[0])
	f.measured, f.nodes = survivors, make([]*lightNode, *fleetMachineCount*len(machineRoles))
	f.measureStep("start the nodes", func() { f.startNodes(func(*lightNode) bool { return true }) })
	f.measureStep("start the channels", f.startChannels)
	f.measureStep("steady", func() { time.Sleep(10 * time.Second) })
	f.measureStep("read the channels", f.readChannels)
	f.measureStep("churn", func() { f.runWithChurn(func() { time.Sleep(*churnDuration) }) })
	revisions := f.listRevisions()
	f.measureStep("zone loss", func() { f.loseZone(lostControls, revisions) })
	f.measureStep("leases expire", func() { time.Sleep(15 * time.Second) })
	f.measureStep("zone returns", func() {
		var starts sync.WaitGroup
		starts.Go(func() { f.restartControls(lostControls, true) })
		f.startNodes((*lightNode).isInLostZone)
		starts.Wait()
	})
	f.measureStep("an empty control node joins", func() { f.runWithChurn(func() { f.restartControls(lostControls[:1], true) }) })
	f.measureStep("a control node restarts", func() { f.runWithChurn(func() { f.restartControls(lostControls[1:], false) }) })
}

func (f *fleet) measureStep(description string, step func()) {
	countPackets := func() uint64 {
		process, err := procfs.Self()
		require.NoError(f.b, err)
		devices, err := process.NetDev()
		require.NoError(f.b, err)
		return devices.Total().TxPackets
	}
	before, packetCount, startedAt := harness.SumControlMetrics(f.b, f.measured), countPackets(), time.Now()
	stopProfile := f.startProfile(description)
	step()
	duration, after := time.Since(startedAt), harness.SumControlMetrics(f.b, f.measured)
	load := harness.ComputeEtcdLoad(f.b, f.measured, before, after, 1)
	fmt.Printf("%s: %.1f s, %.1f CPU s, %.0f writes, %.0f MB, %dk packets, peak %d MiB, database %.0f MiB\n",
		description, duration.Seconds(), load.CPUSeconds, load.Writes, load.Kilobytes/1000, (countPackets()-packetCount)/1000,
		f.readPeakMemory()>>20, after["etcd_mvcc_db_total_size_in_bytes"]/float64(len(f.measured.Nodes)<<20))
	stopProfile()
}

// startNodes replaces the selected nodes, and returns when all nodes know of them.
func (f *fleet) startNodes(isSelected func(*lightNode) bool) {
	for index, node := range f.nodes {
		if isSelected(node) {
			f.nodes[index] = f.startNode(index)
		}
	}
	for _, node := range f.nodes {
		f.waitUntil("a registration", node.registration.HasRegistered)
	}
	f.waitForConfirmations(time.Now())
}

func (f *fleet) startNode(index int) *lightNode {
	machineIndex, role := index/len(machineRoles), machineRoles[index%len(machineRoles)]
	tlsConfig, name := harness.LoadRoleCertificate(f.b, f.cluster, role), fmt.Sprintf("%s-%d", role, index)
	client, server := harness.NewEtcdClient(f.b, f.cluster, tlsConfig), wire.NewServer(tlsConfig, slog.New(slog.DiscardHandler))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.b, err)
	ctx, stop := context.WithCancel(f.b.Context())
	node := &lightNode{machineIndex: machineIndex, client: client, directory: metadata.NewDirectory(client), untilStop: ctx, stop: stop, self: topology.Node{
		Name: name, Role: role, BootID: client.BootID(), Zone: launcher.FormatZone(index), Machine: fmt.Sprint(machineIndex),
		PeerAddress: listener.Addr().String(), URL: "http://" + name + ".example.com", TLSURL: "https://" + name + ".example.com",
	}}
	if role == topology.RoleEdge || role == topology.RoleOrigin {
		node.directory = metadata.NewUpstreamDirectory(client)
	}
	node.registration = metadata.NewRegistration(client, node.self)
	reports := status.NewService(server, node)
	tasks := []func(context.Context){
		node.directory.Run, node.register,
		func(ctx context.Context) { server.Serve(ctx, listener) }, func(ctx context.Context) { _ = reports.Run(ctx) },
	}
	for _, tableName := range watchedTables[role] {
		table := metadata.NewTable[struct{}](client, tableName)
		node.tables, tasks = append(node.tables, table), append(tasks, table.Run)
	}
	if role == topology.RoleOrigin {
		node.states = metadata.NewSelection(metadata.NewTable[struct{}](client, "logs"), func(metadata.Entry[struct{}], int64) {})
		for offset := range logWatcherCount * *machineChannelCount {
			node.states.AddKey(fmt.Sprint("channel-", (machineIndex**machineChannelCount+offset)%(*fleetMachineCount**machineChannelCount)))
		}
		tasks = append(tasks, node.states.Run, metadata.NewWitness(client, node.self, f.b.TempDir()).Run)
	}
	for _, task := range tasks {
		f.tasks.Go(func() { task(ctx) })
	}
	return node
}

func (n *lightNode) register(ctx context.Context) {
	for _, table := range n.tables {
		_ = table.WaitUntilLoaded(ctx) // It fails only with ctx, and then the next wait does too.
	}
	if n.directory.WaitUntilLoaded(ctx) == nil {
		n.registration.Run(ctx)
	}
}

func (n *lightNode) isInLostZone() bool {
	return n.self.Zone == launcher.FormatZone(1) && n.self.Role != topology.RoleRouter
}

func (n *lightNode) FillReport(report *status.Report) {
	for index := range *machineChannelCount {
		report.UpdateChannel(fmt.Sprint("channel-", n.machineIndex**machineChannelCount+index), func(channel *status.Channel) {
			if channel.ViewerCount, channel.Parent = rand.IntN(200), "relay-104"; n.self.Role == topology.RoleOrigin {
				channel.Writer = &status.Writer{FrameAgeSeconds: rand.Float64(), CommitDelaySeconds: rand.Float64()}
			}
		})
	}
}

// waitForConfirmations returns when every cache has the writes before instant.
func (f *fleet) waitForConfirmations(instant time.Time, excluded ...*lightNode) {
	for _, node := range f.nodes {
		f.waitUntil("a confirmation", func() bool {
			isBehind := func(table *metadata.Table[struct{}]) bool { return table.ConfirmationTime().Before(instant) }
			return slices.Contains(excluded, node) || node.directory.ConfirmationTime().After(instant) && !slices.ContainsFunc(node.tables, isBehind)
		})
	}
}

// writeState makes one of the two writes of a broadcast's start or a takeover, from the origin of a machine.
func (f *fleet) writeState(machineIndex int, channel string, others ...metadata.Clause) {
	states := metadata.NewTable[paddedState](f.nodes[machineIndex*len(machineRoles)].client, "logs")
	for ctx, isSwapped := f.b.Context(), false; !isSwapped && ctx.Err() == nil; {
		if entry, err := states.Get(ctx, channel); err == nil {
			_, isSwapped, _ = states.CompareAndSwap(ctx, channel, entry.Revision, paddedState{strings.Repeat("x", 1200)}, others...)
		}
	}
}

// startChannels has all machines create their channels and start the broadcasts.
func (f *fleet) startChannels() {
	format, broadcasts := new(encoder.Session).Format(), replication.NewBroadcasts(nil)
	var group errgroup.Group
	group.SetLimit(*fleetMachineCount)
	for index := range *fleetMachineCount * *machineChannelCount {
		group.Go(func() error {
			channel := fmt.Sprint("channel-", index)
			if _, err := f.cluster.Admin.ProvisionChannel(f.b.Context(), channel, ""); err != nil {
				fmt.Println("create", channel, err)
			}
			for _, broadcast := range []replication.Broadcast{{}, {Ladder: format.Ladder()}} {
				write, err := broadcasts.BuildPut(channel, broadcast)
				if err != nil {
					return err
				}
				f.writeState(index%*fleetMachineCount, channel, write)
			}
			return nil
		})
	}
	require.NoError(f.b, group.Wait())
	f.waitForConfirmations(time.Now())
}

// writeTakeovers writes the log states of one machine's channels, from firstIndex on, once each and in batches, as an origin does.
func (f *fleet) writeTakeovers(machineIndex, firstIndex int, revisions map[string]int64, onWritten func(index int)) {
	states, endIndex := metadata.NewTable[paddedState](f.nodes[machineIndex*len(machineRoles)].client, "logs"), firstIndex+*machineChannelCount
	var requests errgroup.Group
	requests.SetLimit(swapRequestCount)
	for startIndex := firstIndex; startIndex < endIndex; startIndex += partlog.MaxSwapCount {
		requests.Go(func() error {
			var swaps []*metadata.Swap[paddedState]
			for index := startIndex; index < min(startIndex+partlog.MaxSwapCount, endIndex); index++ {
				channel := fmt.Sprint("channel-", index)
				swaps = append(swaps, &metadata.Swap[paddedState]{Key: channel, ExpectedRevision: revisions[channel], Value: paddedState{strings.Repeat("x", 1200)}})
			}
			// A conflict needs no retry: it shows that an attempt with an error was applied.
			for pending := slices.Clone(swaps); len(pending) > 0 && f.b.Context().Err() == nil; {
				states.CompareAndSwapAll(f.b.Context(), pending)
				pending = slices.DeleteFunc(pending, func(swap *metadata.Swap[paddedState]) bool { return swap.Err == nil })
			}
			for offset := range swaps {
				onWritten(startIndex + offset)
			}
			return f.b.Context().Err()
		})
	}
	assert.NoError(f.b, requests.Wait())
}

// listRevisions returns the revision of each log state, which an origin has from its watch.
func (f *fleet) listRevisions() map[string]int64 {
	entries, err := metadata.NewTable[struct{}](f.nodes[0].client, "logs").List(f.b.Context())
	require.NoError(f.b, err)
	revisions := map[string]int64{}
	for _, entry := range entries {
		revisions[entry.Key] = entry.Revision
	}
	return revisions
}

// loseZone returns when the takeovers have been written, and the other nodes follow etcd again.
func (f *fleet) loseZone(controls []*launcher.Node, revisions map[string]int64) {
	var kills, takeovers sync.WaitGroup
	lostAt, lost := time.Now(), slices.DeleteFunc(slices.Clone(f.nodes), func(node *lightNode) bool { return !node.isInLostZone() })
	for _, control := range controls {
		kills.Go(control.Kill)
	}
	durations := make([]time.Duration, *fleetMachineCount**machineChannelCount)
	for _, node := range lost {
		// Without its client, the node's lease expires as after a crash.
		kills.Go(func() { node.client.Close(); node.stop() })
	}
	for machineIndex := range *fleetMachineCount {
		if f.nodes[machineIndex*len(machineRoles)].isInLostZone() {
			firstIndex := machineIndex * *machineChannelCount
			takeovers.Go(func() {
				f.writeTakeovers(machineIndex-1, firstIndex, revisions, func(index int) { durations[index] = time.Since(lostAt) })
			})
		}
	}
	kills.Wait()
	takeovers.Wait()
	durations = slices.DeleteFunc(slices.Sorted(slices.Values(durations)), func(duration time.Duration) bool { return duration == 0 })
	fmt.Printf("%d takeovers: %s\n", len(durations), formatDurations(durations))
	f.waitForConfirmations(lostAt, lost...)
	survivors := slices.DeleteFunc(slices.Clone(f.nodes), (*lightNode).isInLostZone)
	for _, node := range survivors {
		watchesAll := node.self.Role != topology.RoleEdge && node.self.Role != topology.RoleOrigin
		for _, other := range survivors {
			_, isListed := node.directory.FindNode(other.self.Name)
			isWatched := watchesAll || other.self.Role == topology.RoleOrigin || other.self.Role == topology.RoleRelay
			require.Equal(f.b, isWatched, isListed, "no running node may leave a directory")
		}
	}
}
