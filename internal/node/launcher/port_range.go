package launcher

import (
	"fmt"
	"math"
	"os"
)

// portRange includes both first and last.
type portRange struct{ first, last int }

func (r portRange) count() int { return r.last - r.first + 1 }

// readEphemeralPorts returns the source ports that the kernel assigns to outgoing connections.
func readEphemeralPorts() portRange {
	var ports portRange
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // Only Linux has the file.
	if _, err := fmt.Sscan(string(text), &ports.first, &ports.last); err != nil {
		return portRange{49152, math.MaxUint16} // IANA's range, which macOS uses.
	}
	return ports
}

// selectCandidatePorts returns the ports from which a free range is drawn. They lie outside ephemeral, because an
// outgoing connection could otherwise take a node's port before the node binds it, or while it restarts.
func selectCandidatePorts(ephemeral portRange) portRange {
	const (
		// minPort excludes the nodes' default ports and those of most other servers.
		minPort                    = 10000
		minPortCount, maxPortCount = 1000, 9000
	)
	for _, ports := range []portRange{
		{max(minPort, ephemeral.first-maxPortCount), ephemeral.first - 1},
		{max(minPort, ephemeral.last+1), math.MaxUint16},
	} {
		if ports.count() >= minPortCount {
			return ports
		}
	}
	return portRange{minPort, math.MaxUint16} // Nearly every port is ephemeral, so a collision cannot be excluded.
}
