package main

import (
	"cmp"
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/config"
	"vaselka/internal/transport/pemfile"
)

func newCertificateCommand() *cobra.Command {
	var hosts, machines, nodes []string
	command := &cobra.Command{
		Use:   "certificate DIRECTORY",
		Short: "Create or renew the certificates of a cluster",
		Long: `Create or renew the certificates of a cluster.

DIRECTORY receives a certificate authority (ca.crt, ca.key), unless it has one. Each node of --machine and --node gets
a certificate that is bound to its name (node-NAME.crt, node-NAME.key), and is valid for two years. Copy ca.crt, and
only its own two files, to each node's --certificate-dir. A running node reads them within 10 s, or at SIGHUP.

Without those flags, all certificates in DIRECTORY are renewed. If it has none, each role gets one (edge.crt, edge.key
and so on) that its nodes share, and with which they may take any name.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var identities []pki.Identity
			for _, machine := range config.TrimList(machines) {
				for _, role := range topology.ListRoles() {
					identities = append(identities, pki.Identity{Role: role, Name: machine + "-" + string(role)})
				}
			}
			for _, node := range config.TrimList(nodes) {
				role, name, _ := strings.Cut(node, ":")
				if name == "" {
					return fmt.Errorf("--node has %q, expected ROLE:NAME", node)
				}
				identities = append(identities, pki.Identity{Role: topology.Role(role), Name: name})
			}
			if err := pki.WriteDirectory(arguments[0], config.TrimList(hosts), identities...); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote certificates to %s. Keep ca.key off the nodes, and give each node only its own key.\n", arguments[0])
			return nil
		},
	}
	command.Flags().StringSliceVar(&machines, "machine", nil, "`names` of machines; each gets a certificate for every role, under the default node name MACHINE-ROLE")
	command.Flags().StringSliceVar(&nodes, "node", nil, "`ROLE:NAME,...` of nodes that get a certificate")
	command.Flags().StringSliceVar(&hosts, "host", nil, "also issue an HTTPS certificate (server.crt, server.key) for these DNS `names` or IP addresses")
	return command
}

func newRevocationCommands(options *adminOptions) []*cobra.Command {
	var isForced bool
	revoke := newAdminAction(options, "revoke CERTIFICATE_FILE...", "Revoke node certificates, and the earlier ones of the same nodes, and close their connections", cobra.MinimumNArgs(1),
		func(ctx context.Context, client *admin.Client, paths []string) error {
			var errs []error
			for _, path := range paths {
				if err := revokeCertificateFile(ctx, client, path, isForced); err != nil {
					errs = append(errs, fmt.Errorf("%s: %w", path, err))
				}
			}
			return errors.Join(errs...)
		})
	revoke.Flags().BoolVar(&isForced, "force", false, "revoke a shared certificate although running nodes have no other")
	return []*cobra.Command{revoke, adminCall[admin.RevokedCertificateList]{
		use: "revoked", summary: "List the revoked certificates", arguments: cobra.NoArgs,
		call: func(ctx context.Context, client *admin.Client, _ []string) (admin.RevokedCertificateList, error) {
			return client.ListRevokedCertificates(ctx)
		},
		print: func(output io.Writer, list admin.RevokedCertificateList) {
			fmt.Fprintln(output, "ROLE\tNAME\tNOT BEFORE")
			for _, revocation := range list.Revocations {
				fmt.Fprintf(output, "%s\t%s\t%s\n", revocation.Role, cmp.Or(revocation.Name, "(shared)"), revocation.NotBefore.Format(time.RFC3339))
			}
		},
	}.buildCommand(options)}
}

// revokeCertificateFile sends only the file's certificates, because it may have a private key too.
func revokeCertificateFile(ctx context.Context, client *admin.Client, path string, isForced bool) error {
	data, err := pemfile.Read(path)
	if err != nil {
		return err
	}
	chain, err := pki.ParseChain(data)
	if err != nil {
		return err
	}
	revocation := admin.CertificateRevocation{IsForced: isForced}
	for _, certificate := range chain {
		revocation.Certificate += string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw}))
	}
	return client.RevokeCertificate(ctx, revocation)
}
