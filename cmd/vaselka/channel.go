package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"vaselka/internal/control/admin"
)

func newChannelCommand() *cobra.Command {
	command, options := newAdminGroup("channel", "Manage channels, their stream keys and their broadcasts")
	command.AddCommand(
		newCreateCommand(options),
		newListCommand(options),
		adminCall[admin.Channel]{
			use: "show NAME", summary: "Show a channel's keys, stores and fan-out tree", arguments: cobra.ExactArgs(1),
			call: func(ctx context.Context, client *admin.Client, arguments []string) (admin.Channel, error) {
				return client.Channel(ctx, arguments[0])
			},
			print: printChannel,
		}.buildCommand(options),
		newSetCommand(options),
		newAdminAction(options, "end NAME", "End the current broadcast; to keep its encoder from reconnecting, use rotate-key", cobra.ExactArgs(1),
			func(ctx context.Context, client *admin.Client, arguments []string) error {
				return client.EndBroadcast(ctx, arguments[0])
			}),
		newAdminAction(options, "delete NAME", "End the broadcast and delete the channel", cobra.ExactArgs(1),
			func(ctx context.Context, client *admin.Client, arguments []string) error {
				return client.DeleteChannel(ctx, arguments[0])
			}),
		newKeyCommand(options, "add-key NAME", "Print an additional stream key", false),
		newKeyCommand(options, "rotate-key NAME", "Print a new stream key and revoke all others", true),
		newAdminAction(options, "revoke-key NAME KEY_ID", "Revoke a stream key, and end a broadcast that uses it", cobra.ExactArgs(2),
			func(ctx context.Context, client *admin.Client, arguments []string) error {
				return client.RevokeKey(ctx, arguments[0], arguments[1])
			}),
		newBackupCommand(options),
		newRestoreCommand(options),
	)
	command.AddCommand(newViewerCommands(options)...)
	command.AddCommand(newCueCommands(options)...)
	command.AddCommand(newCaptionCommand(options))
	command.AddCommand(newOutputCommands(options)...)
	command.AddCommand(newHistoryCommands(options)...)
	return command
}

func newListCommand(options *adminOptions) *cobra.Command {
	var query admin.ChannelQuery
	flags := pflag.NewFlagSet("list", pflag.ContinueOnError)
	isLive := flags.Bool("live", false, "list only live channels; --live=false lists the others")
	isSuspended := flags.Bool("suspended", false, "list only suspended channels; --suspended=false lists the others")
	flags.StringArrayVar(&query.Labels, "label", nil, "list only the channels with this `KEY=VALUE`, or with this KEY; repeat it to require several")
	flags.IntVar(&query.Limit, "limit", 0, "largest `number` of channels to list (default: all)")
	flags.StringVar(&query.After, "after", "", "list only the channels after this `name`")
	command := adminCall[admin.ChannelList]{
		use: "list", summary: "List channels with their health and viewers", arguments: cobra.NoArgs,
		call: func(ctx context.Context, client *admin.Client, _ []string) (admin.ChannelList, error) {
			if flags.Changed("live") {
				query.IsLive = isLive
			}
			if flags.Changed("suspended") {
				query.IsSuspended = isSuspended
			}
			return client.QueryChannels(ctx, query)
		},
		print: printChannels,
	}.buildCommand(options)
	command.Flags().AddFlagSet(flags)
	return command
}

func printChannels(output io.Writer, list admin.ChannelList) {
	fmt.Fprintln(output, "NAME\tVIEWERS\tWRITER\tHEALTH")
	for _, channel := range list.Channels {
		fmt.Fprintf(output, "%s\t%d\t%s\t%s\n", channel.Name, channel.ViewerCount, cmp.Or(channel.Writer, "-"), formatHealth(channel.Health))
	}
	if list.NextAfter != "" {
		fmt.Fprintf(output, "More follow: add --after %s\n", list.NextAfter)
	}
	printStaleness(output, list.Staleness)
}

func printStaleness(output io.Writer, staleness admin.Staleness) {
	if staleness.IsStale {
		fmt.Fprintln(output, "\nThis control node does not reach etcd, so this may be old and the health wrong.")
	}
}

func printChannel(output io.Writer, channel admin.Channel) {
	fmt.Fprintf(output, "Name\t%s\nID\t%d\nHealth\t%s\nViewers\t%d\n", channel.Name, channel.ID, formatHealth(channel.Health), channel.ViewerCount)
	fmt.Fprintf(output, "State\t%s\n", channel.State)
	fmt.Fprintf(output, "Writer\t%s\nStores\t%s\n", cmp.Or(channel.Writer, "-"), cmp.Or(strings.Join(channel.Stores, ", "), "-"))
	if channel.Region != "" {
		fmt.Fprintf(output, "Region\t%s\n", channel.Region)
	}
	if channel.DealReach != nil {
		fmt.Fprintf(output, "Deal reach\t%.1f%%\n", 100**channel.DealReach)
	}
	if channel.UnstartedViewerCount > 0 {
		fmt.Fprintf(output, "No picture\t%d\n", channel.UnstartedViewerCount)
	}
	printSettings(output, channel.Settings)
	for _, rung := range channel.Ladder {
		fmt.Fprintf(output, "Rung\t%s, %dx%d, %d kbit/s\n", rung.Name, rung.Width, rung.Height, rung.Bitrate/1000)
	}
	for _, key := range channel.StreamKeys {
		fmt.Fprintf(output, "Key ID\t%s, created %s\n", key.ID, key.CreatedAt.Format(time.RFC3339))
	}
	if len(channel.Tree) > 0 {
		fmt.Fprintln(output, "\nNODE\tPARENT\tCHILDREN\tVIEWERS")
	}
	for _, node := range channel.Tree {
		fmt.Fprintf(output, "%s\t%s\t%d\t%d\n", node.Name, cmp.Or(node.Parent, "-"), node.ChildCount, node.ViewerCount)
	}
	printStaleness(output, channel.Staleness)
}

func formatHealth(health admin.Health) string {
	if health.Reason == "" {
		return string(health.State)
	}
	return fmt.Sprintf("%s: %s", health.State, health.Reason)
}
