package restream

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

func parsePrefixes(texts ...string) (prefixes []netip.Prefix) {
	for _, text := range texts {
		prefixes = append(prefixes, netip.MustParsePrefix(text))
	}
	return prefixes
}

func containsAddress(prefixes []netip.Prefix, address netip.Addr) bool {
	return slices.ContainsFunc(prefixes, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

var (
	// refusedNetworks are no unicast addresses, or those of the metadata services of clouds that are not link-local.
	refusedNetworks = parsePrefixes("0.0.0.0/8", "240.0.0.0/4", "100.100.100.200/32", "168.63.129.16/32", "192.0.0.192/32", "fd00:ec2::/64")
	// internalNetworks are not routed on the internet, although netip does not call them private.
	internalNetworks = parsePrefixes("100.64.0.0/10", "192.0.0.0/24", "198.18.0.0/15", "2001::/32")
	globalIPv6       = netip.MustParsePrefix("2000::/3")
	nat64, sixToFour = netip.MustParsePrefix("64:ff9b::/96"), netip.MustParsePrefix("2002::/16")
)

// Guard keeps whoever may add an output from reaching the cluster's own network.
type Guard struct {
	// AllowedNetworks are the private and loopback networks that outputs may connect to.
	AllowedNetworks []netip.Prefix
	// LookupAddresses is net.Resolver.LookupNetIP. CheckTarget does not need it.
	LookupAddresses func(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// CheckTarget refuses a target whose host needs no lookup to be judged.
func (g Guard) CheckTarget(target Target) error {
	if address, err := netip.ParseAddr(target.host); err == nil {
		return g.checkAddress(address)
	}
	if host := "." + strings.TrimSuffix(strings.ToLower(target.host), "."); strings.HasSuffix(host, ".localhost") && g.checkAddress(netip.IPv6Loopback()) != nil {
		return g.checkAddress(netip.AddrFrom4([4]byte{127, 0, 0, 1}))
	}
	return nil
}

// checkAddress judges an address that embeds an IPv4 address by that one, to which a gateway would forward.
func (g Guard) checkAddress(dialed netip.Addr) error {
	address, bytes := dialed.Unmap(), dialed.As16()
	if nat64.Contains(address) {
		address = netip.AddrFrom4([4]byte(bytes[12:]))
	} else if sixToFour.Contains(address) {
		address = netip.AddrFrom4([4]byte(bytes[2:6]))
	}
	switch {
	case address.Zone() != "" || !address.IsGlobalUnicast() && !address.IsLoopback() || containsAddress(refusedNetworks, address):
		return fmt.Errorf("the address %s is link-local or reserved, and no output may connect to it", dialed)
	case containsAddress(g.AllowedNetworks, address):
	case address.IsLoopback() || address.IsPrivate() || containsAddress(internalNetworks, address) || address.Is6() && !globalIPv6.Contains(address):
		return fmt.Errorf("the address %s is private or loopback, and is not in --output-networks", dialed)
	}
	return nil
}

// resolveTarget returns the permitted addresses of target, of which there is at least one. The caller must dial these, and never the name,
// whose next lookup could differ.
func (g Guard) resolveTarget(ctx context.Context, target Target) (permitted []netip.AddrPort, err error) {
	addresses, err := g.LookupAddresses(ctx, "ip", target.host)
	if err != nil {
		return nil, err
	}
	for _, address := range addresses {
		if refusal := g.checkAddress(address); refusal != nil {
			err = refusal
		} else {
			permitted = append(permitted, netip.AddrPortFrom(address.Unmap(), target.port))
		}
	}
	if len(permitted) == 0 {
		return nil, cmp.Or(err, fmt.Errorf("the host %s has no address", target.host))
	}
	return permitted, nil
}
