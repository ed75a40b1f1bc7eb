//go:build e2e

package harness

import (
	"net/url"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"

	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

// startExternalEtcd runs etcd with its default settings, unless quotaBytes is not 0. Unlike an embedded member's, its certificate names its
// address, and is from another authority than the nodes'.
func startExternalEtcd(t *testing.T, certificateDirectory string, quotaBytes int64) *embed.Etcd {
	certificate := pki.GetServerFiles(certificateDirectory)
	config := embed.NewConfig()
	config.QuotaBackendBytes = quotaBytes
	config.Dir, config.LogLevel, config.EnableGRPCGateway = t.TempDir(), "fatal", false
	config.ListenClientUrls = []url.URL{{Scheme: "https", Host: "127.0.0.1:0"}}
	config.ListenPeerUrls = []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	config.ClientTLSInfo = transport.TLSInfo{
		CertFile: certificate.Certificate, KeyFile: certificate.Key, TrustedCAFile: certificate.Authority, ClientCertAuth: true,
	}
	server, err := embed.StartEtcd(config)
	require.NoError(t, err)
	t.Cleanup(server.Close)
	<-server.Server.ReadyNotify()
	return server
}

// enableAuthorization makes each role a user of etcd, with the prefixes that docs/deployment.md lists.
func enableAuthorization(t *testing.T, etcd *embed.Etcd) {
	requireSuccess := func(_ any, err error) { require.NoError(t, err) }
	ctx, server := t.Context(), etcd.Server
	addUser := func(name string) {
		requireSuccess(server.RoleAdd(ctx, &etcdserverpb.AuthRoleAddRequest{Name: name}))
		requireSuccess(server.UserAdd(ctx, &etcdserverpb.AuthUserAddRequest{Name: name, Options: &authpb.UserAddOptions{NoPassword: true}}))
		requireSuccess(server.UserGrantRole(ctx, &etcdserverpb.AuthUserGrantRoleRequest{User: name, Role: name}))
	}
	addUser("root")
	for _, role := range topology.ListRoles() {
		name := pki.FormatCommonName(role)
		addUser(name)
		grantPrefixes := func(kind authpb.Permission_Type, cell string) {
			for _, match := range regexp.MustCompile("`(.*?)`").FindAllStringSubmatch(cell, -1) {
				prefix := "/vaselka/v1/" + match[1]
				permission := &authpb.Permission{PermType: kind, Key: []byte(prefix), RangeEnd: []byte(prefix + "\xff")}
				if trimmed, isTable := strings.CutSuffix(prefix, "/"); isTable {
					permission.RangeEnd = []byte(trimmed + "0")
				}
				requireSuccess(server.RoleGrantPermission(ctx, &etcdserverpb.AuthRoleGrantPermissionRequest{Name: name, Perm: permission}))
			}
		}
		if role == topology.RoleControl {
			grantPrefixes(authpb.Permission_READWRITE, "``")
			continue
		}
		row := regexp.MustCompile(`\| ` + string(role) + ` \|(.*)\|(.*)\|.*\|`).FindStringSubmatch(ReadTextFile(t, "../../docs/deployment.md"))
		grantPrefixes(authpb.Permission_READ, row[1])
		grantPrefixes(authpb.Permission_READWRITE, row[2]+"`roster/"+string(role)+"/` `history/id`")
	}
	requireSuccess(server.AuthEnable(ctx, &etcdserverpb.AuthEnableRequest{}))
}

// StartClusterOnExternalEtcd uses the settings of docs/deployment.md.
func StartClusterOnExternalEtcd(t *testing.T, quotaBytes int64, controlArguments ...string) (*launcher.Cluster, *embed.Etcd) {
	certificateDirectory := t.TempDir()
	require.NoError(t, pki.WriteDirectory(certificateDirectory, []string{"127.0.0.1"}))
	etcd := startExternalEtcd(t, certificateDirectory, quotaBytes)
	enableAuthorization(t, etcd)
	cluster := StartCluster(t, launcher.Config{ConfigureNode: func(node *launcher.NodeConfig) {
		clientFiles := pki.GetRoleFiles(certificateDirectory, node.Role)
		node.ExtraArguments = []string{"--etcd-ca", clientFiles.Authority, "--etcd-certificate", clientFiles.Certificate, "--etcd-key", clientFiles.Key}
		if node.Role == topology.RoleControl {
			node.ExtraArguments = slices.Concat(node.ExtraArguments, []string{"--external-etcd"}, controlArguments)
		}
		node.ConfigureCommand = func(command *exec.Cmd) {
			index := slices.IndexFunc(command.Args, func(argument string) bool { return strings.HasPrefix(argument, "--etcd=") })
			command.Args[index] = "--etcd=" + etcd.Clients[0].Addr().String()
		}
	}})
	return cluster, etcd
}
