package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"vaselka/internal/control/admin"
)

func newAdminTokenCommand() *cobra.Command {
	command, options := newAdminGroup("admin-token", "Manage admin tokens that allow only some operations")
	create := adminCall[admin.ScopedToken]{
		use: "create NAME SCOPE...", summary: fmt.Sprint("Print a new token with scopes out of ", admin.ListScopes()), arguments: cobra.MinimumNArgs(2),
		call: func(ctx context.Context, client *admin.Client, arguments []string) (admin.ScopedToken, error) {
			request := admin.ScopedTokenRequest{Name: arguments[0]}
			for _, scope := range arguments[1:] {
				request.Scopes = append(request.Scopes, admin.Scope(scope))
			}
			return client.CreateScopedToken(ctx, request)
		},
		print: func(output io.Writer, token admin.ScopedToken) { fmt.Fprintln(output, token.Token) },
	}.buildCommand(options)
	create.Example = "  vaselka admin-token create deal-service cues"
	command.AddCommand(
		create,
		adminCall[admin.ScopedTokenList]{
			use: "list", summary: "List the tokens with their scopes", arguments: cobra.NoArgs,
			call: func(ctx context.Context, client *admin.Client, _ []string) (admin.ScopedTokenList, error) {
				return client.ListScopedTokens(ctx)
			},
			print: func(output io.Writer, list admin.ScopedTokenList) {
				fmt.Fprintln(output, "NAME\tSCOPES\tCREATED")
				for _, token := range list.Tokens {
					fmt.Fprintf(output, "%s\t%s\t%s\n", token.Name, token.Scopes, token.CreatedAt.Format(time.RFC3339))
				}
			},
		}.buildCommand(options),
		newAdminAction(options, "revoke NAME", "Revoke a token", cobra.ExactArgs(1),
			func(ctx context.Context, client *admin.Client, arguments []string) error {
				return client.RevokeScopedToken(ctx, arguments[0])
			}),
	)
	return command
}
