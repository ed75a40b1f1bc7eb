package main

import (
	"cmp"
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"vaselka/internal/lab/check/checker"
)

func newCheckCommand() *cobra.Command {
	var options checker.Options
	var isJSON bool
	command := &cobra.Command{
		Use:   "check HISTORY",
		Short: "Judge a recorded history against the promises P1 to P6",
		Long: `Judge a recorded history against the promises P1 to P6, and exit with status 1 on a violation.
The status is 3 if a fault only missed its time target.

HISTORY is a directory that "vaselka bench", "vaselka record" or "vaselka encode" wrote, or one file of it.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.ClockTolerance <= 0 || options.CacheLifetime < 0 {
				return fmt.Errorf("--clock-tolerance is %v and --cache-lifetime is %v, expected above 0 and at least 0",
					options.ClockTolerance, options.CacheLifetime)
			}
			report, err := checker.Check(arguments[0], options)
			if err != nil {
				return err
			}
			if isJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(report)
			} else {
				err = report.WriteText(command.OutOrStdout())
			}
			if err != nil {
				return err
			}
			return cmp.Or(report.Err(), report.CheckTargets())
		},
	}
	flags := command.Flags()
	flags.DurationVar(&options.ClockTolerance, "clock-tolerance", checker.DefaultClockTolerance, "largest difference between the recording machines' clocks")
	flags.IntVar(&options.CDNTierCount, "cdn-tiers", 1, "`number` of caches between the clients and the edges, on a CDN's URLs")
	flags.DurationVar(&options.CacheLifetime, "cache-lifetime", 0, "time for which a proxy in front of the edges may reuse a playlist")
	flags.BoolVar(&isJSON, "json", false, "print the report as JSON")
	return command
}
