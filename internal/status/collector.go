package status

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"sync"
	"time"

	"vaselka/internal/topology"
	"vaselka/internal/wire"
)

// reconcileInterval is how soon a collector subscribes to a new node, or again after a failure.
const reconcileInterval = 250 * time.Millisecond

// Collector subscribes to every node of some roles, and keeps the newest report of each.
type Collector struct {
	directory topology.Directory
	tlsConfig *tls.Config
	roles     []topology.Role

	mutex         sync.RWMutex
	subscriptions map[string]*subscription
}

type subscription struct {
	bootID     uint64
	conn       *wire.Conn
	report     *Report
	receivedAt time.Time
}

// NewCollector returns a collector of the reports of the given roles.
func NewCollector(directory topology.Directory, tlsConfig *tls.Config, roles ...topology.Role) *Collector {
	return &Collector{directory: directory, tlsConfig: tlsConfig, roles: roles, subscriptions: make(map[string]*subscription)}
}

// GetReport returns the named node's newest report, which the caller must not modify. It returns nil if the
// connection to the node has failed, or if it has been silent for 1 s.
func (c *Collector) GetReport(nodeName string) *Report {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	subscription := c.subscriptions[nodeName]
	if subscription == nil || time.Since(subscription.receivedAt) > maxReportAge {
		return nil
	}
	return subscription.report
}

// Run follows the directory until ctx ends.
func (c *Collector) Run(ctx context.Context) {
	ticker := time.NewTicker(reconcileInterval)
	defer ticker.Stop()
	for {
		var nodes []topology.Node
		for _, role := range c.roles {
			nodes = append(nodes, c.directory.ListNodes(role)...)
		}
		c.reconcileSubscriptions(nodes)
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
		if current == nil || current.bootID != node.BootID || current.conn.Err() != nil {
			current = c.subscribe(node)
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

func (c *Collector) subscribe(node topology.Node) *subscription {
	conn := wire.Connect(node.PeerAddress, serviceName, c.tlsConfig, wire.Options{SilenceTimeout: silenceTimeout})
	result := &subscription{bootID: node.BootID, conn: conn}
	setReport := func(report *Report) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		result.report, result.receivedAt = report, time.Now()
	}
	go func() {
		defer setReport(nil)
		_ = conn.ReceiveAll(func(message wire.Message) error { // reconcileSubscriptions replaces a failed connection.
			report := new(Report)
			if err := json.Unmarshal(message.Body, report); err != nil {
				return err
			}
			setReport(report)
			return nil
		})
	}()
	return result
}
