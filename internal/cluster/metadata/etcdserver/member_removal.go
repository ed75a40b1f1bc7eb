package etcdserver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/raftpb"
)

var (
	errBecomingSoleMember = errors.New("the other of two etcd members is being removed")
	// errJoinCanceled makes a learner that has been removed in favour of another join again.
	errJoinCanceled = errors.New("this etcd member was removed before it had a vote")
)

// RemoveNode takes the named node's vote, or its place among the witnesses, and reports whether it had one. It returns
// metadata.ErrMemberIsRunning if the node's Raft port answers. A missing registration does not prove that it has stopped: a control
// node cannot register while etcd is full.
func (m *Member) RemoveNode(ctx context.Context, name string) (isFound bool, _ error) {
	isMember, err := m.client.RemoveMember(ctx, name, func(raftURL string) bool { return m.isMemberRunning(ctx, raftURL) })
	if isMember || err != nil {
		return isMember, err
	}
	return m.removeWitness(ctx, name)
}

// RemoveOnlyPeer removes the named member if it has stopped, and this is the only other one, which then has no quorum for RemoveNode.
// Nothing is lost, because each committed entry is in the logs of both.
func (m *Member) RemoveOnlyPeer(ctx context.Context, name string) (isRemoved bool) {
	running := m.running.Load()
	if running == nil {
		return false
	}
	members := running.Cluster().Members()
	index := slices.IndexFunc(members, func(member *membership.Member) bool { return member.Name == name && member.ID != running.MemberID() })
	if len(members) != 2 || index < 0 || members[0].IsLearner || members[1].IsLearner || m.isMemberRunning(ctx, members[index].PeerURLs[0]) || ctx.Err() != nil {
		return false
	}
	select {
	case m.soleMemberRequests <- struct{}{}:
		<-running.StopNotify()
		return true
	case <-running.untilStop.Done():
		return false
	}
}

func (m *Member) startAsSoleMember(context.Context) (*embed.Etcd, error) {
	data, err := m.directory.readStoredData()
	if err != nil {
		return nil, err
	}
	// etcd would discard the entries that only the other member knew to be committed.
	state := &raftpb.HardState{Term: new(data.state.GetTerm() + 1), Commit: new(data.getEnd().Index)}
	if err := m.directory.appendToLog(data.raftLog, raftLog{state: state}); err != nil {
		return nil, err
	}
	m.config.Logger.Warn("this node continues as the only etcd member")
	config := m.config
	config.removesOtherMembers = true
	return m.startServer(config)
}

func (m *Member) isMemberRunning(ctx context.Context, raftURL string) bool {
	return m.queryPeer(ctx, strings.TrimPrefix(raftURL, raftScheme), false).runsCluster()
}

// describeRemoval returns the error of a member that its cluster no longer lists.
func (m *Member) describeRemoval(mayHaveVoted bool) error {
	if !mayHaveVoted {
		return errJoinCanceled
	}
	return fmt.Errorf("the etcd member was removed from its cluster; delete %s to join again", m.directory)
}
