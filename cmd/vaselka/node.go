package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"vaselka/internal/control/admin"
)

func newNodeCommand() *cobra.Command {
	command, options := newAdminGroup("node", "Inspect the nodes of a cluster")
	command.AddCommand(
		adminCall[admin.NodeList]{
			use: "list", summary: "List the registered nodes with their load", arguments: cobra.NoArgs,
			call: func(ctx context.Context, client *admin.Client, _ []string) (admin.NodeList, error) {
				return client.ListNodes(ctx)
			},
			print: printNodes,
		}.buildCommand(options),
		newAdminAction(options, "remove NAME", "Declare that a stopped origin will never return, so that channels stop waiting for it", cobra.ExactArgs(1),
			func(ctx context.Context, client *admin.Client, arguments []string) error {
				return client.RemoveNode(ctx, arguments[0])
			}),
	)
	return command
}

func printNodes(output io.Writer, list admin.NodeList) {
	fmt.Fprintln(output, "NAME\tROLE\tZONE\tSTATE\tCORES\tCHANNELS\tVIEWERS")
	for _, node := range list.Nodes {
		state := "up"
		switch {
		case node.IsDraining:
			state = "draining"
		case !node.IsReporting:
			state = "unreachable"
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%.2f\t%d\t%d\n", node.Name, node.Role, node.Zone, state, node.CPUCores, node.ChannelCount, node.ViewerCount)
	}
	if !list.IsCurrent {
		fmt.Fprintln(output, "\netcd is unavailable, so this is the last known list.")
	}
}
