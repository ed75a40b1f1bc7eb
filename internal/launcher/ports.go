package launcher

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"vaselka/internal/topology"
)

// listenerNames lists each role's listeners. A listener's flag is --<name>-listen.
var listenerNames = map[topology.Role][]string{
	topology.RoleControl: {"http", "https", "peer", "etcd", "raft"},
	topology.RoleOrigin:  {"http", "peer", "ingest"},
	topology.RoleRelay:   {"http", "peer"},
	topology.RoleEdge:    {"http", "https", "peer"},
	topology.RoleRouter:  {"http", "https", "peer"},
}

// Free ranges are drawn below Linux's ephemeral ports, which outgoing connections could take before a node binds.
const (
	minFreePort           = 22000
	maxFreePort           = 31000
	freeRangeAttemptCount = 20
)

// raftPortsFile pins each control node's Raft port. etcd stores these addresses in its data, so they cannot follow
// a change of the base port.
type raftPortsFile struct {
	Version int            `json:"version"`
	Ports   map[string]int `json:"ports"`
}

// assignAddresses gives every listener of nodes an address that is free now.
func assignAddresses(nodes []*Node, basePort int, dataDirectory string) error {
	path := filepath.Join(dataDirectory, "raft-ports.json")
	pinned := raftPortsFile{Version: 1, Ports: map[string]int{}}
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &pinned)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", path, err)
	}
	if basePort != 0 {
		pinned.Ports, err = assignRange(nodes, basePort, pinned.Ports)
	} else {
		pinned.Ports, err = assignFreeRange(nodes, pinned.Ports)
	}
	if err != nil {
		return err
	}
	return writeJSONFile(path, pinned)
}

func assignFreeRange(nodes []*Node, pinnedPorts map[string]int) (raftPorts map[string]int, err error) {
	for range freeRangeAttemptCount {
		if raftPorts, err = assignRange(nodes, minFreePort+rand.IntN(maxFreePort-minFreePort), pinnedPorts); err == nil {
			break
		}
	}
	return raftPorts, err
}

func assignRange(nodes []*Node, basePort int, pinnedPorts map[string]int) (raftPorts map[string]int, err error) {
	raftPorts = make(map[string]int)
	reservedPorts, nextPort := slices.Collect(maps.Values(pinnedPorts)), basePort
	for _, node := range nodes {
		node.addresses = make(map[string]string)
		for _, name := range listenerNames[node.Role] {
			port, isPinned := pinnedPorts[node.Name]
			if name != "raft" || !isPinned {
				for slices.Contains(reservedPorts, nextPort) {
					nextPort++
				}
				port, nextPort = nextPort, nextPort+1
			}
			if name == "raft" {
				raftPorts[node.Name] = port
			}
			if port < 1 || port > math.MaxUint16 {
				return nil, fmt.Errorf("base port %d gives %s the port %d, expected 1 to 65535", basePort, node.Name, port)
			}
			address := net.JoinHostPort(node.Host, strconv.Itoa(port))
			if isAddressInUse(address) {
				return nil, fmt.Errorf("address %s, for the %s listener of %s, is in use: stop the program that listens on it, or choose another base port",
					address, name, node.Name)
			}
			node.addresses[name] = address
		}
	}
	return raftPorts, nil
}

// isAddressInUse leaves other failures to the node, which may run in another network namespace.
func isAddressInUse(address string) bool {
	listener, err := net.Listen("tcp", address)
	if err == nil {
		_ = listener.Close()
	}
	return errors.Is(err, syscall.EADDRINUSE)
}
