package node

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/pflag"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/etcdserver"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control"
	"vaselka/internal/node/config"
	"vaselka/internal/origin"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/restream"
	"vaselka/web"
)

type controlRole struct {
	adminTokenPath    string
	webhookURL        string
	webhookSecretPath string
	unverifiedNodes   []string
	etcdListen        string
	raftListen        string
	etcdQuotaMiB      uint16
	etcdMembers       []string
	playbackKeys      playbackKeyFile
	outputNetworks    outputNetworks
}

func (r *controlRole) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&r.adminTokenPath, "admin-token-file", "", "`file` with the admin API's bearer token (required)")
	r.playbackKeys.addFlag(flags)
	r.outputNetworks.addFlag(flags)
	flags.StringVar(&r.webhookURL, "webhook-url", "", "`URL` that receives a POST for each event of a broadcast or cue")
	flags.StringVar(&r.webhookSecretPath, "webhook-secret-file", "", "`file` with the secret that signs webhooks")
	flags.StringVar(&r.etcdListen, "etcd-listen", formatDefaultAddress(topology.RoleControl, 2), "`host:port` of this etcd member's listener for nodes")
	flags.StringVar(&r.raftListen, "raft-listen", formatDefaultAddress(topology.RoleControl, 3), "`host:port` of this etcd member's listener for other members")
	flags.Uint16Var(&r.etcdQuotaMiB, "etcd-quota-mib", 2048, "`size` of this etcd member's database above which the cluster refuses writes")
	flags.StringSliceVar(&r.etcdMembers, "etcd-members", nil, "`name=host:port,...` of every control node's Raft listener (default: this node alone)")
	flags.StringSliceVar(&r.unverifiedNodes, "etcd-unverified-nodes", nil, "`name,...` of the origins and control nodes that etcd starts without, although only they may have seen some changes")
}

func (r *controlRole) setUp(node *Node) error {
	if r.adminTokenPath == "" {
		return errors.New("--admin-token-file is required")
	}
	adminToken, err := config.ReadSecret(r.adminTokenPath)
	if err != nil {
		return fmt.Errorf("--admin-token-file: %w", err)
	}
	tokenKeys, err := r.playbackKeys.load()
	if err != nil {
		return err
	}
	channels, states := metadata.NewChannels(node.etcd), replication.NewStates(node.etcd)
	node.addCache(channels)
	node.addCache(states)
	node.addTask(channels.RepairCatalog)
	node.addTask(channels.ReclaimTombstones)
	node.addTask(channels.ReclaimDeletedEntries)
	if tokenKeys != nil {
		node.addTokenEnforcement(channels)
	}
	node.addTask(func(ctx context.Context) { replication.ReclaimStates(ctx, states, partlog.StateRetention) })
	scopedTokens := control.NewScopedTokens(node.etcd)
	node.addCache(scopedTokens)
	pathways := metadata.NewPathways(node.etcd)
	node.addCache(pathways)
	drainedRegions := metadata.NewDrainedRegions(node.etcd)
	node.addCache(drainedRegions)
	allowedNetworks, err := r.outputNetworks.parse()
	if err != nil {
		return err
	}
	outputs := metadata.NewOutputs(node.etcd)
	node.addCache(outputs)
	roster := metadata.NewRoster(node.etcd)
	node.addCache(roster)
	usedCueIDs, etcdSpace := origin.NewUsedCueIDs(node.etcd), &metadata.SpaceMonitor{Client: node.etcd}
	node.addCache(usedCueIDs)
	node.addTask(etcdSpace.Run)
	reports := status.NewCollector(node.listAllNodes, node.peerDialer)
	node.addTask(reports.Run)
	reports.FullRateNodeCount, reports.DefersChannels = 300, true
	api := control.NewAPI(control.Config{
		AdminToken: adminToken, ScopedTokens: scopedTokens, Directory: node.directory, Channels: channels, States: states,
		Writers: origin.NewCueClient(node.peerDialer), GetReport: reports.Report, HasExited: reports.HasExited,
		UsedCueIDs: usedCueIDs, CueLimits: []func(string) error{func(string) error { return etcdSpace.CheckSpace() }},
		Pathways: pathways, DrainedRegions: drainedRegions, Roster: roster, DefragmentEtcd: node.etcd.Defragment, VerifyChain: node.authorizer.VerifyChain,
		Credentials: node.authorizer.Credentials, RevokedCertificates: node.revocations,
		Outputs: outputs, OutputGuard: restream.Guard{AllowedNetworks: allowedNetworks},
		Archive: node.archive, TokenKeys: tokenKeys, Logger: node.logger, Registerer: node.registry,
	})
	node.addTask(api.ReclaimCueIDs)
	node.addTask(api.RunStallDetector)
	node.addTask(api.ReclaimRevocations)
	channels.GetDeletionTime = api.GetRestrictionTime
	node.addTask(func(ctx context.Context) { channels.ReclaimDeleted(ctx, api.GetEarliestTime) })
	node.addTask(func(ctx context.Context) { channels.ReclaimReleasedNames(ctx, api.GetEarliestTime) })
	node.addTask(api.MergeStoredRetentions)
	node.addReplayCollector(func() []status.ReplayCounter { return node.listDrainingCounters(reports) })
	node.addTask(api.RunAccessCopier)
	node.loadSteps = append(node.loadSteps, reports.WaitUntilLoaded)
	// A revocation waits only for registered nodes, so the cache must have every earlier one.
	node.onRegistered = func(ctx context.Context) error {
		if err := scopedTokens.WaitUntilConfirmed(ctx); err != nil {
			return err
		}
		api.StartServing()
		return nil
	}
	node.mux.Handle("/v1/", api)
	web.RegisterClusterPage(node.mux)
	return errors.Join(r.setUpWebhooks(node, api, etcdSpace), r.setUpEtcd(node, api))
}

