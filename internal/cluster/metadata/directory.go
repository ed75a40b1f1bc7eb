package metadata

import (
	"cmp"
	"context"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vaselka/internal/cluster/topology"
)

// Registrations are in two key ranges of one table, so that edges and origins watch only the nodes that they connect to.
const (
	nodeTableName     = "nodes"
	upstreamTableName = nodeTableName + "/upstream"
	otherTableName    = nodeTableName + "/other"
)

func selectNodeTable(role topology.Role) string {
	if role == topology.RoleOrigin || role == topology.RoleRelay {
		return upstreamTableName
	}
	return otherTableName
}

// Directory is the topology.Directory of the nodes registered in etcd.
//
// An expired lease shows that a node is gone only if etcd was available to renew it. After an outage etcd may expire
// the leases of all nodes at once, so a node stays listed until the directory has been current for leaseDuration.
type Directory struct {
	table *Table[topology.Node]
	// lists is nil after a change, until a reader rebuilds it. Loading n nodes then costs one sort, not n.
	lists atomic.Pointer[map[topology.Role][]topology.Node]

	mutex         sync.Mutex
	nodes         map[directoryKey]topology.Node
	expiredNames  map[directoryKey]struct{}
	previousLists map[topology.Role][]topology.Node
}

// directoryKey keeps two registrations of one name apart, which two concurrent requests can cause. The origin or relay is listed.
type directoryKey struct {
	name    string
	isOther bool
}

// NewDirectory returns a directory of all nodes, which is empty until Run has loaded it.
func NewDirectory(client *Client) *Directory { return newDirectory(client, nodeTableName) }

// NewUpstreamDirectory returns a directory of only the origins and relays. Most nodes are edges, and if each watched
// all others, starting n of them would cost n² events.
func NewUpstreamDirectory(client *Client) *Directory { return newDirectory(client, upstreamTableName) }

func newDirectory(client *Client, tableName string) *Directory {
	directory := &Directory{
		table:        NewTable[topology.Node](client, tableName),
		nodes:        make(map[directoryKey]topology.Node),
		expiredNames: make(map[directoryKey]struct{}),
	}
	directory.table.Subscribe(directory.applyChange)
	return directory
}

// Run maintains the directory until ctx ends.
func (d *Directory) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { d.table.Run(ctx) })
	for sleepWithJitter(ctx, probeInterval) {
		d.mutex.Lock()
		d.removeExpiredNodes()
		d.mutex.Unlock()
	}
}

// WaitUntilLoaded returns once the directory has been read from etcd.
func (d *Directory) WaitUntilLoaded(ctx context.Context) error { return d.table.WaitUntilLoaded(ctx) }

// WaitUntilConfirmed returns once the directory reflects every registration that completed before the call.
func (d *Directory) WaitUntilConfirmed(ctx context.Context) error {
	return d.table.WaitUntilConfirmed(ctx)
}

// Revision returns the etcd revision that the directory has reached.
func (d *Directory) Revision() int64 { return d.table.Revision() }

// IsCurrent reports whether etcd has confirmed the directory within the last 3 s.
func (d *Directory) IsCurrent() bool { return d.table.IsCurrent() }

// ConfirmationTime returns the time of the last confirmation by etcd, as Table.ConfirmationTime does.
func (d *Directory) ConfirmationTime() time.Time { return d.table.ConfirmationTime() }

// FindNode returns the node with the given name.
func (d *Directory) FindNode(name string) (topology.Node, bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	node, isListed := d.nodes[directoryKey{name: name}]
	if !isListed {
		node, isListed = d.nodes[directoryKey{name: name, isOther: true}]
	}
	return node, isListed
}

// ListRegisteredNodes returns the nodes whose leases have not expired, in no order.
func (d *Directory) ListRegisteredNodes() (nodes []topology.Node) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for key, node := range d.nodes {
		if _, isExpired := d.expiredNames[key]; !isExpired {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// ListNodes implements topology.Directory.
func (d *Directory) ListNodes(role topology.Role) []topology.Node {
	if lists := d.lists.Load(); lists != nil {
		return (*lists)[role]
	}
	return d.rebuildLists()[role]
}

func (d *Directory) rebuildLists() map[topology.Role][]topology.Node {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if lists := d.lists.Load(); lists != nil {
		return *lists
	}
	lists := make(map[topology.Role][]topology.Node)
	for key, node := range d.nodes {
		if _, isHidden := d.nodes[directoryKey{name: key.name}]; !key.isOther || !isHidden {
			lists[node.Role] = append(lists[node.Role], node)
		}
	}
	for role, list := range lists {
		slices.SortFunc(list, func(a, b topology.Node) int { return cmp.Compare(a.Name, b.Name) })
		// Callers detect a change by the identity of the slice.
		if slices.Equal(list, d.previousLists[role]) {
			lists[role] = d.previousLists[role]
		}
	}
	d.previousLists = lists
	d.lists.Store(&lists)
	return lists
}

func (d *Directory) applyChange(change Change[topology.Node]) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	name := directoryKey{name: path.Base(change.Current.Key), isOther: path.Dir(change.Current.Key) == path.Base(otherTableName)}
	switch {
	case change.Current.Exists():
		d.nodes[name] = change.Current.Value
		delete(d.expiredNames, name)
	case change.Previous.Value.IsDraining:
		delete(d.nodes, name)
	default:
		d.expiredNames[name] = struct{}{}
		d.removeExpiredNodes()
	}
	d.lists.Store(nil)
}

func (d *Directory) removeExpiredNodes() {
	if len(d.expiredNames) == 0 || d.table.currentDuration() < leaseDuration {
		return
	}
	for name := range d.expiredNames {
		delete(d.nodes, name)
	}
	clear(d.expiredNames)
	d.lists.Store(nil)
}
