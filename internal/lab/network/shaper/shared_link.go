package shaper

import (
	"math/rand/v2"
	"time"

	"vaselka/internal/lab/network/trace"
)

// SharedLinkConfig describes a bottleneck that a crowd of viewers shares.
type SharedLinkConfig struct {
	Name string `yaml:"name"`
	// Capacity lists the steps of the link's rate in order of time. The first step is at 0.
	Capacity []CapacityStep `yaml:"capacity"`
	// Queue is the size of the drop-tail queue, as the time that the first step's rate needs to drain it.
	Queue time.Duration `yaml:"queue"`
}

// CapacityStep sets a shared link's rate and cross traffic from time At until the next step.
type CapacityStep struct {
	At   time.Duration `yaml:"at"`
	Mbps float64       `yaml:"mbps"`
	// CrossTrafficMbps is the rate of other traffic, which does not react to congestion.
	CrossTrafficMbps float64 `yaml:"cross_traffic_mbps"`
	// CrossFlowCount is the number of bulk TCP downloads, which use CUBIC.
	CrossFlowCount int `yaml:"cross_flows"`
}

// LinkSecond counts one second of a shared link. Sizes are bytes on the wire.
type LinkSecond struct {
	CapacityBytes float64 `json:"capacity_bytes"`
	// CarriedBytes left the link, and DroppedBytes found its queue full. Both include cross traffic.
	CarriedBytes float64 `json:"carried_bytes"`
	DroppedBytes float64 `json:"dropped_bytes"`
	// MaxQueueDelay is the longest wait of a packet that arrived in this second.
	MaxQueueDelay time.Duration `json:"max_queue_delay_nanoseconds"`
}

// SharedLink is a bottleneck with one queue for many paths. Those paths and their connections must use its scheduler.
type SharedLink struct {
	config     SharedLinkConfig
	scheduler  *Scheduler
	bottleneck bottleneck
	// meter reads the capacity of each new entry of seconds.
	meter   trace.Cursor
	seconds []LinkSecond
	random  *rand.Rand
}

// NewSharedLink returns a link and schedules its cross traffic.
func NewSharedLink(scheduler *Scheduler, config SharedLinkConfig, seed uint64) *SharedLink {
	const lastStepDuration = 365 * 24 * time.Hour
	link := &SharedLink{config: config, scheduler: scheduler, random: rand.New(rand.NewPCG(seed, 1))}
	rows := make([]trace.Row, len(config.Capacity))
	for index, step := range config.Capacity {
		rows[index] = trace.Row{Duration: lastStepDuration, Bandwidth: step.Mbps * 1e6}
		if index+1 < len(rows) {
			rows[index].Duration = config.Capacity[index+1].At - step.At
		}
		endTime := step.At + rows[index].Duration
		if step.CrossTrafficMbps > 0 {
			link.scheduleUnresponsiveTraffic(step.At, endTime, step.CrossTrafficMbps*1e6/8)
		}
		for range step.CrossFlowCount {
			link.scheduleBulkFlow(step.At, endTime)
		}
	}
	link.meter = trace.New("", config.Name, rows).NewCursor(0, 0)
	link.bottleneck = newBottleneck(link.meter, max(2*MaxPacketSize, rows[0].Bandwidth/8*config.Queue.Seconds()))
	return link
}

// Config returns the argument of NewSharedLink.
func (l *SharedLink) Config() SharedLinkConfig { return l.config }

// Seconds returns the counters of each second since time 0.
func (l *SharedLink) Seconds() []LinkSecond { return l.seconds }

// forward returns the time at which size bytes leave the link, or Never if they are dropped.
func (l *SharedLink) forward(now time.Duration, size int) time.Duration {
	departureTime, row := l.bottleneck.enqueue(now, size)
	second := l.second(now)
	if row == nil {
		second.DroppedBytes += float64(size)
		return Never
	}
	second.MaxQueueDelay = max(second.MaxQueueDelay, departureTime-now)
	l.second(departureTime).CarriedBytes += float64(size)
	return departureTime
}

func (l *SharedLink) second(now time.Duration) *LinkSecond {
	index := int(max(0, now) / time.Second)
	for len(l.seconds) <= index {
		startTime := time.Duration(len(l.seconds)) * time.Second
		startBytes := l.meter.BytesUntil(startTime)
		l.seconds = append(l.seconds, LinkSecond{CapacityBytes: l.meter.BytesUntil(startTime+time.Second) - startBytes})
	}
	return &l.seconds[index]
}

// scheduleUnresponsiveTraffic sends bursts at the times of a Poisson process.
func (l *SharedLink) scheduleUnresponsiveTraffic(startTime, endTime time.Duration, bytesPerSecond float64) {
	const maxBurstCountPerSecond = 20_000
	burstSize := max(MaxPacketSize, bytesPerSecond/maxBurstCountPerSecond)
	meanInterval := burstSize / bytesPerSecond * float64(time.Second)
	var timer Timer
	timer = l.scheduler.NewTimer(func() {
		if now := l.scheduler.Now(); now < endTime {
			l.forward(now, int(burstSize))
			timer.Set(now + time.Duration(meanInterval*l.random.ExpFloat64()))
		}
	})
	timer.Set(startTime)
}

// scheduleBulkFlow starts a download within one second of startTime, to a client with a 20 Mbit/s link.
func (l *SharedLink) scheduleBulkFlow(startTime, endTime time.Duration) {
	const minRTT, rttRange = 30 * time.Millisecond, 50 * time.Millisecond
	rtt := minRTT + time.Duration(l.random.Int64N(int64(rttRange)))
	startTime += time.Duration(l.random.Int64N(int64(min(time.Second, endTime-startTime))))
	path := NewPath(PathConfig{Trace: trace.NewConstant("cross traffic", 20e6, rtt), SharedLink: l})
	l.scheduler.RunAt(startTime, func() {
		flow := &bulkFlow{}
		flow.connection = Connect(l.scheduler, path, TCPConfig{CongestionControl: CongestionControlCUBIC}, flow)
		l.scheduler.RunAt(endTime, flow.connection.Close)
	})
}

// bulkFlow requests one endless response.
type bulkFlow struct{ connection *Connection }

func (f *bulkFlow) HandleEstablished()               { f.connection.SendRequest() }
func (f *bulkFlow) HandleRequest()                   { f.connection.Write(0, 1<<50, false) }
func (f *bulkFlow) HandleDelivery(uint32, int, bool) {}
