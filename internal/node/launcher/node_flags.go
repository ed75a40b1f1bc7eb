package launcher

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"vaselka/internal/cluster/topology"
)

// NodeFlags holds further command-line arguments for every node of a role. It implements pflag.Value.
type NodeFlags map[topology.Role][]string

// Set adds one argument in the form ROLE:--flag=value.
func (f *NodeFlags) Set(text string) error {
	role, argument, _ := strings.Cut(text, ":")
	if !slices.Contains(topology.ListRoles(), topology.Role(role)) || !strings.HasPrefix(argument, "--") {
		return fmt.Errorf("expected ROLE:--flag=value, such as edge:--workers=2, with a ROLE among %v", topology.ListRoles())
	}
	// Node.Command must work from any working directory.
	if name, path, _ := strings.Cut(argument, "="); strings.HasSuffix(name, "-file") && path != "" {
		absolutePath, err := filepath.Abs(path)
		if err != nil {
			return err
		}
		argument = name + "=" + absolutePath
	}
	if *f == nil {
		*f = NodeFlags{}
	}
	(*f)[topology.Role(role)] = append((*f)[topology.Role(role)], argument)
	return nil
}

// String implements pflag.Value. The flag has no default to show.
func (*NodeFlags) String() string { return "" }

// Type implements pflag.Value.
func (*NodeFlags) Type() string { return "ROLE:FLAG" }

// IsManagedFlag reports whether a node's flag belongs to the layout that the launcher decides: the node's identity,
// addresses and directories, etcd, and the cluster's credentials.
func IsManagedFlag(name string) bool {
	return strings.HasSuffix(name, "-listen") || strings.HasSuffix(name, "-address") || slices.Contains([]string{
		"config", "name", "region", "zone", "machine", "host", "url", "tls-url", "tls-certificate", "tls-key", "data-dir", "certificate-dir",
		"etcd", "etcd-members", "etcd-ca", "etcd-certificate", "etcd-key", "external-etcd", "admin-token-file",
	}, name)
}
