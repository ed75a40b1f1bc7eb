package etcdserver

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/embed"
	"golang.org/x/time/rate"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/witness"
	"vaselka/internal/transport/wait"
)

const (
	maxJoinAttemptCount = 20
	// learnerStartTimeout is how long a joining member waits for another one to start, before it removes that one.
	learnerStartTimeout = 5 * time.Second
	// raftDialTimeout covers several attempts of etcd to reach a missing member, which are 100 ms apart.
	raftDialTimeout = 400 * time.Millisecond
)

// startOrJoin repeats a failed join. etcd refuses to start with a list of members that has changed meanwhile, which
// happens when two members replace themselves at once.
func (m *Member) startOrJoin(ctx context.Context) (*embed.Etcd, error) {
	for attempt := 1; ; attempt++ {
		config, err := m.prepareStart(ctx)
		if err != nil {
			return nil, err
		}
		server, err := m.startServer(config)
		if err == nil && config.isJoining && uint64(server.Server.MemberID()) != config.memberID {
			server, err = nil, m.discardMember(server, config.memberID)
		}
		if err == nil || !config.isJoining || attempt == maxJoinAttemptCount || !wait.Sleep(ctx, retryDelay) {
			return server, err
		}
		config.Logger.Warn("joining the etcd cluster failed; trying again", "attempt", attempt, "error", err)
	}
}

// waitUntilVoting reports whether the member has caught up and has a vote before ctx ends. It promotes a learner.
func (m *Member) waitUntilVoting(ctx context.Context, running *runningMember) bool {
	select {
	case <-running.ReadyNotify():
	case <-ctx.Done():
		return false
	}
	failureLog := rate.Sometimes{Interval: warningInterval}
	for !isVoter(running.EtcdServer) {
		if err := m.client.PromoteMember(ctx, uint64(running.MemberID())); err != nil {
			failureLog.Do(func() { m.config.Logger.Warn("this etcd member has no vote yet", "error", err) })
		}
		if !wait.Sleep(ctx, retryDelay) {
			return false
		}
	}
	return true
}

// discardMember stops a joining member that has taken a predecessor's ID, and deletes the data that it has just created.
// etcd reads the ID from any peer's member list, which is old if that peer is itself replaying the log.
func (m *Member) discardMember(server *embed.Etcd, expectedID uint64) error {
	err := fmt.Errorf("a peer assigned the member ID %s, expected %x", server.Server.MemberID(), expectedID)
	server.Server.HardStop() // Close would wait for the member to become ready.
	server.Close()
	return errors.Join(err, os.RemoveAll(m.directory.getPath("member")))
}

// prepareStart waits until a member can start safely, and returns the configuration to start it with.
//
// An empty directory means either a new cluster or a lost disk. In the second case the member has forgotten its
// votes and log, and under its old identity it could elect a leader that lacks committed writes. So it founds a
// cluster only when every member has answered that it has no data, and otherwise joins the existing one as a new member.
func (m *Member) prepareStart(ctx context.Context) (config Config, err error) {
	if err := m.directory.completeInstallation(); err != nil {
		return config, err
	}
	if m.directory.hasData() {
		return m.config, m.verifyData(ctx)
	}
	proposedToken, err := m.directory.loadOrCreateToken()
	if err != nil {
		return config, err
	}
	m.setStoppedStatus(witness.MemberState{}, proposedToken)
	if len(m.config.Members) == 1 {
		config = m.config
		config.clusterToken = rand.Text()
		return config, m.checkIsAlone(ctx)
	}
	var blockedAt time.Time
	err = m.repeatWhileWaiting(ctx, "this etcd member has no data, and is waiting for the others", func() (err error) {
		statuses := m.queryPeers(ctx, m.config.Members, 0)
		if config = m.config; !slices.ContainsFunc(statuses, peerStatus.runsCluster) {
			config.clusterToken, err = statuses.selectFoundingToken(config.Name)
			return err
		}
		config, err = m.addToCluster(ctx, &blockedAt)
		return err
	})
	return config, err
}

// checkIsAlone fails if a member without data or other members would found a cluster beside a running one. The members
// of that one would take it for their replacement, and exit.
func (m *Member) checkIsAlone(ctx context.Context) error {
	const cause = "but --etcd-members lists only this node, which would found a second one"
	if _, err := metadata.NewRoster(m.client).Get(ctx, m.config.Name); err == nil {
		return errors.New("--etcd reaches a running cluster, " + cause)
	}
	wait.Sleep(ctx, raftDialTimeout)
	if caller := m.raftCaller.Load(); caller != nil {
		return fmt.Errorf("a running cluster expects its member at %s, and called from %s, %s", m.config.RaftListen, *caller, cause)
	}
	return ctx.Err()
}

// addToCluster returns the configuration of a new member. blockedAt is when another learner first kept this one from joining.
func (m *Member) addToCluster(ctx context.Context, blockedAt *time.Time) (Config, error) {
	raftURLs := map[string]string{}
	for name, address := range m.config.Members {
		raftURLs[name] = raftScheme + address
	}
	members, err := m.client.ReplaceMember(ctx, m.config.Name, raftURLs)
	if errors.Is(err, rpctypes.ErrGRPCTooManyLearners) {
		if *blockedAt = cmp.Or(*blockedAt, time.Now()); time.Since(*blockedAt) > learnerStartTimeout {
			*blockedAt = time.Time{}
			err = errors.Join(err, m.client.RemoveStoppedLearner(ctx, func(raftURL string) bool { return m.isMemberRunning(ctx, raftURL) }))
		}
	}
	if err != nil {
		return m.config, err
	}
	m.config.Logger.Info("joining the existing etcd cluster as a new member")
	return m.config.withMembers(members), nil
}

// loadOrCreateToken returns the cluster token that this member proposes. It survives a restart, because other members
// may have started with it.
func (d dataDirectory) loadOrCreateToken() (string, error) {
	path := d.getPath("member", "proposed-token")
	if token, _ := os.ReadFile(path); len(token) > 0 {
		return string(token), nil
	}
	token := rand.Text()
	return token, cmp.Or(os.MkdirAll(d.getPath("member"), 0o700), os.WriteFile(path, []byte(token), 0o600))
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
