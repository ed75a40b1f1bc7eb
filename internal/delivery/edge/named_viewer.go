package edge

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"hash/maphash"
	"net/http"
	"slices"
	"sync"
	"time"

	"vaselka/internal/delivery/frontend"
	"vaselka/internal/delivery/token"
	"vaselka/internal/transport/httpserver"
)

// A token can name its viewer, who can then be revoked, and whose connections share a budget. See journal/takedown-and-revocation.md.

const (
	// maxViewerConnectionCount covers two browsers on HTTP/1.1, or an ffmpeg that opens every rung.
	maxViewerConnectionCount = 16
	// A connection counts for leaseDuration after its last request or unsent media, so those that a phone's outage leaves behind lock nobody out.
	leaseDuration        = 3 * time.Second
	leaseRenewalInterval = time.Second
	leaseShardCount      = 256
)

var viewerBudgetResponse = frontend.NewError(http.StatusTooManyRequests,
	fmt.Sprintf("the token's viewer_id is using %d other connections to this edge, which is the limit", maxViewerConnectionCount),
	httpserver.Field{Name: "Retry-After", Value: "1"}, httpserver.Field{Name: frontend.ReasonHeader, Value: "viewer-limit"})

// namedViewer is the viewer_id of one connection's token for a channel. Only that connection's worker uses it.
type namedViewer struct {
	id, channel string
	session     *session
	// These are from the newest catalog entry with which the viewer was not revoked.
	checkedChannelID, checkedRevocationID uint64
}

// isRevoked looks the viewer up only when the channel or its revocations have changed. fallbackID identifies the channel if
// entry does not, because a revocation outlasts its channel's entry.
func (v *namedViewer) isRevoked(keys *token.Keys, entry CatalogEntry, fallbackID uint64) bool {
	if entry.Exists && entry.ID == v.checkedChannelID && entry.RevocationID == v.checkedRevocationID || keys.IsViewerRevoked == nil {
		return false
	}
	if keys.IsViewerRevoked(v.channel, cmp.Or(entry.ID, fallbackID), v.id) {
		return true
	}
	v.checkedChannelID, v.checkedRevocationID = entry.ID, entry.RevocationID
	return false
}

// renewLease returns a refusal unless the viewer's connection is within its budget. v may be nil.
func (v *namedViewer) renewLease(now time.Time) *httpserver.Response {
	if v == nil || v.session.isClosed || v.session.renewLease(v.id, now) {
		return nil
	}
	return viewerBudgetResponse
}

// mayLackRevokedViewer reports that the channel's writer has other revocations than a catalog that is not recent. A barrier
// does not say whose they are.
func (e *Edge) mayLackRevokedViewer(entry CatalogEntry, current *snapshot, now time.Time) bool {
	return entry.RevocationID != current.RevocationID && !current.ConfirmedAt.IsZero() && !current.IsAbsent && !e.isCatalogRecent(now)
}

// formatViewerCacheKey returns a suffix of the cache key that keeps a viewer who may be revoked from the objects that others have fetched.
func (s *session) formatViewerCacheKey(entry CatalogEntry, now time.Time) string {
	edge, viewer := s.shard.edge, s.grant.viewer
	if viewer == nil || edge.isCatalogRecent(now) {
		return ""
	}
	if served := edge.channels.find(viewer.channel); served != nil {
		if current := served.snapshot.Load(); !edge.mayHaveMissedRevocation(current, now) && current.RevocationID == entry.RevocationID {
			return ""
		}
	}
	return fmt.Sprintf("-%.16x", sha256.Sum256([]byte(viewer.id)))
}

// connectionLease is a connection's share of a named viewer's budget. The zero value is none.
type connectionLease struct {
	viewerID    string
	renewalTime time.Time
}

// leaseTable has the connections of each named viewer, over all workers and channels. A connection is in one list at most.
type leaseTable struct {
	seed   maphash.Seed
	shards [leaseShardCount]leaseShard
}

type leaseShard struct {
	mutex   sync.Mutex
	holders map[string][]leaseHolder
}

type leaseHolder struct {
	session *session
	expiry  time.Time
}

// setExpiry replaces the lease of holder.session, and reports whether it has one afterwards. An expiry before now removes it.
func (t *leaseTable) setExpiry(viewerID string, holder leaseHolder, now time.Time) bool {
	shard := &t.shards[maphash.String(t.seed, viewerID)%leaseShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	holders := slices.DeleteFunc(shard.holders[viewerID], func(other leaseHolder) bool {
		return other.session == holder.session || other.expiry.Before(now)
	})
	isGranted := holder.expiry.After(now) && len(holders) < maxViewerConnectionCount
	if isGranted {
		holders = append(holders, holder)
	}
	if len(holders) == 0 {
		delete(shard.holders, viewerID)
		return false
	}
	if shard.holders == nil {
		shard.holders = map[string][]leaseHolder{}
	}
	shard.holders[viewerID] = holders
	return isGranted
}

// renewLease reports whether the connection is within the budget of viewerID. A cache's connections carry many viewers, and have none.
func (s *session) renewLease(viewerID string, now time.Time) bool {
	if viewerID == s.lease.viewerID && now.Before(s.lease.renewalTime) || s.viewer.IsCache() {
		return true
	}
	if viewerID != s.lease.viewerID {
		s.releaseLease()
	}
	if s.lease = (connectionLease{}); s.shard.edge.leases.setExpiry(viewerID, leaseHolder{s, now.Add(leaseDuration)}, now) {
		s.lease = connectionLease{viewerID, now.Add(leaseRenewalInterval)}
	}
	return s.lease.viewerID != ""
}

func (s *session) releaseLease() {
	if s.lease.viewerID != "" {
		s.shard.edge.leases.setExpiry(s.lease.viewerID, leaseHolder{session: s}, time.Time{})
		s.lease = connectionLease{}
	}
}
