package launcher

import (
	"cmp"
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

	"vaselka/internal/cluster/topology"
)

// listenerNames lists each role's listeners. A listener's flag is --<name>-listen.
var listenerNames = map[topology.Role][]string{
	topology.RoleControl:  {"http", "https", "peer", "etcd", "raft"},
	topology.RoleOrigin:   {"http", "peer", "ingest"},
	topology.RoleIngest:   {"http", "peer", "ingest"},
	topology.RoleRelay:    {"http", "peer"},
	topology.RoleArchiver: {"http", "peer"},
	topology.RoleEdge:     {"http", "https", "peer"},
	topology.RoleRouter:   {"http", "https", "peer"},
}

const freeRangeAttemptCount = 20

// raftPortsFile pins each control node's Raft port. etcd stores these addresses in its data, so they cannot follow
// a change of the base port.
type raftPortsFile struct {
	Version int            `json:"version"`
	Ports   map[string]int `json:"ports"`
}

// portReservation keeps other launchers on this machine away from a range of TCP ports, which are unbound until the
// nodes start and while one restarts. It is a UDP socket on each port number.
type portReservation []net.PacketConn

func reservePorts(basePort, portCount int) (reservation portReservation, err error) {
	for port := basePort; port < basePort+portCount; port++ {
		socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
		if err != nil {
			reservation.release()
			return nil, fmt.Errorf("reserve port %d: %w", port, err)
		}
		reservation = append(reservation, socket)
	}
	return reservation, nil
}

func (r portReservation) release() {
	for _, socket := range r {
		_ = socket.Close()
	}
}

// assignAddresses gives every listener of nodes an address that is free now. If basePort is 0, it chooses a range and
// reserves it. The caller releases the reservation, also after an error.
func assignAddresses(nodes []*Node, basePort int, dataDirectory string) (reservation portReservation, err error) {
	path := filepath.Join(dataDirectory, "raft-ports.json")
	pinned := raftPortsFile{Version: 1, Ports: map[string]int{}}
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &pinned)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if basePort != 0 {
		pinned.Ports, err = assignRange(nodes, basePort, pinned.Ports)
	} else {
		pinned.Ports, reservation, err = assignFreeRange(nodes, pinned.Ports)
	}
	if err != nil {
		return nil, err
	}
	swapFirstIngestPort(nodes)
	reservation.releaseIngestPorts(nodes)
	return reservation, writeJSONFile(path, pinned)
}

// swapFirstIngestPort gives the lowest ingest port, which hosts have in their settings, to the first ingest node.
func swapFirstIngestPort(nodes []*Node) {
	cluster := Cluster{Nodes: nodes}
	origins, ingestNodes := cluster.ListNodes(topology.RoleOrigin), cluster.ListNodes(topology.RoleIngest)
	if len(origins) > 0 && len(ingestNodes) > 0 && origins[0].Host == ingestNodes[0].Host {
		first, second := origins[0].addresses, ingestNodes[0].addresses
		first["ingest"], second["ingest"] = second["ingest"], first["ingest"]
	}
}

// releaseIngestPorts frees the UDP ports on which ingest nodes listen: the ingest port for SRT, and the next for WHIP.
func (r portReservation) releaseIngestPorts(nodes []*Node) {
	for _, socket := range r {
		if slices.ContainsFunc(nodes, func(node *Node) bool {
			port := socket.LocalAddr().(*net.UDPAddr).Port
			addresses := []string{fmt.Sprint("127.0.0.1:", port), fmt.Sprint("127.0.0.1:", port-1)}
			return node.Role == topology.RoleIngest && slices.Contains(addresses, node.addresses["ingest"])
		}) {
			_ = socket.Close()
		}
	}
}

func assignFreeRange(nodes []*Node, pinnedPorts map[string]int) (raftPorts map[string]int, reservation portReservation, err error) {
	portCount := len(pinnedPorts) + 1 // assignRange skips pinned ports, and the last node may use one more for WHIP.
	for _, node := range nodes {
		portCount += len(listenerNames[node.Role])
	}
	candidates := selectCandidatePorts(readEphemeralPorts())
	for range freeRangeAttemptCount {
		basePort := candidates.first + rand.IntN(max(1, candidates.count()-portCount))
		if reservation, err = reservePorts(basePort, portCount); err != nil {
			continue
		}
		if raftPorts, err = assignRange(nodes, basePort, pinnedPorts); err == nil {
			return raftPorts, reservation, nil
		}
		reservation.release()
	}
	return nil, nil, err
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
			host := node.Host
			if name == "http" || name == "https" {
				host = cmp.Or(node.HTTPHost, host)
			}
			address := net.JoinHostPort(host, strconv.Itoa(port))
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
