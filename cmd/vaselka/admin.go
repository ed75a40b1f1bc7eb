package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"vaselka/internal/cluster/pki"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/config"
	"vaselka/internal/node/launcher"
)

// adminOptions are the flags of the commands that call the admin API.
type adminOptions struct {
	urls          []string
	token         string
	tokenPath     string
	authorityPath string
	dataDirectory string
	isJSON        bool
}

// newAdminGroup returns a command whose subcommands call the admin API.
func newAdminGroup(use, summary string) (*cobra.Command, *adminOptions) {
	options := new(adminOptions)
	command := &cobra.Command{
		Use:   use,
		Short: summary,
		Long: summary + `.

Without --admin-url, the cluster is the one that "vaselka up" runs in --data-dir. Flags can also be variables,
such as VASELKA_ADMIN_URL and VASELKA_ADMIN_TOKEN.`,
	}
	flags := command.PersistentFlags()
	flags.StringSliceVar(&options.urls, "admin-url", nil, "base `URL,...` of control nodes")
	flags.StringVar(&options.token, "admin-token", "", "bearer `token`; other users can see a command line, so prefer the variable or the file")
	flags.StringVar(&options.tokenPath, "admin-token-file", "", "`file` with the bearer token")
	flags.StringVar(&options.authorityPath, "admin-ca", "", "CA `file` for an https --admin-url (default: the system's)")
	flags.StringVar(&options.dataDirectory, "data-dir", defaultDataDirectory, "data `directory` of \"vaselka up\"")
	flags.BoolVar(&options.isJSON, "json", false, "print the API's JSON response")
	return command, options
}

// applyEnvironment lets --admin-token-file on the command line take precedence over VASELKA_ADMIN_TOKEN, and --data-dir
// over VASELKA_ADMIN_URL and the credentials of that cluster.
func (o *adminOptions) applyEnvironment(command *cobra.Command, ignoredNames ...string) error {
	if o.tokenPath != "" {
		command.Flag("admin-token").Changed = true
	}
	if command.Flag("data-dir").Changed && len(o.urls) == 0 && os.Getenv("VASELKA_ADMIN_URL") != "" {
		for _, name := range []string{"admin-url", "admin-token", "admin-token-file", "admin-ca"} {
			command.Flag(name).Changed = true
		}
	}
	return applyEnvironment(command, ignoredNames...)
}

func (o *adminOptions) newClient() (client *admin.Client, err error) {
	if len(o.urls) == 0 {
		cluster, err := launcher.ReadDescription(filepath.Join(o.dataDirectory, launcher.DescriptionName))
		if errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("no cluster is selected: set --admin-url, or --data-dir of \"vaselka up\" (%w)", err)
		}
		if err != nil {
			return nil, err
		}
		client = cluster.Admin
	} else if client = admin.NewClient("", config.TrimList(o.urls)...); o.token == "" && o.tokenPath == "" {
		return nil, errors.New("--admin-url needs --admin-token-file or VASELKA_ADMIN_TOKEN")
	}
	client.Token = cmp.Or(o.token, client.Token)
	if o.token == "" && o.tokenPath != "" {
		if client.Token, err = config.ReadSecret(o.tokenPath); err != nil {
			return nil, fmt.Errorf("--admin-token-file: %w", err)
		}
	}
	if o.authorityPath != "" {
		roots, err := pki.LoadRoots(o.authorityPath)
		if err != nil {
			return nil, fmt.Errorf("--admin-ca: %w", err)
		}
		client.HTTPClient.Transport.(*http.Transport).TLSClientConfig = &tls.Config{RootCAs: roots}
	}
	return client, nil
}

// adminCall describes a subcommand that makes one API call with result R.
type adminCall[R any] struct {
	use, summary string
	arguments    cobra.PositionalArgs
	call         func(ctx context.Context, client *admin.Client, arguments []string) (R, error)
	// print writes tab-separated columns. If it is nil, the result is always printed as JSON.
	print func(output io.Writer, result R)
}

func (c adminCall[R]) buildCommand(options *adminOptions) *cobra.Command {
	return &cobra.Command{
		Use:   c.use,
		Short: c.summary,
		Args:  c.arguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := options.applyEnvironment(command, listNodeFlagNames(command)...); err != nil {
				return err
			}
			client, err := options.newClient()
			if err != nil {
				return err
			}
			client.PreferAvailableNode(command.Context())
			result, err := c.call(command.Context(), client, arguments)
			if err != nil && !errors.Is(err, admin.ErrPending) {
				return err
			}
			if options.isJSON || c.print == nil {
				encoder := json.NewEncoder(command.OutOrStdout())
				encoder.SetIndent("", "  ")
				return cmp.Or(encoder.Encode(result), err)
			}
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			c.print(table, result)
			return cmp.Or(table.Flush(), err)
		},
	}
}

// newAdminAction returns a subcommand whose call has no result.
func newAdminAction(options *adminOptions, use, summary string, arguments cobra.PositionalArgs, call func(context.Context, *admin.Client, []string) error) *cobra.Command {
	return adminCall[struct{}]{
		use: use, summary: summary, arguments: arguments,
		call: func(ctx context.Context, client *admin.Client, arguments []string) (struct{}, error) {
			return struct{}{}, call(ctx, client, arguments)
		},
		print: func(io.Writer, struct{}) {},
	}.buildCommand(options)
}
