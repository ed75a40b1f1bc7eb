package admission

import (
	"hash/maphash"
	"net/netip"
	"sync/atomic"
	"time"

	"vaselka/internal/transport/clientshare"
)

const (
	// sourceCount is the size of a hash table without keys. Addresses that collide count as one.
	sourceCount = 1 << 16

	// A source may report one stall per stallInterval for each of its viewers, or per idleStallInterval if it has none.
	stallInterval     = 2 * time.Second
	idleStallInterval = 8 * time.Second
)

// source is the state of one IPv4 address or IPv6 network.
type source struct {
	viewerCount atomic.Int64
	// stallDebtEnd is the time at which the source's viewers have paid for its reported stalls.
	stallDebtEnd atomic.Int64
}

type sourceTable struct {
	seed    maphash.Seed
	sources [sourceCount]source
}

func (t *sourceTable) findSource(address netip.Addr) *source {
	return &t.sources[maphash.Comparable(t.seed, clientshare.IdentifySource(address))%sourceCount]
}

// AcceptStall reports whether a stall that the connection has reported counts. The limit belongs to its source, so
// neither a new connection nor a new session ID renews it.
func (v *Viewer) AcceptStall(now time.Duration) bool {
	cost := idleStallInterval
	if count := v.source.viewerCount.Load(); count > 0 {
		cost = stallInterval / time.Duration(count)
	}
	for {
		debtEnd := time.Duration(v.source.stallDebtEnd.Load())
		if debtEnd-now > max(stallInterval-cost, 0) {
			return false
		}
		if v.source.stallDebtEnd.CompareAndSwap(int64(debtEnd), int64(max(debtEnd, now)+cost)) {
			return true
		}
	}
}
