package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func runCommandLine(t *testing.T, line string) error {
	root := newRootCommand()
	root.SetArgs(strings.Fields(line))
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	return root.ExecuteContext(t.Context())
}

func TestMistakesAreExplained(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("mix.yaml", []byte("duration: 5s\ntraces: {mix: {ghent-4g: 1}}\naudiences: [{viewers: 1}]"), 0o600))
	for line, expected := range map[string]string{
		"trace genrate":     `unknown command "genrate"`,
		"channel lst":       `unknown command "lst"`,
		"channel cue shop":  "Usage: vaselka channel cue NAME CUE_ID",
		"bench":             "Usage: vaselka bench SCENARIO.yaml",
		"simulate mix.yaml": "set --traces",
		"channel list --admin-token x --admin-url 127.0.0.1:8403":     `admin URL "127.0.0.1:8403" must start with http:// or https://`,
		"channel list --admin-token x --admin-url localhost:8403":     `admin URL "localhost:8403" must start with http:// or https://`,
		"channel list --admin-token x --admin-url http://127.0.0.1:0": "no control node accepts connections",
	} {
		assert.ErrorContains(t, runCommandLine(t, line), expected, line)
	}
}

func TestEveryCommandChecksItsArguments(t *testing.T) {
	var checkBelow func(parent *cobra.Command)
	checkBelow = func(parent *cobra.Command) {
		for _, command := range parent.Commands() {
			assert.True(t, command.ValidateArgs(nil) != nil || command.ValidateArgs([]string{"a", "b"}) != nil, command.CommandPath())
			checkBelow(command)
		}
	}
	checkBelow(newRootCommand())
}

// A run of several minutes must not lose its report to a missing directory.
func TestReportDirectoryIsCreated(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("short.yaml", []byte("duration: 10s\naudiences: [{viewers: 1}]"), 0o600))
	require.NoError(t, runCommandLine(t, "simulate short.yaml --report reports/today/short.json"))
	assert.FileExists(t, filepath.Join("reports", "today", "short.json"))
}
