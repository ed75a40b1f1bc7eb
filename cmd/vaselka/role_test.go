package main

import (
	"os"
	"regexp"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
)

func TestEveryRoleRefusesUnknownSettings(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, role := range topology.ListRoles() {
		t.Run(string(role), func(t *testing.T) {
			commandLine := string(role) + " --config node.yaml"
			// "channels" is a flag of another command.
			for _, key := range []string{"zoen", "channels", "config", "help"} {
				require.NoError(t, os.WriteFile("node.yaml", []byte("zone: a\n"+key+": true\n"), 0o600))
				assert.ErrorContains(t, runCommandLine(t, commandLine), `node.yaml:2: key "`+key+`": unknown key`)
			}
			t.Setenv("VASELKA_ZOEN", "a")
			assert.ErrorContains(t, runCommandLine(t, commandLine), "unknown environment variable VASELKA_ZOEN")
		})
	}
}

func TestEverySettingIsDocumented(t *testing.T) {
	var pages []byte
	for _, name := range []string{"reference/configuration.md", "reference/edge.md"} {
		page, err := os.ReadFile("../../docs/" + name)
		require.NoError(t, err)
		pages = append(pages, page...)
	}
	for _, role := range topology.ListRoles() {
		newRoleCommand(role, "").Flags().VisitAll(func(flag *pflag.Flag) {
			assert.True(t, regexp.MustCompile("`(--)?"+flag.Name+"[` ]").Match(pages), "%s --%s is in neither page", role, flag.Name)
		})
	}
}
