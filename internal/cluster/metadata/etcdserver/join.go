package etcdserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/transport/wait"
)

const (
	// membersPath is where etcd's Raft listener lists the members, with or without a quorum.
	membersPath         = "/members"
	joinRetryDelay      = 100 * time.Millisecond
	maxJoinAttemptCount = 20
)

// startOrJoin repeats a failed join. etcd refuses to start with a list of members that has changed meanwhile, which
// happens when two members replace themselves at once.
func startOrJoin(ctx context.Context, config Config, client *metadata.Client) (*embed.Etcd, error) {
	for attempt := 1; ; attempt++ {
		prepared, err := prepareStart(ctx, config, client)
		if err != nil {
			return nil, err
		}
		server, err := Start(prepared)
		if err == nil && prepared.isJoining && uint64(server.Server.MemberID()) != prepared.memberID {
			server, err = nil, discardMember(server, prepared)
		}
		if err == nil || !prepared.isJoining || attempt == maxJoinAttemptCount || !wait.Sleep(ctx, joinRetryDelay) {
			return server, err
		}
		config.Logger.Warn("joining the etcd cluster failed; trying again", "attempt", attempt, "error", err)
	}
}

// discardMember stops a joining member that has taken a predecessor's ID, and deletes the data that it has just created.
// etcd reads the ID from any peer's member list, which is old if that peer is itself replaying the log.
func discardMember(server *embed.Etcd, config Config) error {
	err := fmt.Errorf("a peer assigned the member ID %s, expected %x", server.Server.MemberID(), config.memberID)
	server.Server.HardStop() // Close would wait for the member to become ready.
	server.Close()
	return errors.Join(err, os.RemoveAll(filepath.Join(config.DataDirectory, "member")))
}

// prepareStart waits until a member without data can start safely, and returns the configuration to start it with.
//
// An empty directory means either a new cluster or a lost disk. In the second case the member has forgotten its
// votes and log, and under its old identity it could elect a leader that lacks committed writes. So it founds a
// cluster only when a majority of the members have no data, and otherwise joins the existing one as a new member.
func prepareStart(ctx context.Context, config Config, client *metadata.Client) (Config, error) {
	if len(config.Members) == 1 || wal.Exist(filepath.Join(config.DataDirectory, "member", "wal")) {
		return config, nil
	}
	tlsConfig, err := pki.LoadNodeConfig(config.Certificate)
	if err != nil {
		return config, err
	}
	server, err := serveEmptyMemberList(config, tlsConfig)
	if err != nil {
		return config, err
	}
	defer server.Close()
	peers := &http.Client{Timeout: time.Second, Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	for loggedAt := time.Now(); ; {
		emptyCount, hasCluster := countEmptyMembers(ctx, config, peers)
		if !hasCluster && emptyCount > len(config.Members)/2 {
			return config, nil
		}
		err := fmt.Errorf("only %d of %d members are reachable", emptyCount, len(config.Members))
		if hasCluster {
			var members []*etcdserverpb.Member
			if members, err = client.ReplaceMember(ctx, config.Name, raftScheme+config.Members[config.Name]); err == nil {
				config.Logger.Info("joining the existing etcd cluster as a new member")
				return config.withMembers(members), nil
			}
		}
		if time.Since(loggedAt) > 10*time.Second {
			loggedAt = time.Now()
			config.Logger.Warn("this etcd member has no data, and is waiting for the others", "error", err)
		}
		if !wait.Sleep(ctx, joinRetryDelay) {
			return config, ctx.Err()
		}
	}
}

// serveEmptyMemberList tells the other members that this one has no data, until etcd takes over the address.
func serveEmptyMemberList(config Config, tlsConfig *tls.Config) (io.Closer, error) {
	listener, err := tls.Listen("tcp", config.RaftListen, tlsConfig)
	if err != nil {
		return nil, fmt.Errorf("listen for etcd members: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc(membersPath, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "[]") })
	server := &http.Server{Handler: mux, ReadTimeout: time.Second, ErrorLog: slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug)}
	server.SetKeepAlivesEnabled(false)
	go server.Serve(listener) //nolint:errcheck // It returns when the listener is closed.
	return listener, nil
}

// countEmptyMembers counts the reachable members, this one included, that know of no cluster that has ever had a quorum.
func countEmptyMembers(ctx context.Context, config Config, peers *http.Client) (emptyCount int, hasCluster bool) {
	for _, address := range config.Members {
		switch hasRun, err := hasClusterRun(ctx, address, peers); {
		case err != nil:
		case hasRun:
			hasCluster = true
		default:
			emptyCount++
		}
	}
	return emptyCount, hasCluster
}

func hasClusterRun(ctx context.Context, raftAddress string, peers *http.Client) (bool, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, raftScheme+raftAddress+membersPath, nil)
	if err != nil {
		return false, err
	}
	response, err := peers.Do(request)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	// A member publishes its client URLs through Raft, before it serves any request.
	type listedMember struct{ ClientURLs []string }
	var members []listedMember
	err = json.NewDecoder(response.Body).Decode(&members)
	return slices.ContainsFunc(members, func(member listedMember) bool { return len(member.ClientURLs) > 0 }), err
}

// withMembers returns the configuration that joins a running cluster, whose member list etcd requires it to match.
func (c Config) withMembers(members []*etcdserverpb.Member) Config {
	ownAddress := c.Members[c.Name]
	c.isJoining, c.Members = true, map[string]string{c.Name: ownAddress}
	for _, member := range members {
		if address := strings.TrimPrefix(member.PeerURLs[0], raftScheme); address != ownAddress {
			c.Members[cmp.Or(member.Name, fmt.Sprintf("%x", member.ID))] = address
		} else {
			c.memberID = member.ID
		}
	}
	return c
}
