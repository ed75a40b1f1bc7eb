package httpserver

import (
	"crypto/tls"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/summerwind/h2spec/config"
	"github.com/summerwind/h2spec/generic"
	hpackspec "github.com/summerwind/h2spec/hpack"
	http2spec "github.com/summerwind/h2spec/http2"
	"github.com/summerwind/h2spec/spec"
	"golang.org/x/net/http2"
)

// h2specExceptions maps the cases that the server fails to the reason.
var h2specExceptions = map[string]string{
	"http:http2/3.5/2": "A cleartext port also serves HTTP/1.1, and identifies HTTP/2 by its preface (RFC 9113 section 3.3). " +
		"Anything else gets a 400 before the connection closes.",
}

func TestH2spec(t *testing.T) {
	server := startServer(t, true, Options{})
	for scheme, address := range map[string]string{"http": server.address, "https": server.tlsAddress} {
		options := &config.Config{
			Host: "127.0.0.1", Port: int(netip.MustParseAddrPort(address).Port()), Path: "/data?100",
			TLS: scheme == "https", Insecure: true, Timeout: testTimeout / 2, MaxHeaderLen: 4000,
		}
		for _, group := range []*spec.TestGroup{generic.Spec(), http2spec.Spec(), hpackspec.Spec()} {
			runH2specGroup(t, options, group)
		}
	}
}

func runH2specGroup(t *testing.T, options *config.Config, group *spec.TestGroup) {
	for index, test := range slices.Concat(group.Tests, group.StrictTests) {
		name := fmt.Sprintf("%s:%s/%d", options.Scheme(), group.ID(), index+1)
		t.Run(name, func(t *testing.T) {
			if reason, isException := h2specExceptions[name]; isException {
				t.Skip(reason)
			}
			t.Parallel()
			conn, err := spec.Dial(options)
			require.NoError(t, err)
			defer conn.Close()
			require.NoError(t, test.Run(options, conn), test.Desc)
		})
	}
	for _, child := range group.Groups {
		runH2specGroup(t, options, child)
	}
}

func TestHTTP2RejectsInvalidContentLength(t *testing.T) {
	client := startServer(t, true, Options{}).dialFrames()
	client.writeBlock(1, encodeRequest("/", Field{"content-length", "abc"}))
	require.Equal(t, "400", readUntil[*http2.MetaHeadersFrame](client).PseudoValue("status"))
	client.writeBlock(3, encodeRequest("/", Field{"content-length", "1"}))
	require.Equal(t, http2.ErrCodeProtocol, readUntil[*http2.RSTStreamFrame](client).ErrCode)
}

func TestHTTP2RefusesCBCSuites(t *testing.T) {
	for _, isLoop := range []bool{false, true} {
		server := startServer(t, isLoop, Options{})
		server.address = server.tlsAddress
		dial := func(suite uint16) *frameClient {
			_, options := getTLSConfigs()
			options = options.Clone()
			options.ServerName, options.NextProtos = "example.com", []string{http2.NextProtoTLS}
			options.MaxVersion, options.CipherSuites = tls.VersionTLS12, []uint16{suite}
			return newFrameClient(t, tls.Client(server.dial(), options))
		}
		refusal := readUntil[*http2.GoAwayFrame](dial(tls.TLS_ECDHE_RSA_WITH_AES_128_CBC_SHA))
		require.Equal(t, http2.ErrCodeInadequateSecurity, refusal.ErrCode)
		client := dial(tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256)
		client.writeRequest(1, "/")
		require.Equal(t, "200", readUntil[*http2.MetaHeadersFrame](client).PseudoValue("status"))
	}
}
