package metadata

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// Defragment discards etcd's history, shrinks each member's file, and clears the alarm with which a full etcd refuses
// writes. A member answers nothing while its file is rewritten, so all must be up, and they take turns.
func (c *Client) Defragment(ctx context.Context) error {
	var revision int64
	for _, member := range c.members {
		readContext, cancel := context.WithTimeout(ctx, requestTimeout)
		response, err := member.Range(readContext, &etcdserverpb.RangeRequest{Key: []byte(keyPrefix)})
		if cancel(); err != nil {
			return fmt.Errorf("the etcd member %s must be up: %w", member.address, err)
		}
		revision = response.Header.Revision
	}
	for _, member := range c.members {
		// Only the first compaction takes effect. Each returns when that member has deleted the history.
		_, err := member.Compact(ctx, &etcdserverpb.CompactionRequest{Revision: revision, Physical: true})
		if err == nil || errors.Is(err, rpctypes.ErrGRPCCompacted) {
			_, err = member.Defragment(ctx, &etcdserverpb.DefragmentRequest{})
		}
		if err != nil {
			return fmt.Errorf("defragment the etcd member %s: %w", member.address, err)
		}
	}
	return c.members[0].clearSpaceAlarms(ctx)
}

func (m *member) clearSpaceAlarms(ctx context.Context) error {
	response, err := m.Alarm(ctx, &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_GET, Alarm: etcdserverpb.AlarmType_NOSPACE})
	for _, alarm := range response.GetAlarms() {
		request := &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm}
		if _, err := m.Alarm(ctx, request); err != nil {
			return fmt.Errorf("clear etcd's alarm: %w", err)
		}
	}
	return err
}
