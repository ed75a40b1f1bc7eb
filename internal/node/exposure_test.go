package node

import (
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
)

// parseNode returns a node with resolved settings, which has opened no socket.
func parseNode(t *testing.T, role topology.Role, arguments string) *Node {
	flags := pflag.NewFlagSet(string(role), pflag.ContinueOnError)
	node := New(role, flags, TCPNetwork{})
	require.NoError(t, flags.Parse(strings.Fields("--certificate-dir=unused "+arguments)))
	require.NoError(t, node.config.resolve(flags, role))
	return node
}

func TestMetricsOutsideLoopbackNeedAFlag(t *testing.T) {
	for arguments, isServed := range map[string]bool{
		"": true, "--host=::1": true, "--host=localhost --url=http://127.0.0.2:80": true,
		"--host=10.0.0.1": false, "--http-listen=:80": false, "--https-listen=0.0.0.0:443": false, "--host=edge.example.com": false,
		"--tls-url=https://edge.example.com": false, "--host=10.0.0.1 --allow-public-metrics": true,
	} {
		assert.Equal(t, isServed, parseNode(t, topology.RoleEdge, arguments).config.mayServeMetrics(), arguments)
	}
}

func TestCleartextIngestOutsideLoopbackNeedsAFlag(t *testing.T) {
	for arguments, requiresTLS := range map[string]bool{
		"": false, "--require-ingest-tls": true, "--host=10.0.0.1": true, "--ingest-listen=:1935": true,
		"--ingest-listen=:1935 --allow-cleartext-ingest":                      false,
		"--ingest-listen=:1935 --allow-cleartext-ingest --require-ingest-tls": true,
	} {
		assert.Equal(t, requiresTLS, parseNode(t, topology.RoleIngest, arguments).role.(*ingestRole).port.requiresTLS(), arguments)
		assert.Equal(t, requiresTLS, parseNode(t, topology.RoleOrigin, arguments).role.(*originRole).port.requiresTLS(), arguments)
	}
}

func TestSRTOutsideLoopbackNeedsAFlag(t *testing.T) {
	node := parseNode(t, topology.RoleIngest, "--srt-listen=192.0.2.1:1935")
	assert.ErrorContains(t, node.role.(*ingestRole).setUpSRT(node, nil), "needs --allow-cleartext-ingest")
	node = parseNode(t, topology.RoleIngest, "--host=192.0.2.1")
	require.NoError(t, node.role.(*ingestRole).setUpSRT(node, nil))
	assert.Empty(t, node.tasks, "SRT is off")
}

func TestUnconfinedFFmpegOutsideLoopbackNeedsAFlag(t *testing.T) {
	for arguments, isRefused := range map[string]bool{
		"": false, "--ingest-listen=:1935": true, "--peer-listen=10.0.0.1:8451": true, "--ingest-address=proxy.example.com:443": true,
		"--host=10.0.0.1 --confine-ffmpeg=false": false, "--host=10.0.0.1 --transcode-cores=0": false,
	} {
		node := parseNode(t, topology.RoleIngest, arguments)
		role := node.role.(*ingestRole)
		require.NoError(t, role.checkConfinement(node.config.peerListen, true))
		assert.Equal(t, isRefused, role.checkConfinement(node.config.peerListen, false) != nil, arguments)
	}
}

func TestSettingsThatDeclareATLSProxy(t *testing.T) {
	for arguments, expected := range map[string]bool{
		"": false, "--tls-url=https://live.example.com": true, "--url=https://live.example.com": true,
		"--tls-url=https://live.example.com --https-listen=:443":           false,
		"--tls-url=https://live.example.com --url=http://live.example.com": false,
	} {
		assert.Equal(t, expected, parseNode(t, topology.RoleRouter, arguments).config.isBehindTLSProxy(), arguments)
	}
}

func TestEdgeBehindAProxyAdvertisesNoLoopbackURL(t *testing.T) {
	assert.Empty(t, omitLoopbackURL("http://127.0.0.1:8440", "https://edge.example.com"))
	assert.Equal(t, "http://127.0.0.1:8440", omitLoopbackURL("http://127.0.0.1:8440", "https://127.0.0.1:8443"))
	assert.Equal(t, "http://127.0.0.1:8440", omitLoopbackURL("http://127.0.0.1:8440", ""))
	assert.Equal(t, "http://10.0.0.1:8440", omitLoopbackURL("http://10.0.0.1:8440", "https://edge.example.com"))
}
