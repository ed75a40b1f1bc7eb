package ingest

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/origin/native"
	"vaselka/internal/transport/wait"
)

const (
	// The interval between two measurements doubles from the first of these to the second, because regions may register after this node.
	minDistanceInterval  = time.Second
	maxDistanceInterval  = time.Minute
	distanceProbeTimeout = 2 * time.Second
)

// regionDistances holds the shortest handshake with an origin of each other region. A region that drains hands its broadcasts to
// the nearest, so that is where its ingest nodes must look first.
type regionDistances struct {
	mutex     sync.Mutex
	durations map[string]time.Duration
}

func (d *regionDistances) recordHandshake(region string, duration time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.durations == nil {
		d.durations = map[string]time.Duration{}
	}
	d.durations[region] = min(cmp.Or(d.durations[region], duration), duration)
}

// sortByDistance keeps the order within each region.
func (d *regionDistances) sortByDistance(origins []topology.Node) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	slices.SortStableFunc(origins, func(a, b topology.Node) int {
		return cmp.Compare(cmp.Or(d.durations[a.Region], math.MaxInt64), cmp.Or(d.durations[b.Region], math.MaxInt64))
	})
}

// measureDistances runs until ctx ends.
func (s *Server) measureDistances(ctx context.Context) {
	for interval := minDistanceInterval; s.Self.Region != "" && ctx.Err() == nil; interval = min(2*interval, maxDistanceInterval) {
		origins, isProbed := s.Directory.ListNodes(topology.RoleOrigin), map[string]bool{s.Self.Region: true}
		for _, index := range rand.Perm(len(origins)) {
			if origin := origins[index]; !isProbed[origin.Region] {
				isProbed[origin.Region] = true
				probeContext, cancel := context.WithTimeout(ctx, distanceProbeTimeout)
				if startTime := time.Now(); native.ProbeOrigin(probeContext, origin.PeerAddress, s.PeerDialer) == nil {
					s.distances.recordHandshake(origin.Region, time.Since(startTime))
				}
				cancel()
			}
		}
		wait.Sleep(ctx, interval)
	}
}
