package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"vaselka/internal/control/admin"
)

const usageColumns = "SECONDS\tVIEWER SECONDS\tPEAK VIEWERS\tTRANSCODED SECONDS\tDEAL REACH"

func newHistoryCommands(options *adminOptions) []*cobra.Command {
	var limit, after string
	list := adminCall[admin.BroadcastList]{
		use: "broadcasts NAME", summary: "List a channel's broadcasts, newest first", arguments: cobra.ExactArgs(1),
		call: func(ctx context.Context, client *admin.Client, arguments []string) (admin.BroadcastList, error) {
			return client.ListBroadcasts(ctx, arguments[0], url.Values{"limit": {limit}, "after": {after}, "cues": {fmt.Sprint(options.isJSON)}})
		},
		print: func(output io.Writer, list admin.BroadcastList) {
			if printBroadcasts(output, list.Broadcasts...); list.NextAfter != "" {
				fmt.Fprintf(output, "Older broadcasts follow with --after %s\n", list.NextAfter)
			}
			if len(list.DamagedIDs) > 0 {
				fmt.Fprintf(output, "Damaged in the store: %s\n", strings.Join(list.DamagedIDs, ", "))
			}
		},
	}.buildCommand(options)
	list.Flags().StringVar(&limit, "limit", "100", "`number` of broadcasts")
	list.Flags().StringVar(&after, "after", "", "start behind the broadcast with this `ID`")
	show := adminCall[admin.Broadcast]{
		use: "broadcast NAME BROADCAST_ID", summary: "Show a broadcast with every revision of its cues", arguments: cobra.ExactArgs(2),
		call: func(ctx context.Context, client *admin.Client, arguments []string) (admin.Broadcast, error) {
			return client.GetBroadcast(ctx, arguments[0], arguments[1])
		},
		print: func(output io.Writer, broadcast admin.Broadcast) {
			printBroadcasts(output, broadcast)
			fmt.Fprintln(output)
			for index, cue := range broadcast.Cues {
				broadcast.Cues[index].StartDate = cmp.Or(cue.UpdateDate, cue.StartDate)
			}
			printCues(output, broadcast.Cues...)
		},
	}.buildCommand(options)
	var isReleased bool
	hold := adminCall[admin.Broadcast]{
		use: "hold NAME BROADCAST_ID", summary: "Keep a recording from being thinned, expired or deleted", arguments: cobra.ExactArgs(2),
		call: func(ctx context.Context, client *admin.Client, arguments []string) (admin.Broadcast, error) {
			return client.SetHold(ctx, arguments[0], arguments[1], !isReleased, url.Values{"cues": {fmt.Sprint(options.isJSON)}})
		},
		print: func(output io.Writer, broadcast admin.Broadcast) { printBroadcasts(output, broadcast) },
	}.buildCommand(options)
	hold.Flags().BoolVar(&isReleased, "release", false, "end the hold")
	remove := newAdminAction(options, "delete-broadcast NAME BROADCAST_ID", "Delete an ended broadcast's recording and cues", cobra.ExactArgs(2),
		func(ctx context.Context, client *admin.Client, arguments []string) error {
			return client.DeleteBroadcast(ctx, arguments[0], arguments[1])
		})
	archived := adminCall[admin.ArchivedChannelList]{
		use: "archived", summary: "List the channels that have a history, deleted ones too", arguments: cobra.NoArgs,
		call: func(ctx context.Context, client *admin.Client, _ []string) (admin.ArchivedChannelList, error) {
			return client.ListArchivedChannels(ctx)
		},
		print: func(output io.Writer, list admin.ArchivedChannelList) {
			fmt.Fprintln(output, "NAME\tID\tEXISTS")
			for _, channel := range list.Channels {
				fmt.Fprintf(output, "%s\t%d\t%t\n", channel.Name, channel.ID, channel.Exists)
			}
		},
	}.buildCommand(options)
	return []*cobra.Command{list, show, hold, remove, newUsageCommand(options), archived}
}

func newUsageCommand(options *adminOptions) *cobra.Command {
	var startDate, endDate, period string
	var labels []string
	command := adminCall[admin.UsageList]{
		use: "usage [NAME]", summary: "Sum up the usage of one channel or of each", arguments: cobra.MaximumNArgs(1),
		call: func(ctx context.Context, client *admin.Client, arguments []string) (admin.UsageList, error) {
			return client.ListUsage(ctx, url.Values{"channel": arguments, "start_date": {startDate}, "end_date": {endDate}, "period": {period}, "label": labels})
		},
		print: func(output io.Writer, list admin.UsageList) {
			fmt.Fprintln(output, "CHANNEL\tPERIOD\t"+usageColumns+"\tREPLAY SECONDS")
			for _, row := range list.Usage {
				periodStart := "-"
				if !row.PeriodStartDate.IsZero() {
					periodStart = row.PeriodStartDate.Format(time.RFC3339)
				}
				if row.IsIncomplete {
					periodStart += " (incomplete)"
				}
				fmt.Fprintf(output, "%s\t%s\t%s\t%.0f\n", row.ChannelName, periodStart, formatUsage(row.Usage), row.ReplayViewerSeconds)
			}
		},
	}.buildCommand(options)
	command.Flags().StringVar(&startDate, "start-date", "", "first `date`, such as 2027-01-01 or 2027-01-07T18:00:00Z")
	command.Flags().StringVar(&endDate, "end-date", "", "first `date` that is excluded")
	command.Flags().StringArrayVar(&labels, "label", nil, "sum up only the channels with this `KEY=VALUE`, or with this KEY; repeat it to require several")
	command.Flags().StringVar(&period, "period", "", "print a row for each `hour`, day or month, in UTC")
	return command
}

func printBroadcasts(output io.Writer, broadcasts ...admin.Broadcast) {
	fmt.Fprintln(output, "ID\tSTART\tEND\t"+usageColumns+"\tRECORDING")
	for _, broadcast := range broadcasts {
		end, recording := "live", cmp.Or(strings.Join(broadcast.Rungs, ","), "none")
		if broadcast.EndDate != nil {
			end = broadcast.EndDate.Format(time.RFC3339) + " " + *broadcast.EndReason
		}
		if broadcast.IsExpired {
			recording = "expired"
		} else if broadcast.MissingSegmentCount > 0 {
			recording += fmt.Sprintf(", %d segments missing", broadcast.MissingSegmentCount)
		}
		if broadcast.IsHeld {
			recording += ", held"
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\n", broadcast.ID, broadcast.StartDate.Format(time.RFC3339), end, formatUsage(broadcast.Usage), recording)
	}
}

func formatUsage(usage admin.Usage) string {
	dealReach := "-"
	if usage.DealReach != nil {
		dealReach = fmt.Sprintf("%.1f%%", 100**usage.DealReach)
	}
	return fmt.Sprintf("%.0f\t%.0f\t%d\t%.0f\t%s", usage.BroadcastSeconds, usage.ViewerSeconds, usage.PeakViewerCount, usage.TranscodedSeconds, dealReach)
}
