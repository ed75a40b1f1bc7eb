package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"vaselka/internal/control/admin"
)

func newCaptionCommand(options *adminOptions) *cobra.Command {
	var request admin.CreateCaptionRequest
	var duration time.Duration
	command := adminCall[admin.Caption]{
		use: "caption NAME TEXT", summary: "Show a caption from the first frame that no viewer has yet", arguments: cobra.ExactArgs(2),
		call: func(ctx context.Context, client *admin.Client, arguments []string) (admin.Caption, error) {
			request.Text, request.DurationSeconds = arguments[1], new(duration.Seconds())
			return client.CreateCaption(ctx, arguments[0], request)
		},
		print: func(output io.Writer, caption admin.Caption) {
			fmt.Fprintf(output, "START\tEND\tLANGUAGE\tTEXT\n%s\t%s\t%s\t%q\n",
				caption.StartDate.Format(time.RFC3339Nano), caption.EndDate.Format(time.RFC3339Nano), caption.Language, caption.Text)
		},
	}.buildCommand(options)
	command.Flags().DurationVar(&duration, "duration", admin.DefaultCaptionDuration, "time for which viewers see the caption")
	command.Flags().StringVar(&request.StartDate, "start-date", "", "start at the frame captured at this `date`, such as 2027-01-07T18:16:00Z")
	command.Flags().StringVar(&request.Language, "language", "", "BCP 47 `tag` of the broadcast's captions, such as en or pt-BR")
	command.Flags().StringVar(&request.RequestID, "request-id", "", "any `text`, with which a repetition of the command adds no second caption")
	command.Example = `  vaselka channel caption demo-1 "This shirt is pure linen." --duration 4s --language en`
	return command
}
