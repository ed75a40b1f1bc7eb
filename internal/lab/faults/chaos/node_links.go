package chaos

import (
	"fmt"
	"os"
	"strings"

	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/faults/namespace"
	"vaselka/internal/node/launcher"
)

// linkSegmentSize gives a link the packets of an MTU of 1500 bytes, so that its loss rate has the usual meaning.
const linkSegmentSize = 1460

// prepareLinks adds a device for each direction of each link, and the rules that lead to them. A packet takes the first link
// that joins its nodes. Nodes get Linux's default congestion control, whatever this machine's is.
func prepareLinks(links []scenario.NodeLink) error {
	if len(links) == 0 {
		return nil
	}
	// Connection tracking sees each packet twice, and must not reject the later copy for its old sequence number.
	if err := os.WriteFile("/proc/sys/net/netfilter/nf_conntrack_tcp_be_liberal", []byte("1"), 0); err != nil {
		return err
	}
	var sets, rules strings.Builder
	for index, link := range links {
		for side := range 2 {
			device := &delayDevice{lossShare: link.LossShare, mbps: link.Mbps, maxQueueDelay: link.MaxQueueDelay}
			device.delay.Store(int64(link.RoundTrip / 2))
			mark := delayMark + 1 + 2*index + side
			if err := device.open(mark); err != nil {
				return err
			}
			sender, receiver := formatSideName(index, side), formatSideName(index, 1-side)
			fmt.Fprintf(&sets, "set %[1]s_clients { type mark; }\nset %[1]s_servers { type ipv4_addr; }\n", sender)
			matches := []string{
				fmt.Sprintf("ct direction original ct mark @%s_clients ct original ip daddr @%s_servers", sender, receiver),
				fmt.Sprintf("ct direction reply ct mark @%s_clients ct original ip daddr @%s_servers", receiver, sender),
			}
			// The viewers of a region have no connection mark, and their own addresses.
			const viewerMatch = "ct direction %s ct mark 0 ct original ip saddr %v ct original ip daddr @%s_servers"
			if number := parseRegionNumber(link.Between[side]); number > 0 {
				matches = append(matches, fmt.Sprintf(viewerMatch, "original", scenario.GetViewerPrefix(number), receiver))
			}
			if number := parseRegionNumber(link.Between[1-side]); number > 0 {
				matches = append(matches, fmt.Sprintf(viewerMatch, "reply", scenario.GetViewerPrefix(number), sender))
			}
			for _, match := range matches {
				fmt.Fprintf(&rules, "%s tcp flags syn tcp option maxseg size set %d\n%[1]s meta mark set %[3]d accept\n", match, linkSegmentSize, mark)
			}
		}
	}
	// The priority follows that of the rules which mark a new connection. A delay fault's mark replaces the link.
	table := fmt.Sprintf("table ip links {\n%schain links {\ntype route hook output priority 1\nmeta mark != 0 accept\n%s}\n}\n", &sets, &rules)
	if err := namespace.RunCommand(table, "nft", "--file", "-"); err != nil {
		return err
	}
	return namespace.RunCommand("", "ip", "route", "add", "table", "local", "local", "127.1.0.0/16", "dev", "lo", "src", "127.1.255.1", "congctl", "cubic")
}

// parseRegionNumber returns 0 for a side that is no region.
func parseRegionNumber(side string) (number int) {
	_, _ = fmt.Sscanf(side, "region-%d", &number)
	return number
}

func formatSideName(linkIndex, side int) string { return fmt.Sprintf("link%d_%d", linkIndex, side) }

// attachToLinks adds a node that identifyNode has configured to the sides of the links that name it.
func (i *Injector) attachToLinks(node *launcher.NodeConfig, number int) error {
	var commands strings.Builder
	for index, link := range i.scenario.Cluster.Links {
		for side := range 2 {
			if name := formatSideName(index, side); link.HasNode(side, node.Name, string(node.Role), node.Zone, node.Region) {
				i.attachedSides[name] = true
				fmt.Fprintf(&commands, "add element ip links %[1]s_clients {%[2]d}\nadd element ip links %[1]s_servers {%[3]s}\n", name, groupIDBase+number, node.Host)
			}
		}
	}
	if commands.Len() == 0 {
		return nil
	}
	return namespace.RunCommand(commands.String(), "nft", "--file", "-")
}

// checkLinks returns an error if a link would have no effect.
func (i *Injector) checkLinks() error {
	for index, link := range i.scenario.Cluster.Links {
		for side, name := range link.Between {
			if !i.attachedSides[formatSideName(index, side)] {
				return fmt.Errorf("cluster.links[%d].between[%d] is %q, which matches no node", index, side, name)
			}
		}
	}
	return nil
}
