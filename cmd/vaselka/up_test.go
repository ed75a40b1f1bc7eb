package main

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

func TestUpPassesVariablesToTheRolesThatHaveTheirFlags(t *testing.T) {
	directory := t.TempDir()
	t.Chdir(directory)
	t.Setenv("VASELKA_PLAYBACK_KEY_FILE", "keys")
	t.Setenv("VASELKA_STEERING_TTL", "5s")
	t.Setenv("VASELKA_HTTP_LISTEN", ":80")
	t.Setenv("VASELKA_ADMIN_TOKEN", "for the client commands")
	var nodeFlags launcher.NodeFlags
	require.NoError(t, nodeFlags.Set("router:--steering-ttl=9s"))
	command, warnings := newUpCommand(), new(strings.Builder)
	command.SetErr(warnings)

	require.NoError(t, prependNodeVariables(command, &nodeFlags))
	keyFlag := "--playback-key-file=" + filepath.Join(directory, "keys")
	assert.Equal(t, launcher.NodeFlags{
		topology.RoleControl: {keyFlag}, topology.RoleEdge: {keyFlag}, topology.RoleRouter: {keyFlag, "--steering-ttl=5s", "--steering-ttl=9s"},
	}, nodeFlags)
	assert.Equal(t, "vaselka: VASELKA_HTTP_LISTEN is ignored, because up decides --http-listen for its nodes\n", warnings.String())
}

func TestUpRefusesSettingsThatReachNoNode(t *testing.T) {
	for _, value := range []string{"egde:--workers=2", "edge:workers=2", "--workers=2"} {
		assert.ErrorContains(t, runCommandLine(t, "up --node-flag="+value), "expected ROLE:--flag=value")
	}
	t.Setenv("VASELKA_PLAYBACK_KEYS_FILE", "keys")
	assert.ErrorContains(t, runCommandLine(t, "up --channels=-1"), "unknown environment variable VASELKA_PLAYBACK_KEYS_FILE")
}
