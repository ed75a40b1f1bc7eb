package proxy

import (
	"io"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var clientsByHeader = map[string]string{
	"PROXY TCP4 192.0.2.1 192.0.2.2 5000 443\r\n":     "192.0.2.1:5000",
	"PROXY TCP6 2001:db8::1 2001:db8::2 5000 443\r\n": "[2001:db8::1]:5000",
	"PROXY UNKNOWN\r\n":                               "invalid AddrPort",
	"PROXY UNKNOWN any text\r\n":                      "invalid AddrPort",
	version2Signature + "\x20\x00\x00\x00":            "invalid AddrPort",
	// This one has a further field of four bytes.
	version2Signature + "\x21\x11\x00\x10\xc0\x00\x02\x01\xc0\x00\x02\x02\x13\x88\x01\xbb\x04\x00\x01\x00":                         "192.0.2.1:5000",
	version2Signature + "\x21\x21\x00\x24" + strings.Repeat("\x00", 15) + "\x01" + strings.Repeat("\x00", 16) + "\x13\x88\x01\xbb": "[::1]:5000",
}

func TestHeaderIsConsumedExactly(t *testing.T) {
	for header, expected := range clientsByHeader {
		reader := strings.NewReader(header + "GET")
		client, err := ReadHeader(reader)
		require.NoError(t, err, "%q", header)
		require.Equal(t, expected, client.String())
		remainder, _ := io.ReadAll(reader)
		require.Equal(t, "GET", string(remainder))
	}
	for _, header := range []string{
		"GET /healthz HTTP/1.1\r\n", "PROXY TCP4 ::1 ::1 1 1\r\n", "PROXY TCP4 192.0.2.1 192.0.2.2 5000 443\n", "PROXY " + strings.Repeat("x", 200),
		version2Signature + "\x21\x11\x00\x01\x00", version2Signature + "\x11\x11\x00\x00",
	} {
		_, err := ReadHeader(strings.NewReader(header))
		require.ErrorContains(t, err, "PROXY header", "%q", header)
	}
}

func FuzzHeaderIsNoPrefixOfAnother(f *testing.F) {
	for header := range clientsByHeader {
		f.Add(header)
	}
	f.Fuzz(func(t *testing.T, text string) {
		reader := strings.NewReader(text)
		if _, err := ReadHeader(reader); err == nil {
			_, err = ReadHeader(strings.NewReader(text[:len(text)-reader.Len()-1]))
			require.Error(t, err)
		}
	})
}

func TestOnlyTrustedProxiesNameTheClient(t *testing.T) {
	trusted, err := ParseNetworks([]string{"10.0.0.0/8", "::1"})
	require.NoError(t, err)
	for _, expected := range []struct{ peer, forwardedFor, client string }{
		{"192.0.2.1", "192.0.2.9", "192.0.2.1"},
		{"::ffff:10.0.0.1", "192.0.2.9, 192.0.2.1:5000,10.0.0.2", "192.0.2.1"},
		{"::1", "192.0.2.9, unknown", "::1"},
		{"10.0.0.1", "", "10.0.0.1"},
	} {
		require.Equal(t, expected.client, trusted.FindClient(netip.MustParseAddr(expected.peer), expected.forwardedFor).String())
	}
	_, err = ParseNetworks([]string{"10.0.0.0/33"})
	require.ErrorContains(t, err, `"10.0.0.0/33"`)
}
