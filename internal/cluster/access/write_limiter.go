package access

import (
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
)

const (
	// A node writes its two keys when it starts, drains, or has lost its lease.
	nodeKeysPerSecond = 2
	nodeKeyBurst      = 32
	// One address can register thousands of nodes at once, and then a few each second.
	addressBytesPerSecond = 4 << 10
	addressByteBurst      = 8 << 20
	// originBytesPerSecond covers 100 auctions of 20 updates a second three times over.
	originBytesPerSecond = 8 << 20
)

// writeLimiter keeps one client from filling etcd. Its buckets are per node name, and per role and IP address, because
// a client can invent names.
type writeLimiter struct {
	mutex   sync.Mutex
	buckets map[bucketKey]*rate.Limiter
	// sweptCount is the number of buckets after the last removal of full ones.
	sweptCount int
}

type bucketKey struct {
	role    topology.Role
	address string
	// nodeName is empty in the key of the address's own bucket.
	nodeName string
}

// admitWrite returns an error if request writes to etcd, and exceeds a rate.
func (l *writeLimiter) admitWrite(role topology.Role, address string, request any, now time.Time) error {
	size := metadata.MeasureWrite(request)
	if size == 0 {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	bytesPerSecond := rate.Limit(addressBytesPerSecond)
	if role == origin {
		bytesPerSecond = originBytesPerSecond
	}
	// The address pays last, so that a node which exceeds its own rate costs its neighbours nothing.
	shared := l.getBucket(bucketKey{role: role, address: address}, bytesPerSecond, addressByteBurst)
	if shared.TokensAt(now) < float64(size) {
		return fmt.Errorf("the role %s at %s writes more than %.0f bytes per second to etcd", role, address, bytesPerSecond)
	}
	for _, name := range metadata.ListWrittenNodeNames(role, request) {
		if !l.getBucket(bucketKey{role, address, name}, nodeKeysPerSecond, nodeKeyBurst).AllowN(now, 1) {
			return fmt.Errorf("the %s %.200q at %s writes its keys in etcd more than %d times per second", role, name, address, nodeKeysPerSecond)
		}
	}
	shared.AllowN(now, size)
	l.removeFullBuckets(now)
	return nil
}

func (l *writeLimiter) getBucket(key bucketKey, limit rate.Limit, burst int) *rate.Limiter {
	if l.buckets[key] == nil {
		l.buckets[key] = rate.NewLimiter(limit, burst)
	}
	return l.buckets[key]
}

func (l *writeLimiter) removeFullBuckets(now time.Time) {
	if len(l.buckets) > 2*l.sweptCount {
		maps.DeleteFunc(l.buckets, func(_ bucketKey, bucket *rate.Limiter) bool { return bucket.TokensAt(now) >= float64(bucket.Burst()) })
		l.sweptCount = len(l.buckets)
	}
}
