package config

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

type settings struct {
	zone, listen string
	addresses    []string
	timeout      time.Duration
}

func newFlags() (*pflag.FlagSet, *settings) {
	flags, values := pflag.NewFlagSet("edge", pflag.ContinueOnError), new(settings)
	flags.StringVar(&values.zone, "zone", "default", "")
	flags.StringVar(&values.listen, "http-listen", "default", "")
	flags.StringSliceVar(&values.addresses, "etcd", []string{"default"}, "")
	flags.DurationVar(&values.timeout, "drain-timeout", time.Second, "")
	return flags, values
}

func writeFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "edge.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestCommandLineOverridesEnvironmentOverridesFile(t *testing.T) {
	flags, values := newFlags()
	require.NoError(t, flags.Parse([]string{"--zone=flag"}))
	environment := []string{"HOME=/", "VASELKA_ZONE=variable", "VASELKA_ETCD=a:1,b:2", "VASELKA_OF_ANOTHER_COMMAND=x"}
	require.NoError(t, ApplyEnvironment(flags, environment, func(string) bool { return true }))
	require.NoError(t, ApplyFile(flags, writeFile(t, "zone: file\netcd: [c:3]\ndrain-timeout: 5s\n")))
	assert.Equal(t, &settings{zone: "flag", listen: "default", addresses: []string{"a:1", "b:2"}, timeout: 5 * time.Second}, values)
}

func TestFileAsUsersSaveIt(t *testing.T) {
	for _, text := range []string{
		"zone: 01\nhttp-listen: ''\netcd: a:1,b:2\n",
		"\uFEFF# Zone 1\r\n\r\nZone: 01\r\nHTTP_LISTEN: \"\"\r\netcd:\r\n  - a:1\r\n  - b:2\r\n\r\n",
		"---\n{zone: '01', http_listen: '', etcd: ['a:1', 'b:2']}",
	} {
		flags, values := newFlags()
		require.NoError(t, ApplyFile(flags, writeFile(t, text)), text)
		assert.Equal(t, &settings{zone: "01", addresses: []string{"a:1", "b:2"}, timeout: time.Second}, values, text)
	}
	flags, _ := newFlags()
	assert.NoError(t, ApplyFile(flags, writeFile(t, "# Nothing yet\n")))
}

func TestBadFileNamesLineKeyAndValue(t *testing.T) {
	for text, expected := range map[string]string{
		"zone: a\nzoen: b":          `edge.yaml:2: key "zoen": unknown key`,
		"drain-timeout: 5":          `edge.yaml:1: key "drain-timeout": invalid argument "5"`,
		"zone: a\n\nZone: b":        `edge.yaml:3: key "Zone" is already set on line 1`,
		"zone: [a, b]":              `edge.yaml:1: key "zone": expected a value of type string`,
		"zone:":                     `edge.yaml:1: key "zone": expected a value of type string`,
		"zone=a":                    `edge.yaml:1: expected lines of the form "key: value"`,
		"zone: a\n  http-listen: b": `line 2`,
		"zone: a\n---\netcd: b:1":   `edge.yaml has more than one YAML document`,
	} {
		flags, _ := newFlags()
		assert.ErrorContains(t, ApplyFile(flags, writeFile(t, text)), expected)
	}
}

func TestBadEnvironmentNamesTheVariable(t *testing.T) {
	flags, _ := newFlags()
	isKnown := func(name string) bool { return flags.Lookup(name) != nil }
	assert.ErrorContains(t, ApplyEnvironment(flags, []string{"VASELKA_ZOEN=a"}, isKnown), "unknown environment variable VASELKA_ZOEN")
	assert.ErrorContains(t, ApplyEnvironment(flags, []string{"VASELKA_DRAIN_TIMEOUT=soon"}, isKnown), `VASELKA_DRAIN_TIMEOUT: invalid argument "soon"`)
}

func TestKubernetesServiceVariablesAreIgnored(t *testing.T) {
	flags, _ := newFlags()
	isKnown := func(name string) bool { return flags.Lookup(name) != nil }
	for _, service := range []string{"VASELKA", "VASELKA_EDGE_EU"} {
		for _, suffix := range []string{
			"_SERVICE_HOST=10.0.0.1", "_SERVICE_PORT=443", "_SERVICE_PORT_HTTP_METRICS=8449", "_PORT=tcp://10.0.0.1:443",
			"_PORT_443_TCP=tcp://10.0.0.1:443", "_PORT_443_TCP_PROTO=tcp", "_PORT_1935_UDP_PORT=1935", "_PORT_443_TCP_ADDR=10.0.0.1",
		} {
			assert.NoError(t, ApplyEnvironment(flags, []string{service + suffix}, isKnown))
		}
	}
	assert.ErrorContains(t, ApplyEnvironment(flags, []string{"VASELKA_PORT=8080"}, isKnown), "unknown environment variable VASELKA_PORT")
}

func TestReadSecret(t *testing.T) {
	const expected = "0123456789abcdef"
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(expected + "\r\n")
	require.NoError(t, err)
	for _, text := range []string{expected, "\uFEFF" + expected + "\r\n", utf16Text} {
		secret, err := ReadSecret(writeFile(t, text))
		require.NoError(t, err)
		assert.Equal(t, expected, secret)
	}
	_, err = ReadSecret(writeFile(t, "\n"))
	assert.ErrorContains(t, err, "has 0 characters, expected at least 16")
}
