package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"vaselka/internal/control/admin"
	"vaselka/internal/media"
)

func newCueCommands(options *adminOptions) []*cobra.Command {
	var startDate string
	start := newCueCall("cue NAME CUE_ID [ATTRIBUTE=VALUE...]", "Start a cue, such as a deal, at the frame that the host captures now", 2,
		func(client *admin.Client, ctx context.Context, name, cueID string, attributes admin.CueAttributes) (admin.Cue, error) {
			return client.CreateCue(ctx, name, admin.CreateCueRequest{ID: cueID, StartDate: startDate, Attributes: attributes})
		}).buildCommand(options)
	start.Flags().StringVar(&startDate, "start-date", "", "start at the frame captured at this `date`, such as 2027-01-07T18:16:00Z")
	start.Example = `  vaselka channel cue demo-1 deal-7 title="Linen shirt" price='$19' duration=2m`
	update := newCueCall("update-cue NAME CUE_ID ATTRIBUTE=VALUE...", "Set attributes of a running cue; an empty value removes one", 3,
		(*admin.Client).UpdateCue).buildCommand(options)
	list := adminCall[admin.CueList]{
		use: "cues NAME", summary: "List the running cues", arguments: cobra.ExactArgs(1),
		call: func(ctx context.Context, client *admin.Client, arguments []string) (admin.CueList, error) {
			return client.ListCues(ctx, arguments[0])
		},
		print: func(output io.Writer, list admin.CueList) { printCues(output, list.Cues...) },
	}.buildCommand(options)
	var reason string
	end := newAdminAction(options, "end-cue NAME CUE_ID", "End a cue at the next frame", cobra.ExactArgs(2),
		func(ctx context.Context, client *admin.Client, arguments []string) error {
			return client.EndCue(ctx, arguments[0], arguments[1], reason)
		})
	end.Flags().StringVar(&reason, "reason", media.CueSoldOut, "`reason` that viewers get: sold-out or withdrawn")
	return []*cobra.Command{start, list, update, end}
}

func newCueCall(
	use, summary string, minArgumentCount int,
	send func(*admin.Client, context.Context, string, string, admin.CueAttributes) (admin.Cue, error),
) adminCall[admin.Cue] {
	return adminCall[admin.Cue]{
		use: use, summary: summary, arguments: cobra.MinimumNArgs(minArgumentCount),
		call: func(ctx context.Context, client *admin.Client, arguments []string) (admin.Cue, error) {
			attributes, err := parseAttributes(arguments[2:])
			if err != nil {
				return admin.Cue{}, err
			}
			return send(client, ctx, arguments[0], arguments[1], attributes)
		},
		print: func(output io.Writer, cue admin.Cue) { printCues(output, cue) },
	}
}

func printCues(output io.Writer, cues ...admin.Cue) {
	fmt.Fprintln(output, "ID\tSTART\tEND\tATTRIBUTES")
	for _, cue := range cues {
		fmt.Fprintf(output, "%s\t%s\t%s %s\t", cue.ID, cue.StartDate.Format(time.RFC3339Nano), cue.EndDate.Format(time.RFC3339Nano), cue.EndReason)
		for _, name := range slices.Sorted(maps.Keys(cue.Attributes)) {
			fmt.Fprintf(output, "%s=%q ", name, cue.Attributes[name])
		}
		fmt.Fprintln(output)
	}
}

func parseAttributes(arguments []string) (map[string]string, error) {
	attributes := make(map[string]string)
	for _, argument := range arguments {
		name, value, isAssignment := strings.Cut(argument, "=")
		if !isAssignment {
			return nil, fmt.Errorf("argument %q is not of the form ATTRIBUTE=VALUE; quote a value that contains spaces", argument)
		}
		if _, isRepeated := attributes[name]; isRepeated {
			return nil, fmt.Errorf("cue attribute name %q is repeated", name)
		}
		attributes[name] = value
	}
	return attributes, nil
}
