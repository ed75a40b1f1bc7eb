package metadata

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// memberList implements the requests that list and add members.
type memberList struct {
	etcdserverpb.ClusterClient
	members []*etcdserverpb.Member
}

func (l *memberList) MemberList(context.Context, *etcdserverpb.MemberListRequest, ...grpc.CallOption) (*etcdserverpb.MemberListResponse, error) {
	return &etcdserverpb.MemberListResponse{Members: l.members}, nil
}

func (*memberList) MemberAdd(_ context.Context, request *etcdserverpb.MemberAddRequest, _ ...grpc.CallOption) (*etcdserverpb.MemberAddResponse, error) {
	return &etcdserverpb.MemberAddResponse{Members: []*etcdserverpb.Member{{IsLearner: request.IsLearner}}}, nil
}

func TestMemberThatWouldRaiseTheQuorumJoinsAsALearner(t *testing.T) {
	t.Parallel()
	for voterCount, isLearner := range map[int]bool{1: true, 2: false, 3: true, 4: false, 5: true} {
		list, raftURLs := new(memberList), map[string]string{"new": "https://new"}
		for index := range voterCount {
			name := fmt.Sprint("control-", index)
			raftURLs[name] = "https://" + name
			list.members = append(list.members, &etcdserverpb.Member{Name: name, PeerURLs: []string{raftURLs[name]}, ClientURLs: []string{name}})
		}
		client, err := NewClient([]string{"localhost:0"}, new(tls.Config), slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		t.Cleanup(client.Close)
		client.members[0].ClusterClient = list
		added, err := client.ReplaceMember(t.Context(), "new", raftURLs)
		require.NoError(t, err)
		assert.Equal(t, isLearner, added[0].IsLearner, "voterCount: %d", voterCount)
	}
}
