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

// Run reads a member's status about once a second, until ctx ends.
func (m *SpaceMonitor) Run(ctx context.Context) {
	for sleepWithJitter(ctx, probeInterval) {
		m.readStatus(ctx)
	}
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
	status := reading.status
	if quota := status.GetDbSizeQuota(); quota > 0 && status.DbSizeInUse > quota/100*maxUsedPercent {
		return fmt.Errorf("etcd uses %d of its %d bytes, limit %d%%", status.DbSizeInUse, quota, maxUsedPercent)
	}
	return nil
}
