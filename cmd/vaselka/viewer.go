package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/spf13/cobra"

	"vaselka/internal/control/admin"
)

func newViewerCommands(options *adminOptions) []*cobra.Command {
	return []*cobra.Command{
		newTokenCommand(options),
		newAdminAction(options, "revoke-viewer NAME VIEWER_ID", "Refuse every token of a viewer for 30 days, live and in replays", cobra.ExactArgs(2),
			func(ctx context.Context, client *admin.Client, arguments []string) error {
				return client.RevokeViewer(ctx, arguments[0], arguments[1])
			}),
		newAdminAction(options, "readmit-viewer NAME VIEWER_ID", "Accept the tokens of a revoked viewer again", cobra.ExactArgs(2),
			func(ctx context.Context, client *admin.Client, arguments []string) error {
				return client.ReadmitViewer(ctx, arguments[0], arguments[1])
			}),
		adminCall[admin.RevokedViewerList]{
			use: "revoked-viewers NAME", summary: "List a channel's revoked viewers", arguments: cobra.ExactArgs(1),
			call: func(ctx context.Context, client *admin.Client, arguments []string) (admin.RevokedViewerList, error) {
				return client.ListRevokedViewers(ctx, arguments[0])
			},
			print: func(output io.Writer, list admin.RevokedViewerList) {
				fmt.Fprintln(output, "VIEWER\tUNTIL")
				for _, viewer := range list.Viewers {
					fmt.Fprintf(output, "%s\t%s\n", viewer.ViewerID, viewer.ExpiresAt.Format(time.RFC3339))
				}
			},
		}.buildCommand(options),
	}
}

func newTokenCommand(options *adminOptions) *cobra.Command {
	var lifetime time.Duration
	var request admin.TokenRequest
	command := adminCall[admin.Token]{
		use: "token NAME", summary: "Print a playback token", arguments: cobra.ExactArgs(1),
		call: func(ctx context.Context, client *admin.Client, arguments []string) (admin.Token, error) {
			if lifetime <= 0 {
				return admin.Token{}, fmt.Errorf("--lifetime is %v, expected above 0", lifetime)
			}
			request.LifetimeSeconds = int(math.Ceil(lifetime.Seconds()))
			return client.CreateToken(ctx, arguments[0], request)
		},
		print: func(output io.Writer, token admin.Token) { fmt.Fprintln(output, token.Token) },
	}.buildCommand(options)
	command.Flags().DurationVar(&lifetime, "lifetime", time.Hour, "time until the token expires")
	command.Flags().StringVar(&request.ViewerID, "viewer-id", "", "`ID` by which revoke-viewer can name the token's holder")
	command.Flags().StringVar(&request.Scope, "scope", "", "`moderator` also plays the recordings of a suspended channel")
	return command
}
