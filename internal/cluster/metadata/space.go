package metadata

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// maxUsedPercent is the share of etcd's quota from which the rest is kept for takeovers, new broadcasts and revocations.
const maxUsedPercent = 75

// From earlyCompactionPercent of the quota or earlyCompactionSize, etcd keeps only minHistoryAge of its history, and not CompactionInterval.
// An auction adds 40 kB a second to it. The database's file never shrinks by itself, and an empty member copies all of it.
const (
	earlyCompactionPercent = 40
	earlyCompactionSize    = 256 << 20
	minHistoryAge          = 30 * time.Second
)

// SpaceMonitor follows how much of its quota etcd uses.
type SpaceMonitor struct {
	Client  *Client
	reading atomic.Pointer[spaceReading]
	// requestSecond is the Unix time of the last read that RequestRead started.
	requestSecond atomic.Int64
}

type spaceReading struct {
	status *etcdserverpb.StatusResponse
	readAt time.Time
}

// Run reads a member's status about once a second, and compacts a large history, until ctx ends.
func (m *SpaceMonitor) Run(ctx context.Context) {
	var checkpoint *spaceReading
	for sleepWithJitter(ctx, probeInterval) {
		m.readStatus(ctx)
		reading := m.reading.Load()
		if checkpoint == nil {
			checkpoint = reading
		} else if reading.readAt.Sub(checkpoint.readAt) >= minHistoryAge {
			if reading.exceedsShare(earlyCompactionPercent) || reading.status.DbSizeInUse > earlyCompactionSize {
				m.compactHistory(ctx, checkpoint.status.GetHeader().GetRevision())
			}
			checkpoint = reading
		}
	}
}

// compactHistory ignores a failure: another control node may have compacted further, and the next attempt follows.
func (m *SpaceMonitor) compactHistory(ctx context.Context, revision int64) {
	_, _, _ = callMembers(ctx, m.Client, func(ctx context.Context, member *member) (*etcdserverpb.CompactionResponse, error) {
		return member.Compact(ctx, &etcdserverpb.CompactionRequest{Revision: revision})
	})
}

func (r *spaceReading) exceedsShare(percent int64) bool {
	quota := r.status.GetDbSizeQuota()
	return quota > 0 && r.status.DbSizeInUse > quota/100*percent
}

// RequestRead starts at most one read a second, and does not block. It replaces Run on a node that rarely needs the answer.
func (m *SpaceMonitor) RequestRead() {
	if second := time.Now().Unix(); m.requestSecond.Swap(second) != second {
		go m.readStatus(context.Background())
	}
}

func (m *SpaceMonitor) readStatus(ctx context.Context) {
	if status, err := m.Client.ReadMemberStatus(ctx); err == nil {
		m.reading.Store(&spaceReading{status, time.Now()})
	}
}

// CheckSpace returns an error if writes that can be refused must be. Without a recent reading, it refuses nothing.
func (m *SpaceMonitor) CheckSpace() error {
	reading := m.reading.Load()
	if reading == nil || time.Since(reading.readAt) > stalenessLimit {
		return nil
	}
	if reading.exceedsShare(maxUsedPercent) {
		return fmt.Errorf("etcd uses %d of its %d bytes, limit %d%%", reading.status.DbSizeInUse, reading.status.DbSizeQuota, maxUsedPercent)
	}
	return nil
}
