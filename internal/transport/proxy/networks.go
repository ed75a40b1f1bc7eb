package proxy

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

// Networks holds the addresses of the trusted proxies.
type Networks []netip.Prefix

// ParseNetworks takes addresses, and networks in CIDR notation.
func ParseNetworks(texts []string) (networks Networks, _ error) {
	for _, text := range texts {
		network, err := netip.ParsePrefix(text)
		if address, addressErr := netip.ParseAddr(text); addressErr == nil {
			network, err = address.Unmap().Prefix(address.Unmap().BitLen())
		}
		if err != nil {
			return nil, fmt.Errorf("the network is %q, expected an address or a prefix such as 10.0.1.0/24", text)
		}
		networks = append(networks, network)
	}
	return networks, nil
}

// Contains reports whether address is that of a trusted proxy.
func (n Networks) Contains(address netip.Addr) bool {
	return slices.ContainsFunc(n, func(network netip.Prefix) bool { return network.Contains(address.Unmap().WithZone("")) })
}

// FindClient returns the nearest address that is no trusted proxy's, from peer backwards through forwardedFor, which is
// the value of X-Forwarded-For. A client can write only what precedes its own address there.
func (n Networks) FindClient(peer netip.Addr, forwardedFor string) netip.Addr {
	for forwardedFor != "" && n.Contains(peer) {
		start := strings.LastIndexByte(forwardedFor, ',')
		text := strings.TrimSpace(forwardedFor[start+1:])
		address, err := netip.ParseAddr(text)
		if withPort, portErr := netip.ParseAddrPort(text); portErr == nil {
			address, err = withPort.Addr(), nil
		}
		if err != nil {
			break
		}
		peer, forwardedFor = address, forwardedFor[:max(start, 0)]
	}
	return peer
}
