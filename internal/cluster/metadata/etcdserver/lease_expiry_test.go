package etcdserver

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// fakeLeaseServer has one lease.
type fakeLeaseServer struct {
	mutex                sync.Mutex
	grantedTTL           int64
	renewedAt, revokedAt time.Time
	// resumeTime ends a pause, or the lack of a quorum.
	resumeTime time.Time
}

func (s *fakeLeaseServer) withLock(use func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	use()
}

func (s *fakeLeaseServer) LinearizableReadNotify(context.Context) error {
	time.Sleep(time.Until(s.resumeTime))
	return nil
}

func (s *fakeLeaseServer) LeaseLeases(context.Context, *etcdserverpb.LeaseLeasesRequest) (*etcdserverpb.LeaseLeasesResponse, error) {
	response := &etcdserverpb.LeaseLeasesResponse{}
	s.withLock(func() {
		if s.revokedAt.IsZero() {
			response.Leases = []*etcdserverpb.LeaseStatus{{ID: 1}}
		}
	})
	return response, nil
}

func (s *fakeLeaseServer) LeaseTimeToLive(context.Context, *etcdserverpb.LeaseTimeToLiveRequest) (*etcdserverpb.LeaseTimeToLiveResponse, error) {
	response := &etcdserverpb.LeaseTimeToLiveResponse{GrantedTTL: s.grantedTTL}
	s.withLock(func() { response.TTL = int64(float64(s.grantedTTL) - time.Since(s.renewedAt).Seconds()) })
	return response, nil
}

func (s *fakeLeaseServer) LeaseRevoke(context.Context, *etcdserverpb.LeaseRevokeRequest) (*etcdserverpb.LeaseRevokeResponse, error) {
	s.withLock(func() { s.revokedAt = time.Now() })
	return &etcdserverpb.LeaseRevokeResponse{}, nil
}

func TestLeaseExpiresOnlyWhileItsLeaderRuns(t *testing.T) {
	const extendedTTL = 6 + leaseExtensionSeconds
	for name, test := range map[string]struct {
		grantedTTL   int64
		pause        time.Duration
		isReplaced   bool
		renewalTimes []time.Duration
		// expectedExpiry is 0 if the lease must not be revoked.
		expectedExpiry time.Duration
	}{
		"dead node":                 {grantedTTL: extendedTTL, expectedExpiry: 6 * time.Second},
		"late renewal":              {grantedTTL: extendedTTL, renewalTimes: []time.Duration{5900 * time.Millisecond}, expectedExpiry: 11900 * time.Millisecond},
		"dead node and a pause":     {grantedTTL: extendedTTL, pause: time.Minute, expectedExpiry: 63500 * time.Millisecond},
		"renewal after a pause":     {grantedTTL: extendedTTL, pause: time.Minute, renewalTimes: []time.Duration{63 * time.Second}, expectedExpiry: 69 * time.Second},
		"replaced during its pause": {grantedTTL: extendedTTL, pause: time.Minute, isReplaced: true},
		"lease that etcd expires":   {grantedTTL: 6},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				server := &fakeLeaseServer{grantedTTL: test.grantedTTL, renewedAt: startTime, resumeTime: startTime.Add(test.pause)}
				go expireLeases(t.Context(), server, func() bool { return !test.isReplaced || time.Since(startTime) < test.pause })
				for _, renewalTime := range test.renewalTimes {
					time.AfterFunc(renewalTime, func() { server.withLock(func() { server.renewedAt = time.Now() }) })
				}
				time.Sleep(2 * time.Minute)
				server.withLock(func() {
					require.Equal(t, test.expectedExpiry == 0, server.revokedAt.IsZero())
					if expiryTime := startTime.Add(test.expectedExpiry); test.expectedExpiry != 0 {
						require.WithinRange(t, server.revokedAt, expiryTime, expiryTime.Add(leaseCheckInterval))
					}
				})
			})
		})
	}
}

func TestClientsSeeTheTTLThatTheyAskedFor(t *testing.T) {
	for _, hasEarlierMember := range []bool{false, true} {
		var member Member
		member.hasMemberWithoutLeaseExpiry.Store(hasEarlierMember)
		var grantedTTL int64
		handle := func(_ context.Context, request any) (any, error) {
			if grant, isGrant := request.(*etcdserverpb.LeaseGrantRequest); isGrant {
				grantedTTL = grant.TTL
				return &etcdserverpb.LeaseGrantResponse{}, nil
			}
			return &etcdserverpb.LeaseTimeToLiveResponse{GrantedTTL: grantedTTL, TTL: grantedTTL - 3}, nil
		}
		_, err := member.extendLeases(t.Context(), &etcdserverpb.LeaseGrantRequest{ID: 1, TTL: 6}, nil, handle)
		require.NoError(t, err)
		require.Equal(t, hasEarlierMember, grantedTTL == 6, "an earlier release leaves the expiry to etcd")
		response, err := member.extendLeases(t.Context(), &etcdserverpb.LeaseTimeToLiveRequest{ID: 1}, nil, handle)
		require.NoError(t, err)
		require.EqualValues(t, 3, response.(*etcdserverpb.LeaseTimeToLiveResponse).TTL)
	}
}
