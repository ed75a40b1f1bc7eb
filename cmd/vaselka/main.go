// Command vaselka runs the nodes of a Vaselka Live cluster and the tools that operate and measure one.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/check/checker"
	"vaselka/internal/node"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal cancels ctx and starts a graceful shutdown. A second one gets the default handling.
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "vaselka:", err)
		if errors.Is(err, checker.ErrMissedTarget) {
			os.Exit(3) // A panic exits with 2.
		}
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:           "vaselka",
		Short:         "Low-Latency HLS from the encoder's frame to the viewer's screen",
		Version:       node.Version(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	addCommandGroup(root, "Operate a cluster:", newUpCommand(), newChannelCommand(), newNodeCommand(), newRegionCommand(), newPathwayCommand(), newAdminTokenCommand(), newCertificateCommand())
	addCommandGroup(root, "Run one node:",
		newRoleCommand(topology.RoleControl, "Run a control node: an etcd member, the admin API and the cluster page"),
		newRoleCommand(topology.RoleIngest, "Run an ingest node, which accepts hosts and transcodes their streams"),
		newRoleCommand(topology.RoleOrigin, "Run an origin, which packages and stores channels"),
		newRoleCommand(topology.RoleRelay, "Run a relay, which passes channels from origins to edges"),
		newRoleCommand(topology.RoleEdge, "Run an edge, which serves playlists and parts to viewers"),
		newRoleCommand(topology.RoleRouter, "Run a router, which sends each viewer to edges and serves the watch page"),
		newRoleCommand(topology.RoleArchiver, "Run an archiver, which records channels in an object store"),
	)
	addCommandGroup(root, "Test a cluster:", newEncodeCommand(), newPlayCommand(), newBenchCommand(), newRecordCommand(), newCheckCommand())
	addCommandGroup(root, "Study players in virtual time:", newSimulateCommand(), newTraceCommand(), newTuneCommand())
	improveUsageErrors(root)
	return root
}

// addCommandGroup adds commands to root, under a title in its help text.
func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}
