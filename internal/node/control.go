package node

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/pflag"

	"vaselka/internal/config"
	"vaselka/internal/control"
	"vaselka/internal/metadata"
	"vaselka/internal/metadata/etcdserver"
	"vaselka/internal/origin"
	"vaselka/internal/pki"
	"vaselka/internal/replication"
	"vaselka/internal/topology"
)

type controlRole struct {
	adminTokenPath string
	isEtcdExternal bool
	etcdListen     string
	raftListen     string
	etcdMembers    []string
	playbackKeys   playbackKeyFile
}

func (r *controlRole) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&r.adminTokenPath, "admin-token-file", "", "`file` with the admin API's bearer token (required)")
	r.playbackKeys.addFlag(flags)
	flags.BoolVar(&r.isEtcdExternal, "external-etcd", false, "run no etcd member; --etcd names an existing cluster")
	flags.StringVar(&r.etcdListen, "etcd-listen", formatDefaultAddress(topology.RoleControl, 2), "`host:port` of this etcd member's listener for nodes")
	flags.StringVar(&r.raftListen, "raft-listen", formatDefaultAddress(topology.RoleControl, 3), "`host:port` of this etcd member's listener for other members")
	flags.StringSliceVar(&r.etcdMembers, "etcd-members", nil, "`name=host:port,...` of every control node's Raft listener (default: this node alone)")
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
	node.mux.Handle("/v1/", control.NewAPI(control.Config{
		AdminToken: adminToken, Directory: node.directory, Channels: channels, States: states,
		GetReport: node.addCollector(topology.ListRoles()...).GetReport, Writers: origin.Client{TLSConfig: node.peerTLS}, TokenKeys: tokenKeys, Logger: node.logger,
	}))
	if r.isEtcdExternal {
		return nil
	}
	return r.startEtcd(node)
}

func (r *controlRole) startEtcd(node *Node) error {
	members, err := r.parseMembers(node.self.Name)
	if err != nil {
		return err
	}
	server, err := etcdserver.Start(etcdserver.Config{
		Name: node.self.Name, DataDirectory: filepath.Join(node.config.dataDirectory, "etcd"), Members: members,
		ClientListen: r.etcdListen, ClientAddress: r.etcdListen, RaftListen: r.raftListen,
		Certificate: pki.GetNodeFiles(node.config.certificateDirectory), Logger: node.logger,
	})
	if err != nil {
		return err
	}
	// Close passes etcd's leadership to another member first.
	node.closeSteps = append([]func(){server.Close}, node.closeSteps...)
	node.tasks = append(node.tasks, func(ctx context.Context) error {
		select {
		case <-ctx.Done():
			return nil
		case err := <-server.Err():
			return fmt.Errorf("etcd failed: %w", err)
		case <-server.Server.StopNotify():
			return errors.New("the etcd member has stopped")
		}
	})
	return nil
}

func (r *controlRole) parseMembers(nodeName string) (map[string]string, error) {
	if len(r.etcdMembers) == 0 {
		return map[string]string{nodeName: r.raftListen}, nil
	}
	members := make(map[string]string)
	for _, member := range r.etcdMembers {
		name, address, _ := strings.Cut(member, "=")
		if validateAddress("etcd-members", address) != nil || members[name] != "" {
			return nil, fmt.Errorf("--etcd-members has %q, expected name=host:port with a unique name", member)
		}
		members[name] = address
	}
	return members, nil
}
