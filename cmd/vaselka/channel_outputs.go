package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"vaselka/internal/control/admin"
)

func newOutputCommands(options *adminOptions) []*cobra.Command {
	var request admin.OutputRequest
	var patchedURL, patchedRung string
	printOutput := func(writer io.Writer, output admin.Output) { fmt.Fprintln(writer, output.ID) }
	add := adminCall[admin.Output]{
		use: "add-output NAME URL", summary: `Restream a channel to an rtmp, rtmps or srt URL ("-" reads it from standard input), and print the output's ID`, arguments: cobra.ExactArgs(2),
		call: func(ctx context.Context, client *admin.Client, arguments []string) (_ admin.Output, err error) {
			if request.URL, err = readOutputURL(arguments[1]); err != nil {
				return admin.Output{}, err
			}
			return client.CreateOutput(ctx, arguments[0], request)
		},
		print: printOutput,
	}.buildCommand(options)
	add.Flags().StringVar(&request.ID, "id", "", "`name` of the output (default: random)")
	add.Flags().StringVar(&request.Rung, "rung", "", "`name` of the rung to send (default: the highest)")

	var update *cobra.Command
	update = adminCall[admin.Output]{
		use: "set-output NAME ID", summary: "Change the URL or the rung of an output", arguments: cobra.ExactArgs(2),
		call: func(ctx context.Context, client *admin.Client, arguments []string) (admin.Output, error) {
			var patch admin.OutputPatch
			if update.Flags().Changed("output-url") {
				url, err := readOutputURL(patchedURL)
				if patch.URL = &url; err != nil {
					return admin.Output{}, err
				}
			}
			if update.Flags().Changed("rung") {
				patch.Rung = &patchedRung
			}
			return client.UpdateOutput(ctx, arguments[0], arguments[1], patch)
		},
		print: printOutput,
	}.buildCommand(options)
	update.Flags().StringVar(&patchedURL, "output-url", "", "new `URL` of the target, or \"-\" for standard input")
	update.Flags().StringVar(&patchedRung, "rung", "", "`name` of the rung to send, or \"\" for the highest")

	return []*cobra.Command{
		adminCall[admin.OutputList]{
			use: "outputs NAME", summary: "List the targets that a channel is restreamed to, with their health", arguments: cobra.ExactArgs(1),
			call: func(ctx context.Context, client *admin.Client, arguments []string) (admin.OutputList, error) {
				return client.ListOutputs(ctx, arguments[0])
			},
			print: printOutputs,
		}.buildCommand(options),
		add, update,
		newAdminAction(options, "delete-output NAME ID", "Stop and remove an output", cobra.ExactArgs(2), func(ctx context.Context, client *admin.Client, arguments []string) error {
			return client.DeleteOutput(ctx, arguments[0], arguments[1])
		}),
	}
}

// readOutputURL lets a key stay out of the shell's history and the list of processes.
func readOutputURL(argument string) (string, error) {
	if argument != "-" {
		return argument, nil
	}
	text, err := io.ReadAll(transform.NewReader(io.LimitReader(os.Stdin, 8<<10), unicode.BOMOverride(transform.Nop)))
	return string(text), err
}

func printOutputs(writer io.Writer, list admin.OutputList) {
	fmt.Fprintln(writer, "ID\tTARGET\tRUNG\tSTATE\tLAG\tRELAY\tERROR")
	for _, output := range list.Outputs {
		fmt.Fprintf(writer, "%s\t%s\t%s\t%s\t%.1fs\t%s\t%s\n", output.ID, output.URL, cmp.Or(output.Rung, "highest"), output.State, output.LagSeconds, output.Relay, output.Error)
	}
}
