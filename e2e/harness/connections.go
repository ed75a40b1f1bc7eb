//go:build e2e

package harness

import (
	"bytes"
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

// DescriptorLimit lets a test exhaust a node's file descriptors with few connections.
const DescriptorLimit = 1024

// PlaybackClusterConfig has one edge, so that offender and bystanders share it.
var PlaybackClusterConfig = launcher.Config{
	NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 3, topology.RoleEdge: 1},
	ConfigureNode: func(node *launcher.NodeConfig) {
		if node.Role == topology.RoleEdge || node.Role == topology.RoleRouter {
			node.CommandPrefix = []string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, DescriptorLimit), "sh"}
			node.Environment = []string{"GOMEMLIMIT=128MiB"} // That leaves room for 16 channels.
			node.ExtraArguments = []string{"--workers=1", "--log-level=debug"}
		}
	},
}

// OpenConnection returns a connection to the node's cleartext listener, which stays open until the test ends.
func OpenConnection(t *testing.T, node *launcher.Node) net.Conn {
	conn, err := net.Dial("tcp", node.Address("http"))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

// RequestWithoutWindow sends HTTP/2 requests whose flow control window admits one byte of each response.
func RequestWithoutWindow(t *testing.T, conn net.Conn, path string, requestCount uint32) {
	output := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(output, nil)
	require.NoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1}))
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for name, value := range map[string]string{":method": "GET", ":scheme": "http", ":authority": "x", ":path": path} {
		require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: name, Value: value, Sensitive: true}))
	}
	for index := range requestCount {
		require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{
			StreamID: 2*index + 1, BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true,
		}))
	}
	_, err := output.WriteTo(conn)
	require.NoError(t, err)
}
