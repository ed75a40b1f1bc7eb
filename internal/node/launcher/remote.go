package launcher

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"vaselka/internal/cluster/topology"
)

// This file lets the launchers of several machines form one cluster.

// buildControlNodes returns the control node of each of ControlHosts, with the addresses that its own launcher assigns.
func (c Config) buildControlNodes() (nodes []*Node) {
	for index, host := range c.ControlHosts {
		node := c.buildNode(topology.RoleControl, index, "", host)
		node.addresses = map[string]string{}
		for offset, name := range listenerNames[topology.RoleControl] {
			node.addresses[name] = net.JoinHostPort(host, strconv.Itoa(c.BasePort+offset))
		}
		node.URL = "http://" + node.addresses["http"]
		nodes = append(nodes, node)
	}
	return nodes
}

// listControlNodes includes those of other machines.
func (c *Cluster) listControlNodes() []*Node {
	if c.sharedControls != nil {
		return c.sharedControls
	}
	return c.ListNodes(topology.RoleControl)
}

// copyCredentials makes writeCredentials use the authority and the admin token in sourceDirectory.
func (d dataDirectory) copyCredentials(sourceDirectory string) error {
	if err := os.CopyFS(d.certificateDirectory(), os.DirFS(sourceDirectory)); err != nil {
		return fmt.Errorf("copy the credentials of %s: %w", sourceDirectory, err)
	}
	return os.Rename(filepath.Join(d.certificateDirectory(), filepath.Base(d.tokenPath())), d.tokenPath())
}
