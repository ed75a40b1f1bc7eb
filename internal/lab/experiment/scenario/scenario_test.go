package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const minimalText = "duration: 30s\naudiences:\n  - viewers: 10\n"

func TestParseAppliesDefaults(t *testing.T) {
	scenario, err := Parse([]byte(minimalText + "channels: {count: 5}\n"))
	require.NoError(t, err)
	require.Equal(t, Channels{
		Count: 5, Prefix: "bench", ZipfExponent: 0.78, SourceClock: "trusted",
		SourceDelay: DurationRange{Min: 300 * time.Millisecond, Max: 300 * time.Millisecond},
	}, scenario.Channels)
	require.Equal(t, []Audience{{Name: "audience-1", ViewerCount: 10, End: 30 * time.Second}}, scenario.Audiences)
}

func TestParseAcceptsFilesAsEditorsSaveThem(t *testing.T) {
	text := minimalText + "protocol: http2-tls\n"
	expected, err := Parse([]byte(text))
	require.NoError(t, err)
	for name, variant := range map[string]string{
		"CRLF":            strings.ReplaceAll(text, "\n", "\r\n"),
		"byte order mark": "\ufeff" + text,
		"letter case":     strings.NewReplacer("viewers", "Viewers", "http2-tls", "HTTP2-TLS").Replace(text),
		"document marks":  "---\n" + text + "---\n",
	} {
		actual, err := Parse([]byte(variant))
		require.NoError(t, err, name)
		require.Equal(t, expected, actual, name)
	}
}

func TestParseErrorsNameLineFieldAndValue(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                       "the file is empty",
		"duration: 30":                           `line 1: duration is "30", expected a duration with a unit`,
		"audiences: [{viewers: 1}]":              "duration is missing",
		"duration: 30s":                          "audiences is missing",
		minimalText + "    viewer: 3":            `line 4: unknown key "viewer" in audiences[0], expected one of name, viewers`,
		minimalText + "duration: 5s":             "line 4: duration is already set on line 1",
		minimalText + "probes: 1.5":              `line 4: probes is "1.5", expected a whole number`,
		minimalText + "probes:":                  `line 4: probes is "", expected a whole number`,
		minimalText + "protocol: quic":           `line 4: protocol is "quic", expected one of [http1`,
		minimalText + "channels: 20":             `line 4: channels is "20", expected a mapping`,
		minimalText + "    channel: 2":           "line 4: audiences[0].channel is 2, expected 0 to 1",
		minimalText + "    ramp: 31s":            "line 4: audiences[0].ramp is 31s, expected 0s to 30s",
		minimalText + "    link: cell":           "line 4: audiences[0].link is cell",
		minimalText + "    abr: {bola: -1}":      "line 4: audiences[0].abr.bola is -1",
		minimalText + "traces: {mix: {a: .nan}}": "line 4: traces.mix.a is NaN",
		minimalText + "traces: {mix: {a: 25%}}":  "line 4: traces.mix is {a: 25%}",
		minimalText + "---\nduration: 1s":        "second YAML document",
		minimalText + "links: [{name: a}]":       "links[0].capacity is missing",
	} {
		_, err := Parse([]byte(text))
		require.ErrorContains(t, err, expected, text)
	}
}

func TestLoadResolvesNameAndTraceDirectory(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "evening.yaml")
	require.NoError(t, os.WriteFile(path, []byte(minimalText+"traces: {directory: recorded}"), 0o600))
	scenario, err := Load(path)
	require.NoError(t, err)
	require.Equal(t, "evening", scenario.Name)
	require.Equal(t, filepath.Join(directory, "recorded"), scenario.Traces.Directory)
}

func TestShardSet(t *testing.T) {
	var shard Shard
	require.NoError(t, shard.Set("2/3"))
	require.Equal(t, Shard{Index: 2, Count: 3}, shard)
	for _, text := range []string{"3/3", "-1/3", "1", "a/b", "0/0"} {
		require.ErrorContains(t, shard.Set(text), text)
	}
}

func TestShippedScenariosAreValid(t *testing.T) {
	paths, err := filepath.Glob("../../../../scenarios/*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		_, err := Load(path)
		require.NoError(t, err)
	}
}
