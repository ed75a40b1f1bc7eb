package chaos

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/faults/namespace"
	"vaselka/internal/node/launcher"
)

// All nodes share one private loopback interface. A connection's server is identified by its address, because each
// node listens on its own. Its client is identified by a connection mark, which is set from the group ID of the
// process that opened it, and is 0 for viewers and encoders.
const (
	groupIDBase = 61000
	// backlogRate is less than half of one channel, so that a queue builds up.
	backlogRate = "4mbit"
	// bulkConnectionSize is the byte count above which a connection is taken to carry media.
	bulkConnectionSize = 1 << 20
)

// prepareNetwork adds the queue that backlog faults use. Unclassified packets bypass it.
func prepareNetwork() error {
	if err := os.WriteFile("/proc/sys/net/netfilter/nf_conntrack_acct", []byte("1"), 0); err != nil {
		return fmt.Errorf("count the bytes of each connection: %w", err)
	}
	return namespace.RunCommand(strings.Join([]string{
		"qdisc add dev lo root handle 1: htb direct_qlen 100000",
		"class add dev lo parent 1: classid 1:1 htb quantum 65536 rate " + backlogRate,
		"qdisc add dev lo parent 1:1 pfifo limit 100000",
	}, "\n"), "tc", "-batch", "-")
}

// identifyNode gives a node its address and group ID, and marks the connections that it will open.
func identifyNode(node *launcher.NodeConfig, number int) error {
	groupID := strconv.Itoa(groupIDBase + number)
	node.Host = fmt.Sprintf("127.1.%d.%d", number/250, number%250+1)
	node.CommandPrefix = append(node.CommandPrefix, "setpriv", "--regid", groupID, "--clear-groups", "--pdeathsig", "keep")
	return addTable("node"+groupID, "filter hook output", "ct state new meta skgid "+groupID+" ct mark set "+groupID)
}

// describeNodes returns the nftables sets of the nodes' connection marks and of their addresses.
func (i *Injector) describeNodes(nodes []*launcher.Node) (clients, servers string) {
	var groupIDs, addresses []string
	for _, node := range nodes {
		groupIDs = append(groupIDs, strconv.Itoa(groupIDBase+i.nodeNumbers[node.Name]))
		addresses = append(addresses, node.Host)
	}
	return "{" + strings.Join(groupIDs, ",") + "}", "{" + strings.Join(addresses, ",") + "}"
}

// describeConnections returns nftables matches for the connections that the targets opened to others, and for those
// that others opened to the targets. The fault's peers and direction narrow them.
func (j *injection) describeConnections() (opened, accepted string) {
	clients, servers := j.describeNodes(j.nodes)
	opened = "ct mark " + clients + " ct original ip daddr != " + servers
	accepted = "ct mark != " + clients + " ct original ip daddr " + servers
	if len(j.fault.Peers) > 0 {
		clients, servers = j.describeNodes(j.filterNodes(func(node *launcher.Node) bool {
			return slices.Contains(j.fault.Peers, string(node.Role)) || slices.Contains(j.fault.Peers, node.Region)
		}))
		opened, accepted = opened+" ct original ip daddr "+servers, accepted+" ct mark "+clients
	}
	switch j.fault.Direction {
	case scenario.DirectionInbound:
		opened, accepted = opened+" ct direction reply", accepted+" ct direction original"
	case scenario.DirectionOutbound:
		opened, accepted = opened+" ct direction original", accepted+" ct direction reply"
	case scenario.DirectionCluster:
		accepted += " ct mark != 0"
	}
	return opened, accepted
}

// partitionNodes drops packets on arrival. Dropping them on departure would report the failure to the sender.
func (j *injection) partitionNodes(ctx context.Context) error {
	opened, accepted := j.describeConnections()
	return j.applyRules(ctx, "filter hook input", opened+" drop", accepted+" drop")
}

// delayNodes routes packets through the delay device.
func (j *injection) delayNodes(ctx context.Context) error {
	device, err := openFaultDevice()
	if err != nil {
		return err
	}
	device.delay.Store(int64(j.fault.Delay))
	opened, accepted := j.describeConnections()
	setMark := " meta mark set " + strconv.Itoa(delayMark)
	return j.applyRules(ctx, "route hook output", opened+setMark, accepted+setMark)
}

// backlogNodes queues the media that flows to the targets, and lets their small connections pass. The targets keep
// receiving heartbeats and barrier replies, and deliver steadily but late.
func (j *injection) backlogNodes(ctx context.Context) error {
	opened, accepted := j.describeConnections()
	return j.applyRules(ctx, "filter hook output",
		fmt.Sprintf("%s ct direction reply ct reply bytes > %d meta priority set 1:1", opened, bulkConnectionSize),
		fmt.Sprintf("%s ct direction original ct original bytes > %d meta priority set 1:1", accepted, bulkConnectionSize))
}

func (j *injection) applyRules(ctx context.Context, hook string, rules ...string) error {
	table := "fault" + strconv.Itoa(j.id)
	j.begin(ctx)
	if err := addTable(table, hook, rules...); err != nil {
		return err
	}
	j.waitForDuration(ctx)
	return namespace.RunCommand("", "nft", "delete", "table", "ip", table)
}

func addTable(name, hook string, rules ...string) error {
	return namespace.RunCommand(fmt.Sprintf("table ip %s {\nchain faults {\ntype %s priority 0\n%s\n}\n}\n",
		name, hook, strings.Join(rules, "\n")), "nft", "--file", "-")
}
