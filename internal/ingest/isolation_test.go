package ingest

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
)

func TestOnlyANodeThatIsCutOffIsIsolated(t *testing.T) {
	for name, test := range map[string]struct {
		areOriginsRunning, isDirectoryEmpty, isIsolated bool
		reachableZoneCount                              int
		etcdError, dialError                            error
	}{
		"cut off from the cluster":         {isIsolated: true, etcdError: errors.New("etcd does not answer")},
		"cut off from the origins":         {isIsolated: true, areOriginsRunning: true},
		"the cluster restarts":             {etcdError: errors.New("etcd does not answer"), dialError: syscall.ECONNREFUSED},
		"cut off after all leases expired": {isIsolated: true, isDirectoryEmpty: true, etcdError: errors.New("etcd does not answer")},
		"cut off together with one zone":   {isIsolated: true, reachableZoneCount: 1, etcdError: errors.New("etcd does not answer")},
		"reaches one zone and etcd":        {reachableZoneCount: 1, areOriginsRunning: true},
		"etcd and one zone are down":       {reachableZoneCount: 2, etcdError: errors.New("etcd does not answer")},
		"all leases expired":               {isDirectoryEmpty: true},
		"all origins are down":             {},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var isHealed atomic.Bool
				monitor := &isolationMonitor{
					listOrigins: func() []topology.Node {
						if test.isDirectoryEmpty && !isHealed.Load() {
							return nil
						}
						return []topology.Node{{Zone: "0"}, {Zone: "0"}, {Zone: "1"}, {Zone: "2"}, {Zone: "2"}}
					},
					dialOrigin: func(ctx context.Context, origin topology.Node) error {
						if isHealed.Load() || origin.Zone < strconv.Itoa(test.reachableZoneCount) {
							return nil
						} else if test.dialError == nil {
							<-ctx.Done()
						}
						return cmp.Or(test.dialError, ctx.Err())
					},
					isOriginRunning: func(ctx context.Context, _ topology.Node) (bool, error) {
						if test.etcdError != nil && !isHealed.Load() {
							<-ctx.Done()
							return false, test.etcdError
						}
						return test.areOriginsRunning || isHealed.Load(), nil
					},
				}
				changes := make(chan bool, 2)
				go monitor.run(t.Context(), func(isIsolated bool) { changes <- isIsolated })
				<-time.After(4100 * time.Millisecond)
				require.Equal(t, test.isIsolated, monitor.isIsolated.Load())
				<-time.After(20 * time.Second)
				isHealed.Store(true)
				<-time.After(2100 * time.Millisecond)
				require.False(t, monitor.isIsolated.Load())
				require.Equal(t, test.isIsolated, len(changes) > 0)
			})
		})
	}
}

func TestPendingHandshakesDelayTheIsolationToThirtySeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		monitor := &isolationMonitor{
			listOrigins:     func() []topology.Node { return []topology.Node{{Zone: "0"}, {Zone: "1"}} },
			dialOrigin:      func(context.Context, topology.Node) error { return context.DeadlineExceeded },
			isOriginRunning: func(context.Context, topology.Node) (bool, error) { return false, errors.New("etcd does not answer") },
		}
		monitor.pendingHandshakeCount.Store(1)
		changeTimes := make(chan time.Duration, 1)
		go monitor.run(t.Context(), func(bool) { changeTimes <- time.Since(startTime) })
		require.Equal(t, 30*time.Second, <-changeTimes)
	})
}

func TestReportShowsIsolation(t *testing.T) {
	for _, isIsolated := range []bool{false, true} {
		var server Server
		var report status.Report
		server.isolation.isIsolated.Store(isIsolated)
		server.FillReport(&report)
		require.Equal(t, isIsolated, report.IsIsolated)
	}
}

func TestElectionDuringAnOutageOfAllOriginsIsolatesNoNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		monitor := &isolationMonitor{
			listOrigins: func() []topology.Node { return []topology.Node{{Zone: "0"}, {Zone: "1"}} },
			dialOrigin:  func(context.Context, topology.Node) error { return context.DeadlineExceeded },
			// The election lasts from 8 s to 11 s, and renews the leases. The origins return at 20 s, out of this node's reach.
			isOriginRunning: func(context.Context, topology.Node) (bool, error) {
				seconds := time.Since(startTime).Seconds()
				if seconds > 8 && seconds <= 11 {
					return false, errors.New("etcd has no leader")
				}
				return seconds > 11 && seconds < 14 || seconds > 20, nil
			},
		}
		changeTimes := make(chan time.Duration, 10)
		go monitor.run(t.Context(), func(bool) { changeTimes <- time.Since(startTime) })
		require.InDelta(t, 29, (<-changeTimes).Seconds(), 2)
	})
}

