package status

import (
	"context"
	"errors"
	"io"
	"sync"
	"syscall"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/wire"
)

const (
	// maxReportAge is the age at which a report no longer describes its node, if every report is sent. It is short, so that a
	// router stops using a paused edge.
	maxReportAge = ReportInterval * 5 / 2
	maxDivisor   = 4
)

// Collector subscribes to a changing set of nodes, and keeps the newest report of each.
type Collector struct {
	// FullRateNodeCount, unless it is 0, is the number of nodes up to which the collector receives every report. Of more nodes it
	// receives every second, third or fourth. It must be set before any use.
	FullRateNodeCount int
	// DefersChannels decodes only the channels that a reader selects. It must be set before any use.
	DefersChannels bool

	listNodes     func() []topology.Node
	dialer        wire.Dialer
	serviceName   string
	receivesLoads bool
	// onReport, if it is set, is called with every report.
	onReport func(*Report)

	mutex         sync.RWMutex
	subscriptions map[string]*subscription
}

type subscription struct {
	bootID    uint64
	conn      *wire.Conn
	startedAt time.Time
	// decided is closed after the first report, or when the connection fails.
	decided chan struct{}
	// getReport decodes the newest report on its first call. Most reports that reach a control node are never read.
	getReport func() *Report
	// load replaces getReport in a collector of loads.
	load       *Load
	receivedAt time.Time
	// divisor is the highest that has been requested.
	divisor int
	// followsClose reports that the node has closed a connection with reports, and has refused each one between that and this.
	followsClose bool
}

// hasExited needs both a close and a refusal. A running node closes connections too, and a firewall refuses or resets them.
func (s *subscription) hasExited() bool {
	return s.followsClose && errors.Is(s.conn.Err(), syscall.ECONNREFUSED)
}

func (s *subscription) isClosedByNode() bool {
	return !s.receivedAt.IsZero() && errors.Is(s.conn.Err(), io.EOF)
}

// NewCollector returns a collector of the reports of the nodes that listNodes returns.
func NewCollector(listNodes func() []topology.Node, dialer wire.Dialer) *Collector {
	return &Collector{listNodes: listNodes, dialer: dialer, serviceName: serviceName, subscriptions: make(map[string]*subscription)}
}

// NewLoadCollector returns a collector that has FindLoad in place of Report.
func NewLoadCollector(listNodes func() []topology.Node, dialer wire.Dialer) *Collector {
	collector := NewCollector(listNodes, dialer)
	collector.receivesLoads = true
	return collector
}

// Report returns the named node's newest report, which the caller must not modify. It returns nil if the
// connection to the node has failed, or if it has been silent for over a second.
func (c *Collector) Report(nodeName string) *Report {
	if current := c.findCurrent(nodeName); current.getReport != nil {
		return current.getReport()
	}
	return nil
}

// HasExited reports whether the process with bootID has closed its connection, and its address refuses new ones. It is false for
// a process that is paused or unreachable.
func (c *Collector) HasExited(nodeName string, bootID uint64) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	found := c.subscriptions[nodeName]
	return found != nil && found.bootID == bootID && found.hasExited()
}

// FindLoad is Report for a collector of loads. It returns the same pointer until the node reports again.
func (c *Collector) FindLoad(nodeName string) *Load { return c.findCurrent(nodeName).load }

// findCurrent returns the zero value unless the named node is reporting.
func (c *Collector) findCurrent(nodeName string) (current subscription) {
	c.mutex.RLock()
	if found := c.subscriptions[nodeName]; found != nil {
		current = *found
	}
	c.mutex.RUnlock()
	if time.Since(current.receivedAt) > maxReportAge*time.Duration(current.divisor) || current.conn.Err() != nil {
		return subscription{}
	}
	return current
}

// WaitUntilLoaded returns once each node has reported, or counts as unreachable.
func (c *Collector) WaitUntilLoaded(ctx context.Context) error {
	c.reconcileSubscriptions(c.listNodes())
	c.mutex.RLock()
	subscriptions := c.subscriptions // The map is replaced, never modified.
	c.mutex.RUnlock()
	limited, cancel := context.WithTimeout(ctx, maxReportAge)
	defer cancel()
	for _, current := range subscriptions {
		select {
		case <-current.decided:
		case <-limited.Done():
		}
	}
	return ctx.Err()
}

// Run follows the set of nodes until ctx ends.
func (c *Collector) Run(ctx context.Context) {
	ticker := time.NewTicker(ReportInterval / 2)
	defer ticker.Stop()
	for {
		c.reconcileSubscriptions(c.listNodes())
		select {
		case <-ctx.Done():
			c.reconcileSubscriptions(nil)
			return
		case <-ticker.C:
		}
	}
}

func (c *Collector) reconcileSubscriptions(nodes []topology.Node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := make(map[string]*subscription, len(nodes))
	for _, node := range nodes {
		current := c.subscriptions[node.Name]
		if current == nil || current.bootID != node.BootID || current.conn.Err() != nil && time.Since(current.startedAt) > 2*ReportInterval {
			followsClose := current != nil && current.bootID == node.BootID && (current.isClosedByNode() || current.hasExited())
			current = c.subscribe(node)
			current.followsClose = followsClose
		}
		if c.FullRateNodeCount > 0 {
			current.raiseDivisor(min(maxDivisor, 1+(len(nodes)-1)/c.FullRateNodeCount))
		}
		next[node.Name] = current
	}
	for name, previous := range c.subscriptions {
		if next[name] != previous {
			previous.conn.Close()
		}
	}
	c.subscriptions = next
}

func (s *subscription) raiseDivisor(divisor int) {
	if divisor > s.divisor && s.getReport != nil {
		s.divisor = divisor
		_ = s.conn.Send(typeDivisor, []byte{byte(divisor)}) // reconcileSubscriptions replaces a failed connection.
	}
}

// subscribe opens a connection that outlives its last report. A late report is usually a sign of overload, which a TLS
// handshake with every node would make worse.
func (c *Collector) subscribe(node topology.Node) *subscription {
	conn := c.dialer.Connect(node.PeerAddress, c.serviceName, wire.Options{SilenceTimeout: maxDivisor * maxReportAge})
	result := &subscription{bootID: node.BootID, conn: conn, divisor: 1, startedAt: time.Now(), decided: make(chan struct{})}
	markDecided := sync.OnceFunc(func() { close(result.decided) })
	if c.receivesLoads {
		_ = conn.Send(typeLoad, nil) // A failure ends the reception too.
	}
	go func() {
		defer markDecided()
		path, _ := conn.MeasurePath()                          // A failure ends the reception too.
		_ = conn.ReceiveAll(func(message wire.Message) error { // reconcileSubscriptions replaces a failed connection.
			if c.receivesLoads == (message.Type == typeLoad) { // A report can precede the request for loads.
				c.storeMessage(result, message, path.MinRoundTrip)
				markDecided()
			}
			return nil
		})
	}()
	return result
}

func (c *Collector) storeMessage(target *subscription, message wire.Message, roundTrip time.Duration) {
	var load *Load
	var getReport func() *Report
	if c.receivesLoads {
		if load = DecodeLoad(message.Body); load != nil {
			load.RoundTrip = roundTrip
		}
	} else {
		getReport = sync.OnceValue(func() *Report { return decodeReport(message.Body, c.DefersChannels) })
	}
	if c.onReport != nil && getReport() != nil {
		c.onReport(getReport())
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	target.load, target.getReport, target.receivedAt = load, getReport, time.Now()
}
