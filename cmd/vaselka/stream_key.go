package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/delivery/router"
)

func newCreateCommand(options *adminOptions) *cobra.Command {
	var archivedID uint64
	var labelTexts *[]string
	command := buildIssuingCommand(options, "create NAME", "Create a channel and print its stream key",
		func(ctx context.Context, client *admin.Client, name string) (admin.IssuedKey, error) {
			labels, err := parseLabels(*labelTexts)
			if err != nil {
				return admin.IssuedKey{}, err
			}
			return client.CreateChannel(ctx, admin.CreateChannelRequest{Name: name, ArchivedID: archivedID, Labels: labels})
		})
	labelTexts = addLabelsFlag(command.Flags())
	command.Flags().Uint64Var(&archivedID, "archived-id", 0, "take over the history of the deleted channel with this `ID`, from \"channel archived\"")
	return command
}

func newKeyCommand(options *adminOptions, use, summary string, revokesOthers bool) *cobra.Command {
	return buildIssuingCommand(options, use, summary, func(ctx context.Context, client *admin.Client, name string) (admin.IssuedKey, error) {
		return client.CreateKey(ctx, name, admin.CreateKeyRequest{RevokesOthers: revokesOthers})
	})
}

type linkedKey struct {
	admin.IssuedKey
	HostLink string `json:"host_link,omitempty"`
}

// buildIssuingCommand returns a command that prints nothing but a key or its link, so that a script can capture it.
func buildIssuingCommand(options *adminOptions, use, summary string, issueKey func(context.Context, *admin.Client, string) (admin.IssuedKey, error)) *cobra.Command {
	var printsLink bool
	command := adminCall[linkedKey]{
		use: use, summary: summary, arguments: cobra.ExactArgs(1),
		call: func(ctx context.Context, client *admin.Client, arguments []string) (key linkedKey, err error) {
			var routerURL string
			if printsLink {
				// A key cannot be shown again, so nothing may fail after it is issued.
				if routerURL, err = findSecureRouterURL(ctx, client); err != nil {
					return key, err
				}
			}
			if key.IssuedKey, err = issueKey(ctx, client, arguments[0]); printsLink {
				key.HostLink = routerURL + router.HostPathPrefix + key.ChannelName + "#key=" + key.StreamKey
			}
			return key, err
		},
		print: func(output io.Writer, key linkedKey) { fmt.Fprintln(output, cmp.Or(key.HostLink, key.StreamKey)) },
	}.buildCommand(options)
	command.Flags().BoolVar(&printsLink, "host-link", false, "print the link with which a host goes live from a browser, which holds the key")
	return command
}

// findSecureRouterURL returns a URL at which browsers allow the camera.
func findSecureRouterURL(ctx context.Context, client *admin.Client) (string, error) {
	list, err := client.ListNodes(ctx)
	if err != nil {
		return "", err
	}
	for _, node := range list.Nodes {
		switch {
		case node.Role != topology.RoleRouter:
		case strings.HasPrefix(node.URL, "http://127.0.0.1:") && (node.TLSURL == "" || strings.HasPrefix(node.TLSURL, "https://127.0.0.1:")):
			return node.URL, nil // Its TLS listener has a certificate that no browser trusts.
		case node.TLSURL != "":
			return node.TLSURL, nil
		}
	}
	return "", errors.New("--host-link: no router has a --tls-url, and browsers allow the camera only over HTTPS")
}
