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
	for name, text := range map[string]string{
		"mix.yaml":     "duration: 5s\ntraces: {mix: {ghent-4g: 1}}\naudiences: [{viewers: 1}]",
		"cluster.json": `{"version": 1, "nodes": []}`,
		"empty.json":   "",
		"twice.json":   strings.Repeat(`{"version": 1, "channels": {}}`, 2),
	} {
		require.NoError(t, os.WriteFile(name, []byte(text), 0o600))
	}
	t.Setenv("VASELKA_ADMIN_TOKEN", "x")
	t.Setenv("VASELKA_ADMIN_URL", "http://127.0.0.1:0")
	for _, test := range []struct{ line, expected string }{
		{"trace genrate", `unknown command "genrate"`},
		{"channel lst", `unknown command "lst"`},
		{"channel cue shop", "Usage: vaselka channel cue NAME CUE_ID"},
		{"channel cue shop deal title=a title=b", `cue attribute name "title" is repeated`},
		{"channel list --admin-url 127.0.0.1:8403", `admin URL "127.0.0.1:8403" must start with http:// or https://`},
		{"channel list --admin-url localhost:8403", `admin URL "localhost:8403" must start with http:// or https://`},
		{"channel list", "no control node accepts connections"},
		{"channel restore cluster.json", `it has no field "channels"`},
		{"channel restore empty.json", "empty.json is empty"},
		{"channel restore twice.json", "twice.json has data after its first backup"},
		{"bench", "Usage: vaselka bench SCENARIO.yaml"},
		{"simulate mix.yaml", "set --traces"},
		{"play 127.0.0.1:0/live/shop/index.m3u8", "expected http://host:port/live/CHANNEL/index.m3u8"},
		{"encode shop --stream-key x --ingest rtmp://127.0.0.1:0", "expected host:port"},
		{"encode shop --stream-key x --ingest 127.0.0.1:0 --duration 10ms", "no origin has acknowledged a frame of channel shop"},
	} {
		assert.ErrorContains(t, runCommandLine(t, test.line), test.expected, test.line)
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
