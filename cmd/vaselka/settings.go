package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/node/config"
)

func newSetCommand(options *adminOptions) *cobra.Command {
	flags := pflag.NewFlagSet("set", pflag.ContinueOnError)
	rungs := flags.StringSlice("ladder", nil, "`rungs` of the next show, such as 240p:300k,720p:2800k; empty for the default")
	isPassThrough := flags.Bool("pass-through", false, "publish the next show's rendition without transcoding")
	sourceDelay := flags.Duration("source-delay", 0, "time from capture to ingest, for a stream without a clock; 0 for an estimate")
	isPublic := flags.Bool("public", false, "play without a token, in a cluster that has playback keys")
	isHistoryOnly := flags.Bool("history-only", false, "record dates, cues and usage, and no media")
	recordedRungs := flags.StringSlice("recorded-rungs", nil, "`rungs` to record and always encode, such as 240p,720p; empty for all, as they were broadcast")
	retentionSeconds := flags.Int64("retention-seconds", 0, "`seconds` for which a broadcast's media is kept; 0 for 30 days")
	thinningSeconds := flags.Int64("thinning-seconds", 0, "`seconds` after a broadcast from which only --thinned-rung is kept; 0 for never")
	thinnedRung := flags.String("thinned-rung", "", "`rung` that outlasts the thinning; empty for the highest")
	isSuspended := flags.Bool("suspended", false, "take the channel down: stop its show, refuse its host, and give its recordings only to moderators")
	region := flags.String("region", "", "`name` of the region that writes and stores the channel, to which a running show moves; empty for the host's")
	labels := addLabelsFlag(flags)
	command := adminCall[admin.Channel]{
		use: "set NAME", summary: "Change the settings that the flags name", arguments: cobra.ExactArgs(1),
		call: func(ctx context.Context, client *admin.Client, arguments []string) (_ admin.Channel, err error) {
			var patch admin.SettingsPatch
			if flags.Changed("ladder") {
				*rungs = config.TrimList(*rungs)
				ladder := make([]media.RungTarget, len(*rungs))
				for index, text := range *rungs {
					if ladder[index], err = media.ParseRungTarget(text); err != nil {
						return admin.Channel{}, fmt.Errorf("--ladder: %w", err)
					}
				}
				patch.Ladder = &ladder
			}
			if flags.Changed("pass-through") {
				patch.IsPassThrough = isPassThrough
			}
			if flags.Changed("source-delay") {
				patch.SourceDelaySeconds = new(sourceDelay.Seconds())
			}
			if flags.Changed("public") {
				patch.IsPublic = isPublic
			}
			if flags.Changed("history-only") {
				patch.IsHistoryOnly = isHistoryOnly
			}
			if flags.Changed("recorded-rungs") {
				patch.RecordedRungs = new(append([]string{}, config.TrimList(*recordedRungs)...))
			}
			if flags.Changed("retention-seconds") {
				patch.RetentionSeconds = retentionSeconds
			}
			if flags.Changed("thinning-seconds") {
				patch.ThinningSeconds = thinningSeconds
			}
			if flags.Changed("thinned-rung") {
				patch.ThinnedRung = thinnedRung
			}
			if flags.Changed("suspended") {
				patch.IsSuspended = isSuspended
			}
			if flags.Changed("region") {
				patch.Region = region
			}
			if flags.Changed("labels") {
				patch.Labels = new(metadata.Labels)
				if *patch.Labels, err = parseLabels(*labels); err != nil {
					return admin.Channel{}, err
				}
			}
			return client.UpdateSettings(ctx, arguments[0], patch)
		},
		print: printChannel,
	}.buildCommand(options)
	command.Flags().AddFlagSet(flags)
	return command
}

func addLabelsFlag(flags *pflag.FlagSet) *[]string {
	return flags.StringSlice("labels", nil, "all of the channel's `labels`, such as seller=42,category=shoes; empty for none")
}

func parseLabels(texts []string) (metadata.Labels, error) {
	labels := metadata.Labels{}
	for _, text := range config.TrimList(texts) {
		key, value, hasValue := strings.Cut(text, "=")
		if _, isRepeated := labels[key]; !hasValue || isRepeated {
			return nil, fmt.Errorf(`--labels has %.80q, expected KEY=VALUE with a key of its own; put "KEY=A,B" in double quotes`, text)
		}
		labels[key] = value
	}
	return labels, labels.Validate()
}

// printSettings prints those that differ from the default.
func printSettings(output io.Writer, settings metadata.ChannelSettings) {
	if settings.IsSuspended {
		fmt.Fprintln(output, "Setting\tsuspended")
	}
	for _, key := range slices.Sorted(maps.Keys(settings.Labels)) {
		fmt.Fprintf(output, "Label\t%s=%s\n", key, settings.Labels[key])
	}
	if len(settings.Ladder) > 0 {
		fmt.Fprintf(output, "Setting\tladder %v\n", settings.Ladder)
	}
	if settings.Region != "" {
		fmt.Fprintf(output, "Setting\tregion %s\n", settings.Region)
	}
	if settings.IsPublic {
		fmt.Fprintln(output, "Setting\tpublic")
	}
	if settings.IsPassThrough {
		fmt.Fprintln(output, "Setting\tpass-through")
	}
	if settings.SourceDelaySeconds > 0 {
		fmt.Fprintf(output, "Setting\tsource delay %v s\n", settings.SourceDelaySeconds)
	}
	if settings.IsHistoryOnly {
		fmt.Fprintln(output, "Setting\thistory only")
	}
	if len(settings.RecordedRungs) > 0 {
		fmt.Fprintf(output, "Setting\trecorded rungs %v\n", settings.RecordedRungs)
	}
	if settings.RetentionSeconds > 0 {
		fmt.Fprintf(output, "Setting\tretention %d s\n", settings.RetentionSeconds)
	}
	if settings.ThinningSeconds > 0 {
		fmt.Fprintf(output, "Setting\tthinning after %d s to %s\n", settings.ThinningSeconds, cmp.Or(settings.ThinnedRung, "the highest rung"))
	}
}
