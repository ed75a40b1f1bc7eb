//go:build e2e && linux

package calibration

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/experiment/report"
	"vaselka/internal/lab/network/shaper"
	"vaselka/internal/lab/network/shaper/tun"
	"vaselka/internal/lab/network/trace"
)

const (
	requestInterval = 200 * time.Millisecond
	// A client that has maxOutstandingCount requests unanswered skips the next one.
	maxOutstandingCount = 6
	timelyLimit         = 2 * time.Second
	// maxSchedulingDelay is the limit of measureSchedulingDelay for a valid run. An idle machine has about 30 µs.
	maxSchedulingDelay = 250 * time.Microsecond
)

// client requests a part every 200 ms, at 60% of its trace's capped mean capacity. It has no I/O.
type client struct {
	path          shaper.PathConfig
	partSize      int
	sendTimes     []time.Duration
	responseTimes []time.Duration
}

func newClient(replayed *trace.Trace, index int) *client {
	bitrate := max(300e3, 0.6*replayed.ComputeCeiling(trace.ReferenceStream, 0, *duration).CappedBitrate)
	startTime := time.Duration(index) * 7 * time.Millisecond % time.Second
	return &client{
		path:     shaper.PathConfig{Trace: replayed, StartTime: startTime, Seed: uint64(index)},
		partSize: int(bitrate / 8 * requestInterval.Seconds()),
	}
}

// startRequest reports whether the client sends a request at this tick.
func (c *client) startRequest(now time.Duration) bool {
	if len(c.sendTimes)-len(c.responseTimes) == maxOutstandingCount {
		return false
	}
	c.sendTimes = append(c.sendTimes, now)
	return true
}

func (c *client) finishResponse(now time.Duration) {
	if now <= *duration {
		c.responseTimes = append(c.responseTimes, now-c.sendTimes[len(c.responseTimes)])
	}
}

// modelClient runs a client and its server on the stream-level model.
type modelClient struct {
	*client
	scheduler  shaper.Scheduler
	connection *shaper.Connection
}

func (c *modelClient) HandleEstablished() {
	if c.startRequest(c.scheduler.Now()) {
		c.connection.SendRequest()
	}
	c.scheduler.RunAt(c.scheduler.Now()+requestInterval, c.HandleEstablished)
}

func (c *modelClient) HandleRequest() { c.connection.Write(0, c.partSize, false) }

func (c *modelClient) HandleDelivery(_ uint32, _ int, isComplete bool) {
	if isComplete {
		c.finishResponse(c.scheduler.Now())
	}
}

func runOnModel(clients []*client, algorithm shaper.CongestionControl) {
	for _, current := range clients {
		c := &modelClient{client: current}
		c.scheduler.RunUntil(c.path.StartTime)
		c.connection = shaper.Connect(&c.scheduler, shaper.NewPath(c.path), shaper.TCPConfig{CongestionControl: algorithm}, c)
		c.scheduler.RunUntil(*duration)
	}
}

// measureSchedulingDelay returns the mean time for which an event at a random instant has waited for this process, once ctx ends.
func measureSchedulingDelay(ctx context.Context) time.Duration {
	const interval = 2 * time.Millisecond
	startTime, squareSum := time.Now(), 0.0
	for previousTime := startTime; ctx.Err() == nil; {
		time.Sleep(interval)
		now := time.Now()
		delaySeconds := (now.Sub(previousTime) - interval).Seconds()
		previousTime, squareSum = now, squareSum+delaySeconds*delaySeconds
	}
	return time.Duration(squareSum / 2 / time.Since(startTime).Seconds() * float64(time.Second))
}

// runOnKernel reports whether the response times are the kernel's alone, and include no wait for a core.
// Only a plain timer decides that, because the shaper and its statistics are under test.
func runOnKernel(t *testing.T, clients []*client, algorithm shaper.CongestionControl) (isValid bool) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go serveParts(listener)
	openTime := time.Now()
	network, err := tun.Open(tun.Config{StartTime: openTime, DeviceCount: 2, CongestionControl: algorithm})
	require.NoError(t, err)
	startTime := time.Now().Add(time.Second)
	ctx, cancel := context.WithDeadline(t.Context(), startTime.Add(*duration))
	defer cancel()
	var tasks sync.WaitGroup
	var schedulingDelay time.Duration
	tasks.Go(func() { schedulingDelay = measureSchedulingDelay(ctx) })
	for _, c := range clients {
		path := c.path
		path.StartTime += startTime.Sub(openTime)
		address, err := network.Attach(path).Translate(netip.MustParseAddrPort(listener.Addr().String()))
		require.NoError(t, err)
		tasks.Go(func() { c.runOnSocket(ctx, address, startTime) })
	}
	tasks.Wait()
	statistics, err := network.Close()
	require.NoError(t, err)
	t.Logf("%+v, mean scheduling delay %v", statistics, schedulingDelay)
	if isValid = schedulingDelay <= maxSchedulingDelay; !isValid {
		t.Logf("INVALID MEASUREMENT: the mean scheduling delay exceeds %v, so only a kernel that is faster than the model fails", maxSchedulingDelay)
	}
	return isValid
}