func (r *controlRole) setUpWebhooks(node *Node, api *control.API, etcdSpace *metadata.SpaceMonitor) (err error) {
	if _, isValid := parseHTTPURL(r.webhookURL); !isValid && r.webhookURL != "" {
		return fmt.Errorf("--webhook-url is %q, expected an http or https URL", r.webhookURL)
	}
	var secret string
	if r.webhookURL != "" && r.webhookSecretPath != "" {
		if secret, err = config.ReadSecret(r.webhookSecretPath); err != nil {
			return fmt.Errorf("--webhook-secret-file: %w", err)
		}
	}
	sender := control.NewWebhookSender(control.WebhookConfig{
		URL: r.webhookURL, Secret: secret, SelfName: node.self.Name, Directory: node.directory, Archive: node.archive, Channels: api.Channels,
		Roster: api.Roster, States: api.States, Etcd: node.etcd, CheckEtcdSpace: etcdSpace.CheckSpace, Logger: node.logger, Registerer: node.registry,
	})
	node.addTask(sender.Run)
	node.addTask(func(ctx context.Context) { api.RunOutputAssigner(ctx, sender) })
	api.CueLimits = append(api.CueLimits, sender.CheckBacklog)
	return nil
}

func (r *controlRole) setUpEtcd(node *Node, api *control.API) error {
	members, err := r.parseMembers(node.self.Name)
	if err != nil {
		return err
	}
	config := etcdserver.Config{
		Name: node.self.Name, Machine: node.self.Machine, UnverifiedNodes: config.TrimList(r.unverifiedNodes),
		DataDirectory: filepath.Join(node.config.dataDirectory, "etcd"), Members: members,
		ClientListen: r.etcdListen, RaftListen: r.raftListen, QuotaBytes: int64(r.etcdQuotaMiB) << 20,
		Credentials: node.authorizer.Credentials, Interceptors: node.authorizer.NewEtcdInterceptors(api.ListRunningNodes), Logger: node.logger,
	}
	// The directory stays current for up to 3 s after a loss of the quorum, which must not fail every control node's health.
	const maxLeaderlessCheckCount = 3
	var leaderlessCheckCount atomic.Int64
	config.OnLeaderCheck = func(hasLeader bool) {
		if hasLeader || !node.directory.IsCurrent() {
			leaderlessCheckCount.Store(0)
		} else {
			leaderlessCheckCount.Add(1)
		}
	}
	node.isIsolated = func() bool { return leaderlessCheckCount.Load() > maxLeaderlessCheckCount }
	// etcd registers its own metrics globally.
	node.metrics = prometheus.Gatherers{node.registry, prometheus.GathererFunc(etcdserver.GatherMetrics)}
	member, err := etcdserver.NewMember(config, node.etcd)
	if err != nil {
		return err
	}
	api.EtcdMember, node.onCertificateReload = member, member.RelinkCertificate
	joined := make(chan struct{})
	node.tasks = append(node.tasks, func(ctx context.Context) error { return member.Run(ctx, func() { close(joined) }) })
	// The other members can fill this node's caches, but a rolling restart must not go on before this one votes.
	node.loadSteps = append(node.loadSteps, func(ctx context.Context) error {
		select {
		case <-joined:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	return nil
}

func (r *controlRole) parseMembers(nodeName string) (map[string]string, error) {
	if len(r.etcdMembers) == 0 {
		return map[string]string{nodeName: r.raftListen}, nil
	}
	members := make(map[string]string)
	for _, member := range config.TrimList(r.etcdMembers) {
		name, address, _ := strings.Cut(member, "=")
		name, address = strings.TrimSpace(name), strings.TrimSpace(address)
		if validateAddress("etcd-members", address) != nil || members[name] != "" {
			return nil, fmt.Errorf("--etcd-members has %q, expected name=host:port with a unique name", member)
		}
		members[name] = address
	}
	if members[nodeName] == "" {
		return nil, fmt.Errorf("--etcd-members does not list this node's name %q", nodeName)
	}
	return members, nil
}

func (n *Node) listAllNodes() (nodes []topology.Node) {
	for _, role := range topology.ListRoles() {
		nodes = append(nodes, n.directory.ListNodes(role)...)
	}
	return nodes
}
