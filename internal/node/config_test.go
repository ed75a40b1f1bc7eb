package node

import (
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
)

func TestAddressesAsOperatorsTypeThem(t *testing.T) {
	flags := pflag.NewFlagSet("control", pflag.ContinueOnError)
	node := New(topology.RoleControl, flags, TCPNetwork{})
	require.NoError(t, flags.Parse([]string{
		"--certificate-dir=certificates", "--host=fd00::1", "--url=http://HOST:8410/", "--etcd=a:1, HOST:2 ,c:3,", "--etcd-members=a = a:1, b=b:1",
	}))
	require.NoError(t, node.config.resolve(flags, topology.RoleControl))
	assert.Equal(t, []string{"a:1", "[fd00::1]:2", "c:3"}, node.config.etcdAddresses)
	assert.Equal(t, "http://[fd00::1]:8410", node.config.url)
	members, err := node.role.(*controlRole).parseMembers("b")
	require.NoError(t, err)
	assert.Equal(t, map[string]string{"a": "a:1", "b": "b:1"}, members)
	for _, address := range []string{"a b:1", "a:84210", "a:0", "0.0.0.0:1"} {
		assert.Error(t, validateAddress("peer-address", address), address)
	}
}