func serveParts(listener net.Listener) {
	part := make([]byte, 1<<20)
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			var size uint32
			for binary.Read(conn, binary.BigEndian, &size) == nil {
				_, _ = conn.Write(part[:size]) // The next read fails too.
			}
		}()
	}
}

// runOnSocket treats any error as the end of the responses, which the comparison then shows.
func (c *client) runOnSocket(ctx context.Context, address netip.AddrPort, startTime time.Time) {
	time.Sleep(time.Until(startTime.Add(c.path.StartTime)))
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address.String())
	if err != nil {
		return
	}
	var mutex sync.Mutex
	var reader sync.WaitGroup
	defer reader.Wait()
	defer conn.Close()
	reader.Go(func() {
		for part := make([]byte, c.partSize); ; {
			if _, err := io.ReadFull(conn, part); err != nil {
				return
			}
			mutex.Lock()
			c.finishResponse(time.Since(startTime))
			mutex.Unlock()
		}
	})
	for ticks := time.Tick(requestInterval); ctx.Err() == nil; <-ticks {
		mutex.Lock()
		if c.startRequest(time.Since(startTime)) {
			_ = binary.Write(conn, binary.BigEndian, uint32(c.partSize))
		}
		mutex.Unlock()
	}
}

// summary describes the clients of one set.
type summary struct {
	// timelyShare is the share of ticks whose part arrived within timelyLimit.
	timelyShare float64
	// milliseconds holds the 10th, 50th, 90th and 97th percentile of the response time.
	milliseconds []float64
}

func summarize(clients []*client, setName string) summary {
	responseTimes, tickCount, timelyCount := report.Histogram{}, 0.0, 0.0
	for _, c := range clients {
		if c.path.Trace.Set != setName {
			continue
		}
		tickCount += float64((*duration-c.path.StartTime)/requestInterval + 1)
		for _, responseTime := range c.responseTimes {
			if responseTimes.Add(1000 * responseTime.Seconds()); responseTime <= timelyLimit {
				timelyCount++
			}
		}
	}
	return summary{timelyCount / tickCount, responseTimes.Quantiles(0.1, 0.5, 0.9, 0.97)}
}

func (s summary) String() string {
	return fmt.Sprintf("%.2f%% timely, response times %4.0f ms", 100*s.timelyShare, s.milliseconds)
}

func createClients(sets []trace.Set) (clients []*client) {
	for _, set := range sets {
		for _, replayed := range set.Traces {
			clients = append(clients, newClient(replayed, len(clients)))
		}
	}
	return clients
}

func assertAgreement(t *testing.T, timelyShare, medianMilliseconds float64, actual summary, setName string) {
	t.Helper()
	assert.InDelta(t, timelyShare, actual.timelyShare, 0.03, setName)
	assert.InEpsilon(t, medianMilliseconds, actual.milliseconds[1], 0.25, setName)
}

// The expected figures are the medians of eight runs of TestTCPModelAgreesWithKernel, which logs them.
func TestTCPModelAgreesWithRecordedKernel(t *testing.T) {
	if *duration != defaultDuration {
		t.Skipf("the figures were recorded with -duration %v", defaultDuration)
	}
	sets := trace.GenerateSets(1, 16, defaultDuration)
	for algorithm, recorded := range map[shaper.CongestionControl]map[string]struct{ timelyShare, medianMilliseconds float64 }{
		shaper.CongestionControlBBR:   {"synthetic-3g": {0.9260, 253}, "synthetic-4g": {0.9793, 121}, "synthetic-5g": {0.9965, 56.5}},
		shaper.CongestionControlCUBIC: {"synthetic-3g": {0.9288, 253.5}, "synthetic-4g": {0.9762, 123}, "synthetic-5g": {0.9943, 49.5}},
	} {
		t.Run(string(algorithm), func(t *testing.T) {
			clients := createClients(sets)
			runOnModel(clients, algorithm)
			for _, set := range sets {
				assertAgreement(t, recorded[set.Name].timelyShare, recorded[set.Name].medianMilliseconds, summarize(clients, set.Name), set.Name)
			}
		})
	}
}

//ci:extended it measures in real time
//ci:cores 4
func TestTCPModelAgreesWithKernel(t *testing.T) {
	sets := loadSets(t)
	for _, algorithm := range []shaper.CongestionControl{shaper.CongestionControlBBR, shaper.CongestionControlCUBIC} {
		t.Run(string(algorithm), func(t *testing.T) {
			onKernel, onModel := createClients(sets), createClients(sets)
			isValid := runOnKernel(t, onKernel, algorithm)
			runOnModel(onModel, algorithm)
			for _, set := range sets {
				expected, actual := summarize(onKernel, set.Name), summarize(onModel, set.Name)
				t.Logf("%15s  kernel: %v  model: %v", set.Name, expected, actual)
				if !isValid {
					// A machine that lacks CPU explains responses that are later than the model's, but no earlier ones.
					expected.timelyShare = max(expected.timelyShare, actual.timelyShare)
					expected.milliseconds[1] = min(expected.milliseconds[1], actual.milliseconds[1])
				}
				assertAgreement(t, expected.timelyShare, expected.milliseconds[1], actual, set.Name)
			}
		})
	}
}
