package etcdserver

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/embed"
	"golang.org/x/time/rate"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/witness"
	"vaselka/internal/transport/durablefile"
	"vaselka/internal/transport/wait"
)

const (
	// learnerStartTimeout is how long a joining member waits for another one to start, before it removes that one.
	learnerStartTimeout = 5 * time.Second
	// raftDialTimeout covers several attempts of etcd to reach a missing member, which are 100 ms apart.
	raftDialTimeout = 400 * time.Millisecond
)

// waitUntilVoting reports whether the member has caught up and has a vote before ctx ends. It promotes a learner.
func (m *Member) waitUntilVoting(ctx context.Context, running *runningMember) bool {
	select {
	case <-running.ReadyNotify():
	case <-ctx.Done():
		return false
	}
	failureLog := rate.Sometimes{Interval: warningInterval}
	for !running.isVoter() {
		if err := m.client.PromoteMember(ctx, uint64(running.MemberID())); err != nil {
			failureLog.Do(func() { m.config.Logger.Warn("this etcd member has no vote yet", "error", err) })
		}
		if !wait.Sleep(ctx, retryDelay) {
			return false
		}
	}
	return true
}

// startOrJoin waits until a member can start safely, and starts it.
//
// An empty directory means either a new cluster or a lost disk. In the second case the member has forgotten its
// votes and log, and under its old identity it could elect a leader that lacks committed writes. So it founds a
// cluster only when every member has answered that it has no data, and otherwise joins the existing one as a new member.
func (m *Member) startOrJoin(ctx context.Context) (*embed.Etcd, error) {
	config, err := m.config, m.directory.completeInstallation()
	if err == nil && !m.directory.hasData() {
		config.clusterToken, err = m.foundOrJoin(ctx)
	}
	if err == nil && m.directory.hasData() {
		err = m.verifyData(ctx)
	}
	if err != nil {
		return nil, err
	}
	return m.startServer(config)
}

// foundOrJoin returns the token of a new cluster, or gives the member a copy of a running one's data.
func (m *Member) foundOrJoin(ctx context.Context) (clusterToken string, _ error) {
	proposedToken, err := m.directory.loadOrCreateToken()
	if err != nil {
		return "", err
	}
	if m.setStoppedStatus(witness.MemberState{}, proposedToken); len(m.config.Members) == 1 {
		return proposedToken, m.checkIsAlone(ctx)
	}
	var blockedAt time.Time
	err = m.repeatWhileWaiting(ctx, "this etcd member has no data, and is waiting for the others", func() (err error) {
		statuses := m.queryPeers(ctx, m.config.Members, 0)
		if slices.ContainsFunc(statuses, peerStatus.runsCluster) {
			return m.joinCluster(ctx, statuses, &blockedAt)
		}
		clusterToken, err = statuses.selectFoundingToken(m.config.Name)
		return err
	})
	return clusterToken, err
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

// joinCluster adds a member, and in a later call copies the data of a peer that has applied that. blockedAt is when another learner
// first kept this one from joining.
func (m *Member) joinCluster(ctx context.Context, statuses peerStatuses, blockedAt *time.Time) error {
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
	for _, member := range members {
		for _, source := range statuses {
			if slices.Contains(member.PeerURLs, raftURLs[m.config.Name]) && source.hasMember(member.ID) {
				m.config.Logger.Info("joining the existing etcd cluster as a new member", "source", source.Name)
				return m.copyData(ctx, source, raftLog{identity: &etcdserverpb.Metadata{NodeID: &member.ID, ClusterID: &source.ClusterID}})
			}
		}
	}
	return cmp.Or(err, errors.New("no member that answers has applied this one's addition"))
}

// loadOrCreateToken returns the cluster token that this member proposes. It survives a restart, because other members
// may have started with it.
func (d dataDirectory) loadOrCreateToken() (string, error) {
	path := d.getPath("member", "proposed-token")
	if token, _ := os.ReadFile(path); len(token) > 0 {
		return string(token), nil
	}
	token := rand.Text()
	return token, durablefile.Replace(durablefile.File{Path: path, Data: []byte(token), Mode: 0o600})
}
