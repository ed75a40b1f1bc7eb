// Package launcher runs a cluster on one machine, each node as a child process. It serves `vaselka up`, benchmarks
// and tests.
package launcher

import (
	"cmp"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"

	"vaselka/internal/cluster/topology"
)

// Config describes a local cluster. Only DataDirectory is required.
type Config struct {
	// Executable is the vaselka binary. The default is the running one.
	Executable string
	// DataDirectory receives certificates, the admin token, logs and one directory per node. It may be reused.
	DataDirectory string
	// BasePort is the first of the consecutive ports that nodes listen on. With 0, a free range is chosen.
	BasePort int
	// NodeCounts overrides the default count of a role: 3 control nodes, 4 origins, 2 relays, 2 edges, 1 router and
	// no ingest node or archiver.
	NodeCounts map[topology.Role]int
	// RegionCount, unless it is 0, names that many regions. Each has NodeCounts of every role but the control nodes, which they share.
	RegionCount int
	// ArchiveURL is the store of recordings. In a cluster with archivers, its default is the directory "archive" in DataDirectory.
	ArchiveURL string
	// ConfigureNode may change each node's defaults before any node starts.
	ConfigureNode func(*NodeConfig)
	// NodeFlags follow a node's ExtraArguments, and so override them.
	NodeFlags NodeFlags

	// Host is the address of this machine's nodes, and NamePrefix starts their names.
	Host, NamePrefix string
	// ControlHosts makes the nodes part of a cluster on several machines, which all use one BasePort. Each of these
	// hosts runs one control node and no other node.
	ControlHosts []string
	// CredentialDirectory holds that cluster's ca.crt, ca.key and admin-token.
	CredentialDirectory string
}

// NodeConfig describes one node. Name, such as "origin-2", and Role must not be changed.
type NodeConfig struct {
	Name          string        `json:"name"`
	Role          topology.Role `json:"role"`
	Region        string        `json:"region,omitempty"`
	Zone          string        `json:"zone"`
	Location      string        `json:"location,omitempty"`
	DataDirectory string        `json:"data_directory"`
	// Host is the IP address that the node listens on and advertises.
	Host string `json:"-"`
	// HTTPHost replaces Host for the HTTP and HTTPS listeners.
	HTTPHost string `json:"-"`
	// Machine is the node's name by default, so that local origins count as separate copies.
	Machine string `json:"-"`
	// CommandPrefix, such as {"taskset", "-c", "0-3"}, must replace itself with the command that follows it.
	CommandPrefix  []string `json:"-"`
	ExtraArguments []string `json:"-"`
	// Environment holds additional variables in the form "name=value".
	Environment []string `json:"-"`
	// ConfigureCommand may change the command before each start. It should add to SysProcAttr, not replace it.
	ConfigureCommand func(*exec.Cmd) `json:"-"`
}

const (
	loopbackHost = "127.0.0.1"
	// zoneCount is the number of zones that each role's nodes are spread over.
	zoneCount = 3
)

// defaultNodeCounts is in the order in which ports are assigned, so that the router has the base port.
var defaultNodeCounts = []struct {
	role  topology.Role
	count int
}{
	{topology.RoleRouter, 1},
	{topology.RoleControl, 3},
	{topology.RoleOrigin, 4},
	{topology.RoleRelay, 2},
	{topology.RoleEdge, 2},
	{topology.RoleIngest, 0},
	{topology.RoleArchiver, 0},
}

// FormatZone returns the zone of a role's node with the given zero-based index.
func FormatZone(index int) string { return fmt.Sprintf("zone-%d", index%zoneCount+1) }

// FormatRegion returns the name of the region with the given zero-based index.
func FormatRegion(index int) string { return fmt.Sprintf("region-%d", index+1) }

// buildNodes returns this machine's nodes. sharedControls, unless it is nil, replaces the control nodes of NodeCounts.
func (c Config) buildNodes(sharedControls []*Node) []*Node {
	nodes := slices.DeleteFunc(slices.Clone(sharedControls), func(node *Node) bool { return node.Host != c.Host })
	for _, group := range defaultNodeCounts {
		count, isOverridden := c.NodeCounts[group.role]
		if !isOverridden {
			count = group.count
		}
		if group.role == topology.RoleControl && sharedControls != nil {
			continue
		}
		if group.role != topology.RoleControl {
			count *= max(c.RegionCount, 1)
		}
		for index := range count {
			nodes = append(nodes, c.buildNode(group.role, index, c.NamePrefix, cmp.Or(c.Host, loopbackHost)))
		}
	}
	return nodes
}

func (c Config) buildNode(role topology.Role, index int, namePrefix, host string) *Node {
	name := fmt.Sprintf("%s%s-%d", namePrefix, role, index+1)
	config := NodeConfig{
		Name: name, Role: role, Host: host, Machine: name, Zone: FormatZone(index), DataDirectory: filepath.Join(c.DataDirectory, name),
	}
	if c.RegionCount > 0 {
		config.Region, config.Zone = FormatRegion(index%c.RegionCount), FormatZone(index/c.RegionCount)
	}
	if c.ConfigureNode != nil {
		c.ConfigureNode(&config)
	}
	return &Node{NodeConfig: config, LogPath: filepath.Join(c.DataDirectory, "logs", name+".log")}
}
