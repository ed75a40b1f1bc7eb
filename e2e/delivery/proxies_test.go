//go:build e2e

package delivery

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

// newProxyClient connects from the trusted address 127.0.0.2, and starts each connection with header.
func newProxyClient(t *testing.T, cluster *launcher.Cluster, header string) *http.Client {
	roots, err := pki.LoadRoots(cluster.AuthorityPath)
	require.NoError(t, err)
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	return &http.Client{Timeout: harness.WaitTimeout, Transport: &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true, DisableKeepAlives: true,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dialer.DialContext(ctx, network, address)
			if err == nil {
				_, err = io.WriteString(conn, header)
			}
			return conn, err
		},
	}}
}

func fetchWithFields(t *testing.T, client *http.Client, url string, header http.Header) (*http.Response, string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	request.Header = header
	response, err := client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response, string(body)
}

//nolint:bodyclose // fetchWithFields closes each body.
func TestOnlyTrustedProxiesSpeakForAClient(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{ConfigureNode: func(node *launcher.NodeConfig) {
		node.ExtraArguments = []string{"--trusted-proxies=127.0.0.2"}
		if node.Role != topology.RoleRouter {
			node.ExtraArguments = append(node.ExtraArguments, "--proxy-protocol")
		}
		if node.Name == "edge-2" {
			node.ExtraArguments = append(node.ExtraArguments, "--server=standard")
		}
	}})
	harness.StartChannel(t, cluster, "shop")
	proxied, headerless := newProxyClient(t, cluster, "PROXY TCP4 192.0.2.7 127.0.0.1 5000 443\r\n"), newProxyClient(t, cluster, "")
	for _, edge := range cluster.ListNodes(topology.RoleEdge) {
		for _, baseURL := range []string{edge.URL, edge.TLSURL} {
			response, body := fetchWithFields(t, proxied, baseURL+"/live/shop/240p.m3u8", nil)
			require.Equal(t, http.StatusOK, response.StatusCode, body)
			_, err := headerless.Get(baseURL + "/healthz")
			require.Error(t, err, "a trusted proxy must send the header")
		}
	}

	control := cluster.ListNodes(topology.RoleControl)[0]
	for expectedAddress, client := range map[string]*http.Client{"192.0.2.7:5000": proxied, "127.0.0.1:": http.DefaultClient} {
		request, err := http.NewRequest(http.MethodDelete, control.URL+"/v1/channels/absent", nil)
		require.NoError(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + cluster.AdminToken}, "X-Forwarded-For": {"192.0.2.9"}}
		response, err := client.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		harness.WaitUntil(t, "the log to name "+expectedAddress, func() bool {
			return regexp.MustCompile(`"DELETE".*"remote_address":"` + expectedAddress).MatchString(harness.ReadTextFile(t, control.LogPath))
		})
	}
	require.NotContains(t, harness.ReadTextFile(t, control.LogPath), "192.0.2.9")

	indexURL := cluster.ListNodes(topology.RoleRouter)[0].URL + "/live/shop/index.m3u8"
	for expectedScheme, client := range map[string]*http.Client{"\nhttps://": headerless, "\nhttp://": http.DefaultClient} {
		_, body := fetchWithFields(t, client, indexURL, http.Header{"X-Forwarded-Proto": {"https"}})
		require.Contains(t, body, expectedScheme)
	}
}

// TestPagesPlayBelowAPathPrefixAndWithCredentials has a proxy before each router and edge, which leaves the paths as they are.
func TestPagesPlayBelowAPathPrefixAndWithCredentials(t *testing.T) {
	t.Parallel()
	var cluster atomic.Pointer[launcher.Cluster]
	startProxy := func(nodeName string) string {
		mux := http.NewServeMux()
		mux.HandleFunc("/video/", func(writer http.ResponseWriter, request *http.Request) {
			proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: cluster.Load().FindNode(nodeName).Address("http")})
			proxy.ErrorLog = log.New(io.Discard, "", 0)
			proxy.ServeHTTP(writer, request)
		})
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		return server.URL
	}
	siteURL, edgeURL := startProxy("router-1"), startProxy("edge-1")+"/video"
	cluster.Store(harness.StartCluster(t, launcher.Config{NodeCounts: harness.PlaybackClusterConfig.NodeCounts, ConfigureNode: func(node *launcher.NodeConfig) {
		node.ExtraArguments = map[topology.Role][]string{
			topology.RoleRouter: {"--path-prefix=/video"},
			topology.RoleEdge:   {"--path-prefix=/video/", "--url=" + edgeURL, "--cors-origins=https://other.example," + siteURL},
		}[node.Role]
	}}))
	harness.StartHost(t, cluster.Load(), "shop")
	page := harness.OpenPage(t, siteURL+"/video/watch/shop")
	harness.WaitForLivePicture(t, page)

	script := fmt.Sprintf(`fetch(%q, {credentials: "include", headers: {"CMCD-Session": "sid=1"}}).then(
		(response) => response.headers.get("Server-Timing"), () => "refused")`, edgeURL+"/live/shop/240p.m3u8?_HLS_msn=0")
	require.Contains(t, harness.EvaluateScript[string](t, page, script), "sent;dur=")
	otherPage := harness.OpenPage(t, cluster.Load().ListNodes(topology.RoleRouter)[0].URL+"/healthz")
	require.Equal(t, "refused", harness.EvaluateScript[string](t, otherPage, script))
}