func TestSilenceCountsOnlyAgainstTheOriginsThatWereProbed(t *testing.T) {
	for name, test := range map[string]struct {
		// listBootIDs returns the directory's origins, of which those with a BootID of 100 or more answer.
		listBootIDs func(elapsed time.Duration) []uint64
		isIsolated  bool
	}{
		"all origins move just before the limit": {listBootIDs: func(elapsed time.Duration) []uint64 {
			return map[bool][]uint64{false: {1, 2, 3}, true: {101, 102, 103}}[elapsed > 2900*time.Millisecond]
		}},
		"the directory loads just before the limit": {listBootIDs: func(elapsed time.Duration) []uint64 {
			return map[bool][]uint64{true: {101, 102, 103}}[elapsed > 2900*time.Millisecond]
		}},
		"one unreachable origin keeps restarting": {isIsolated: true, listBootIDs: func(elapsed time.Duration) []uint64 {
			return []uint64{1, 2, 3 + uint64(elapsed/time.Second)}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				monitor := &isolationMonitor{
					listOrigins: func() (origins []topology.Node) {
						for index, bootID := range test.listBootIDs(time.Since(startTime)) {
							origins = append(origins, topology.Node{Zone: strconv.Itoa(index), BootID: bootID})
						}
						return origins
					},
					dialOrigin: func(_ context.Context, origin topology.Node) error {
						if origin.BootID < 100 {
							return context.DeadlineExceeded
						}
						return nil
					},
					isOriginRunning: func(context.Context, topology.Node) (bool, error) { return true, nil },
				}
				var wasIsolated atomic.Bool
				go monitor.run(t.Context(), func(bool) { wasIsolated.Store(true) })
				<-time.After(4100 * time.Millisecond)
				require.Equal(t, test.isIsolated, wasIsolated.Load())
			})
		})
	}
}

func TestWitnessesWithoutContactPostponeTheIsolation(t *testing.T) {
	for name, test := range map[string]struct {
		// witnessedDuration is how long the witnesses confirm the silence, and silenceDuration how long the origins are silent.
		witnessedDuration, silenceDuration, minIsolationTime, maxIsolationTime time.Duration
	}{
		"the witnesses regain contact first": {9 * time.Second, 12 * time.Second, time.Hour, time.Hour},
		"only the witnesses regain contact":  {9 * time.Second, time.Hour, 12 * time.Second, 20 * time.Second},
		"all ingest nodes stay cut off":      {time.Hour, time.Hour, 30 * time.Second, 90 * time.Second},
		"a witness has contact":              {0, time.Hour, 3 * time.Second, 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				waitForAnswer := func(ctx context.Context, _ topology.Node) error {
					if time.Since(startTime) < test.silenceDuration {
						<-ctx.Done()
					}
					return ctx.Err()
				}
				monitor := &isolationMonitor{
					listOrigins:            func() []topology.Node { return []topology.Node{{Zone: "0"}, {Zone: "1"}} },
					dialOrigin:             waitForAnswer,
					isOriginRunning:        func(ctx context.Context, origin topology.Node) (bool, error) { return true, waitForAnswer(ctx, origin) },
					doWitnessesLackContact: func(context.Context) bool { return time.Since(startTime) < test.witnessedDuration },
				}
				changeTimes := make(chan time.Duration, 2)
				go monitor.run(t.Context(), func(bool) { changeTimes <- time.Since(startTime) })
				isolationTime := time.Hour
				select {
				case isolationTime = <-changeTimes:
				case <-time.After(2 * time.Minute):
				}
				require.GreaterOrEqual(t, isolationTime, test.minIsolationTime)
				require.LessOrEqual(t, isolationTime, test.maxIsolationTime)
				require.Equal(t, isolationTime < time.Hour, monitor.lacksContact.Load())
			})
		})
	}
}

func TestWitnessesCoverOtherZonesAndRegions(t *testing.T) {
	self, origins := topology.Node{Name: "self", Zone: "0"}, []topology.Node{{Zone: "0"}, {Zone: "1"}}
	nodes := []topology.Node{self}
	require.Empty(t, selectWitnesses(self, nodes, origins[:1]))
	for index := range 3 * maxWitnessCount {
		nodes = append(nodes, topology.Node{Name: strconv.Itoa(index), Zone: "0"})
	}
	require.Len(t, selectWitnesses(self, nodes, origins[:1]), maxWitnessCount)
	require.Empty(t, selectWitnesses(self, nodes, origins), "all of them may be cut off with their zone")
	distant := []topology.Node{{Name: "other zone", Zone: "1"}, {Name: "other region", Region: "us", Zone: "0"}}
	require.Subset(t, selectWitnesses(self, append(nodes, distant...), origins), distant)
}

// Without a witness, the monitor gets the same answers as in the case "cut off from the cluster", in which it must release its hosts.
func TestKnownIssueSilenceOfTheWholeClusterDisconnectsHosts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		waitForTimeout := func(ctx context.Context, _ topology.Node) error {
			<-ctx.Done()
			return ctx.Err()
		}
		var server Server
		server.isolation.listOrigins = func() []topology.Node { return []topology.Node{{Zone: "0"}, {Zone: "1"}} }
		server.isolation.dialOrigin = waitForTimeout
		server.isolation.isOriginRunning = func(ctx context.Context, origin topology.Node) (bool, error) {
			return false, waitForTimeout(ctx, origin)
		}
		go server.isolation.run(t.Context(), func(bool) {})
		<-time.After(4100 * time.Millisecond)
		require.ErrorIs(t, server.CheckIsolation(), errIsolated, "HANG-608 has disappeared")
	})
	t.Skip("expected failure of HANG-608: the node disconnects its hosts, although no other node could serve them")
}
