// Package launcher runs a cluster on one machine, each node as a child process. It serves `vaselka up`, benchmarks
// and tests.
package launcher

import (
	"fmt"
	"os/exec"
	"path/filepath"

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
	// no ingest node.
	NodeCounts map[topology.Role]int
	// ConfigureNode may change each node's defaults before any node starts.
	ConfigureNode func(*NodeConfig)
}

// NodeConfig describes one node. Name, such as "origin-2", and Role must not be changed.
type NodeConfig struct {
	Name          string        `json:"name"`
	Role          topology.Role `json:"role"`
	Zone          string        `json:"zone"`
	Location      string        `json:"location,omitempty"`
	DataDirectory string        `json:"data_directory"`
	// Host is the IP address that the node listens on and advertises.
	Host string `json:"-"`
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
}

func (c Config) buildNodes() []*Node {
	var nodes []*Node
	for _, group := range defaultNodeCounts {
		count, isOverridden := c.NodeCounts[group.role]
		if !isOverridden {
			count = group.count
		}
		for index := range count {
			name := fmt.Sprintf("%s-%d", group.role, index+1)
			config := NodeConfig{
				Name: name, Role: group.role, Host: loopbackHost, Machine: name,
				Zone:          fmt.Sprintf("zone-%d", index%zoneCount+1),
				DataDirectory: filepath.Join(c.DataDirectory, name),
			}
			if c.ConfigureNode != nil {
				c.ConfigureNode(&config)
			}
			nodes = append(nodes, &Node{NodeConfig: config, LogPath: filepath.Join(c.DataDirectory, "logs", name+".log")})
		}
	}
	return nodes
}
