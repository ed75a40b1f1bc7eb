package main

import (
	"context"
	"fmt"
	"io"
	"path"

	"github.com/spf13/cobra"

	"vaselka/internal/control/admin"
)

func newNodeCommand() *cobra.Command {
	command, options := newAdminGroup("node", "Inspect, remove and revoke the nodes of a cluster")
	command.AddCommand(
		adminCall[admin.NodeList]{
			use: "list", summary: "List the nodes with their state and load", arguments: cobra.NoArgs,
			call: func(ctx context.Context, client *admin.Client, _ []string) (admin.NodeList, error) {
				return client.ListNodes(ctx)
			},
			print: printNodes,
		}.buildCommand(options),
		newAdminAction(options, "remove NAME", "Declare that a node that is down will never return, so that no alert or channel waits for it", cobra.ExactArgs(1),
			func(ctx context.Context, client *admin.Client, arguments []string) error {
				return client.RemoveNode(ctx, arguments[0])
			}),
		newAdminAction(options, "defragment", "Shrink the control nodes' etcd databases, so that a full one accepts writes again", cobra.NoArgs,
			func(ctx context.Context, client *admin.Client, _ []string) error { return client.DefragmentEtcd(ctx) }),
	)
	command.AddCommand(newRevocationCommands(options)...)
	return command
}

func printNodes(output io.Writer, list admin.NodeList) {
	fmt.Fprintln(output, "NAME\tROLE\tZONE\tSTATE\tCORES\tCHANNELS\tVIEWERS")
	for _, node := range list.Nodes {
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%.2f\t%d\t%d\n", node.Name, node.Role, path.Join(node.Region, node.Zone), node.State, node.CPUCores, node.ChannelCount, node.ViewerCount)
	}
	if !list.IsCurrent {
		fmt.Fprintln(output, "\netcd is unavailable, so this is the last known list.")
	}
}
