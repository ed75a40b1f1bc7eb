package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"vaselka/internal/control/admin"
)

func newRegionCommand() *cobra.Command {
	command, options := newAdminGroup("region", "Take regions out of service, and back")
	newSetter := func(use, summary string, isDrained bool) *cobra.Command {
		return adminCall[admin.Region]{
			use: use, summary: summary, arguments: cobra.ExactArgs(1),
			call: func(ctx context.Context, client *admin.Client, arguments []string) (admin.Region, error) {
				return client.SetRegionDrained(ctx, arguments[0], isDrained)
			},
			print: func(output io.Writer, region admin.Region) {
				printRegions(output, admin.RegionList{Regions: []admin.Region{region}})
			},
		}.buildCommand(options)
	}
	command.AddCommand(
		adminCall[admin.RegionList]{
			use: "list", summary: "List the regions, and the hosts that keep a drain from finishing", arguments: cobra.NoArgs,
			call: func(ctx context.Context, client *admin.Client, _ []string) (admin.RegionList, error) {
				return client.ListRegions(ctx)
			},
			print: printRegions,
		}.buildCommand(options),
		newSetter("drain NAME", "Move a region's shows and viewers to the others, and keep its nodes out of service", true),
		newSetter("resume NAME", "Put a drained region back into service", false),
	)
	return command
}

func printRegions(output io.Writer, list admin.RegionList) {
	fmt.Fprintln(output, "NAME\tSTATE\tNODES\tBROADCASTS")
	var fixedHosts []admin.FixedHost
	for _, region := range list.Regions {
		state := "in service"
		if region.IsDrained {
			if state, fixedHosts = "drained", append(fixedHosts, region.FixedHosts...); region.NodeCount > 0 {
				state = "draining"
			}
		}
		fmt.Fprintf(output, "%s\t%s\t%d\t%d\n", region.Name, state, region.NodeCount, region.BroadcastCount)
	}
	if len(fixedHosts) > 0 {
		fmt.Fprintln(output, "\nThese encoders cannot move by themselves. An ingest node keeps them until they leave, and an origin disconnects them.")
		fmt.Fprintln(output, "CHANNEL\tNODE\tPROTOCOL")
	}
	for _, host := range fixedHosts {
		fmt.Fprintf(output, "%s\t%s\t%s\n", host.ChannelName, host.NodeName, host.Protocol)
	}
}
