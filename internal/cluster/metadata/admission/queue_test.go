package admission_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/admission"
	"vaselka/internal/cluster/metadata/etcdserver"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/transport/memnet"
)

const (
	valueSize = 16 << 10
	// writeTimeout is an origin's.
	writeTimeout = 2 * time.Second
)

// slowLog gives a member Raft's behaviour under load, on the fake clock: writes are applied in turn, also after their client has left,
// and a read waits for the writes before it.
type slowLog struct {
	writeCost, commitDelay time.Duration

	mutex     sync.Mutex
	busyUntil time.Time
}

func (l *slowLog) interceptRequest(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	l.mutex.Lock()
	if l.busyUntil.Before(time.Now()) {
		l.busyUntil = time.Now()
	}
	if metadata.MeasureWrite(request) > 0 {
		l.busyUntil = l.busyUntil.Add(l.writeCost)
	}
	delay := time.Until(l.busyUntil) + l.commitDelay
	l.mutex.Unlock()
	select {
	case <-time.After(delay):
		return handle(ctx, request)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// loadedEtcd has clients that each write new keys, one at a time, until stop is called.
type loadedEtcd struct {
	table          *metadata.Table[string]
	confirmedCount atomic.Int64
	// requestCount counts the arrivals of requests with the priority -2.
	requestCount atomic.Int64
	etcd         *metadatatest.Etcd
	stop         func()
}

func startLoadedEtcd(t *testing.T, log *slowLog, hasRegions bool, writerCount int, priority int8) *loadedEtcd {
	e := new(loadedEtcd)
	countRequest := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if metadata.ReadWritePriority(ctx) == -2 {
			e.requestCount.Add(1)
		}
		return handle(ctx, request)
	}
	e.etcd = metadatatest.StartEtcdInMemory(t, func(config *etcdserver.Config) {
		config.Interceptors = []grpc.ServerOption{grpc.ChainUnaryInterceptor(countRequest, admission.NewQueue(hasRegions).InterceptRequest, log.interceptRequest)}
	})
	e.table = metadata.NewTable[string](e.etcd.NewClient(t), "values")
	var writers sync.WaitGroup
	var isStopped atomic.Bool
	for writerIndex := range writerCount {
		writers.Go(func() {
			for index := 0; !isStopped.Load(); index++ {
				key := fmt.Sprint(writerIndex, "-", index)
				if err := e.writeValue(t, key, priority); err == nil {
					e.confirmedCount.Add(1)
				} else {
					assert.ErrorIs(t, err, metadata.ErrOverloaded)
				}
			}
		})
	}
	e.stop = func() { isStopped.Store(true); writers.Wait() }
	t.Cleanup(e.stop)
	return e
}

func (e *loadedEtcd) writeValue(t *testing.T, key string, priority int8) error {
	ctx, cancel := context.WithTimeout(metadata.WithWritePriority(context.WithoutCancel(t.Context()), priority), writeTimeout)
	defer cancel()
	_, _, err := e.table.CompareAndSwap(ctx, key, 0, strings.Repeat("x", valueSize))
	return err
}

func (e *loadedEtcd) measureGoodput(duration time.Duration) (writesPerSecond float64) {
	count := e.confirmedCount.Load()
	time.Sleep(duration)
	return float64(e.confirmedCount.Load()-count) / duration.Seconds()
}

func TestGoodputStaysAtTheCapacityAtAnyLoad(t *testing.T) {
	for _, writerCount := range []int{10, 50, 300} {
		t.Run(fmt.Sprint(writerCount), func(t *testing.T) {
			memnet.RunTest(t, func(t *testing.T) {
				e := startLoadedEtcd(t, &slowLog{writeCost: 15 * time.Millisecond}, false, writerCount, -1)
				time.Sleep(2 * time.Second)
				assert.InEpsilon(t, 1/0.015, e.measureGoodput(2*time.Second), 0.05)

				startTime := time.Now()
				_, err := e.table.Get(t.Context(), "0-0")
				require.NoError(t, err)
				assert.Less(t, time.Since(startTime), 400*time.Millisecond, "a read")

				startTime = time.Now()
				require.NoError(t, e.writeValue(t, "takeover", 5))
				assert.Less(t, time.Since(startTime), 400*time.Millisecond, "a write with a higher priority")
			})
		})
	}
}

func TestRefusedWriteHasNoEffect(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		e := startLoadedEtcd(t, &slowLog{writeCost: 15 * time.Millisecond}, false, 200, 0)
		time.Sleep(time.Second)
		e.stop()
		entries, err := e.table.List(t.Context())
		require.NoError(t, err)
		assert.Len(t, entries, int(e.confirmedCount.Load()))
		assert.Less(t, len(entries), 200)
	})
}

func TestHigherPrioritiesStarveNoWrite(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		e := startLoadedEtcd(t, &slowLog{writeCost: 10 * time.Millisecond}, false, 60, 5)
		time.Sleep(time.Second)
		require.NoError(t, e.writeValue(t, "events", -2))
	})
}

func TestQueuedWriteIsNotRepeated(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		e := startLoadedEtcd(t, &slowLog{writeCost: 10 * time.Millisecond}, false, 80, -1)
		time.Sleep(time.Second)
		startTime, table := time.Now(), metadata.NewTable[string](e.etcd.NewClient(t), "values")
		_, _, err := table.CompareAndSwap(metadata.WithWritePriority(t.Context(), -2), "events", 0, "")
		require.NoError(t, err)
		require.Greater(t, time.Since(startTime), 500*time.Millisecond, "the write must be overdue")
		assert.EqualValues(t, 1, e.requestCount.Load())
	})
}

func TestWindowGrowsToFillADistantEtcd(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		e := startLoadedEtcd(t, &slowLog{commitDelay: 150 * time.Millisecond}, true, 150, 0)
		time.Sleep(600 * time.Millisecond)
		assert.InEpsilon(t, 150/0.15, e.measureGoodput(450*time.Millisecond), 0.1)
	})
}
