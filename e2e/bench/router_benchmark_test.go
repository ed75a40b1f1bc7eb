//go:build e2e

package bench

import (
	"crypto/tls"
	"crypto/x509"
	"flag"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/experiment/usage"
	"vaselka/internal/node/launcher"
)

var clusterPath = flag.String("cluster", "", "cluster.json of a running `vaselka up`, for BenchmarkSessionStart")

// BenchmarkSessionStart reports the router's CPU time per new connection. No TLS session is resumed.
func BenchmarkSessionStart(b *testing.B) {
	if *clusterPath == "" {
		b.Skip("needs -args -cluster PATH")
	}
	cluster, err := launcher.ReadDescription(*clusterPath)
	require.NoError(b, err)
	authority, err := os.ReadFile(cluster.AuthorityPath)
	require.NoError(b, err)
	tlsConfig := &tls.Config{RootCAs: x509.NewCertPool(), NextProtos: []string{"h2"}}
	require.True(b, tlsConfig.RootCAs.AppendCertsFromPEM(authority))

	startSession := func(baseURL string) error {
		transport := &http.Transport{TLSClientConfig: tlsConfig.Clone(), Protocols: new(http.Protocols)}
		transport.Protocols.SetHTTP2(true)
		transport.Protocols.SetUnencryptedHTTP2(true)
		defer transport.CloseIdleConnections()
		_, err := launcher.FetchBody(b.Context(), &http.Client{Transport: transport}, baseURL+"/live/demo-1/index.m3u8")
		return err
	}
	measure := func(name string, connect func() error) {
		b.Run(name, func(b *testing.B) {
			readCPUSeconds := func() float64 {
				metrics, err := usage.ScrapeMetrics(b.Context(), http.DefaultClient, cluster.PlaybackURL)
				require.NoError(b, err)
				return metrics["process_cpu_seconds_total"]
			}
			initialSeconds := readCPUSeconds()
			b.SetParallelism(8)
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() && assert.NoError(b, connect()) {
					continue
				}
			})
			b.ReportMetric(1e6*(readCPUSeconds()-initialSeconds)/float64(b.N), "router-µs/op")
		})
	}
	measure("cleartext", func() error { return startSession(cluster.PlaybackURL) })
	measure("tls", func() error { return startSession(cluster.PlaybackTLSURL) })
	measure("handshake", func() error {
		conn, err := tls.Dial("tcp", strings.TrimPrefix(cluster.PlaybackTLSURL, "https://"), tlsConfig)
		if err != nil {
			return err
		}
		return conn.Close()
	})
}
