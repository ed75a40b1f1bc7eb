package metadata

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
)

// maxUsedPercent is the share of etcd's quota from which the rest is kept for takeovers, new broadcasts and revocations.
const maxUsedPercent = 75

// SpaceMonitor follows how much of its quota etcd uses.
type SpaceMonitor struct {
	Client  *Client
	reading atomic.Pointer[spaceReading]
	// requestSecond is the Unix time of the last read that RequestRead started.
	requestSecond   atomic.Int64
	hasLoggedDenial atomic.Bool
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
	status, err := m.Client.ReadMemberStatus(ctx)
	isDenied := grpcstatus.Code(err) == codes.PermissionDenied // etcd 3.6 tells only root its status.
	isDeniedByControlNodes := IsDeniedByControlNodes(err)
	if isDenied {
		status, err = m.Client.readSizeMetrics(ctx)
	}
	if err == nil {
		m.reading.Store(&spaceReading{status, time.Now()})
	} else if isDenied && !m.hasLoggedDenial.Swap(true) {
		if isDeniedByControlNodes {
			m.Client.logger.Warn("control nodes of an earlier release deny this role etcd's status, so cues can fill its quota until they are upgraded")
			return
		}
		m.Client.logger.Error("etcd denies this user its status, and its client port has no /metrics, so cues can fill its quota; use etcd 3.7", "error", err)
	}
}

// CheckSpace returns an error if writes that can be refused must be. Without a recent reading, it refuses nothing.
func (m *SpaceMonitor) CheckSpace() error { return m.checkUsage(maxUsedPercent, nil) }

// CheckSpareSpace is CheckSpace for keys that accumulate, which no compaction frees. They must leave room for the writes that
// CheckSpace admits, and need an etcd that tells its size.
func (m *SpaceMonitor) CheckSpareSpace() error {
	const maxPercent = 50
	if m.hasLoggedDenial.Load() {
		return m.checkUsage(maxPercent, errors.New("etcd does not tell its size"))
	}
	return m.checkUsage(maxPercent, nil)
}

// checkUsage returns unknownErr if there is no recent reading.
func (m *SpaceMonitor) checkUsage(maxPercent int64, unknownErr error) error {
	reading := m.reading.Load()
	if reading == nil || time.Since(reading.readAt) > stalenessLimit {
		return unknownErr
	}
	status := reading.status
	if quota := status.GetDbSizeQuota(); quota > 0 && status.DbSizeInUse > quota/100*maxPercent {
		return fmt.Errorf("etcd uses %d of its %d bytes, limit %d%%", status.DbSizeInUse, quota, maxPercent)
	}
	return nil
}
