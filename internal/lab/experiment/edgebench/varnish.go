//go:build linux

package edgebench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/user"
	"slices"
	"strconv"
)

// varnishConfig coalesces requests in front of an edge. A plain playlist is cached briefly although it is no-store,
// which spares Varnish one backend connection per joining viewer.
const varnishConfig = `vcl 4.1;
backend edge { .host = "%s"; }
sub vcl_backend_response {
	set beresp.do_stream = false;
	if (beresp.status == 200 && bereq.url ~ "m3u8$") {
		set beresp.ttl = 100ms;
		set beresp.grace = 0s;
		return (deliver);
	}
}
`

var (
	// Logging headers is work that the other servers do not do.
	varnishParameters = []string{
		"timeout_idle=120", "listen_depth=4096",
		"vsl_mask=-ReqHeader,-RespHeader,-RespUnset,-ReqUnset,-VCL_call,-VCL_return,-Timestamp",
	}
	// A few threads with a long queue wake all waiters at once, and avoid a thread per viewer.
	varnishHTTP1Parameters = []string{
		"thread_pools=2", "thread_pool_min=20", "thread_pool_max=20", "thread_queue_limit=100000",
		"rush_exponent=10000", "timeout_linger=0.001",
	}
	// Each HTTP/2 connection occupies a thread, and each request another.
	varnishHTTP2Parameters = []string{"feature=+http2"}
)

func (s *server) startVarnish(context.Context) error {
	configPath, socketPath := s.path("edge.vcl"), s.path("varnish.sock")
	if err := os.WriteFile(configPath, fmt.Appendf(nil, varnishConfig, s.cluster.sourceEdge.Address("http")), 0o600); err != nil {
		return err
	}
	listenAddress, protocolParameters := s.address.String(), varnishHTTP1Parameters
	if s.protocol.UsesTLS() {
		listenAddress = socketPath + ",PROXY"
	}
	if s.protocol.UsesHTTP2() {
		protocolParameters = varnishHTTP2Parameters
	}
	// Varnish loads its compiled configuration from the working directory, which /dev/shm may forbid.
	workingDirectory, err := os.MkdirTemp("", "edgebench-varnish-")
	if err != nil {
		return err
	}
	s.cleanups = append(s.cleanups, func() { _ = os.RemoveAll(workingDirectory) })
	arguments := []string{
		"varnishd", "-F", "-j", "none", "-T", "none", "-n", workingDirectory, "-f", configPath, "-a", listenAddress,
		"-s", "malloc,256m", "-l", "4m",
	}
	for _, parameter := range slices.Concat(varnishParameters, protocolParameters) {
		arguments = append(arguments, "-p", parameter)
	}
	if err := s.startProcess(arguments...); err != nil || !s.protocol.UsesTLS() {
		return err
	}
	return s.startHitch(socketPath)
}

// startHitch terminates TLS in front of Varnish's socket, which hitch requires to exist.
func (s *server) startHitch(socketPath string) error {
	certificate, certificateErr := os.ReadFile(s.cluster.serverFiles.Certificate)
	key, keyErr := os.ReadFile(s.cluster.serverFiles.Key)
	account, userErr := user.Current()
	bundlePath := s.path("hitch.pem")
	if err := errors.Join(certificateErr, keyErr, userErr, os.WriteFile(bundlePath, append(key, certificate...), 0o600)); err != nil {
		return err
	}
	err := retryUntilReady(context.Background(), func() error {
		_, err := os.Stat(socketPath)
		return err
	})
	if err != nil {
		return fmt.Errorf("%w; output: %s", err, s.readLog())
	}
	return s.startProcess("hitch",
		fmt.Sprintf("--frontend=[%s]:%d", s.address.Addr(), s.address.Port()), "--backend="+socketPath, "--write-proxy-v2",
		"--workers="+strconv.Itoa(len(s.cores)), "--backlog=4096", "--alpn-protos=h2,http/1.1", "--ocsp-dir=",
		"--user="+account.Username, "--log-level=1", bundlePath)
}
