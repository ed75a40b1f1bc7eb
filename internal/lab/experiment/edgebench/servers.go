//go:build linux

package edgebench

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"vaselka/internal/lab/experiment/affinity"
	"vaselka/internal/lab/experiment/scenario"
)

// serverStarters holds the built-in servers by name.
var serverStarters = map[string]func(*server, context.Context) error{
	"edge":          func(s *server, ctx context.Context) error { return s.startEdge(ctx, "--server=event-loop") },
	"edge-standard": func(s *server, ctx context.Context) error { return s.startEdge(ctx, "--server=standard") },
	"varnish":       (*server).startVarnish,
	"nginx-static":  (*server).startNginx,
	PeerGohlslib:    func(s *server, _ context.Context) error { return s.startPeer(PeerGohlslib) },
	PeerRoofline:    func(s *server, _ context.Context) error { return s.startPeer(PeerRoofline) },
}

// ListServerNames returns the names of the built-in servers.
func ListServerNames() []string { return slices.Sorted(maps.Keys(serverStarters)) }

// validateServerName accepts a built-in name, or "label=path" for the default edge of another vaselka binary.
func validateServerName(name string) error {
	if _, executable, isBinary := strings.Cut(name, "="); isBinary {
		_, err := os.Stat(executable)
		return err
	}
	if serverStarters[name] == nil {
		return fmt.Errorf("server is %q, expected label=path or one of %v", name, ListServerNames())
	}
	return nil
}

// server is the server of one trial.
type server struct {
	cluster   *cluster
	cores     affinity.Cores
	protocol  scenario.Protocol
	rung      string
	directory string
	// admissionLimit is 0 to let an edge follow its load.
	admissionLimit int

	address netip.AddrPort
	// metricsURL is set for an edge.
	metricsURL string
	// playlistPath replaces the path of the reference stream on a server that has its own URL scheme.
	playlistPath string
	// publications is set for a server that cannot hold requests.
	publications *publications
	rootPIDs     []int
	cleanups     []func()
}

// selectExecutable returns the binary of the cluster that feeds the named server.
func (t *Testbed) selectExecutable(serverName string) string {
	_, executable, _ := strings.Cut(serverName, "=")
	return cmp.Or(executable, t.options.Executable)
}

func (t *Testbed) startServer(ctx context.Context, trial Trial) (*server, error) {
	start, isBuiltIn := serverStarters[trial.Server]
	if !isBuiltIn {
		start = func(s *server, ctx context.Context) error { return s.startEdge(ctx) }
	}
	source, err := t.cluster(ctx, t.selectExecutable(trial.Server))
	if err != nil {
		return nil, err
	}
	s := &server{cluster: source, cores: t.cores.server, protocol: trial.Protocol, rung: trial.Rung, admissionLimit: maxSocketCount}
	if trial.admissionLimit != nil {
		s.admissionLimit = *trial.admissionLimit
	}
	if s.directory, err = os.MkdirTemp(t.directory, "server-"); err != nil {
		return nil, err
	}
	if s.address, err = findFreeAddress(); err == nil {
		err = start(s, ctx)
	}
	if err != nil {
		s.stop()
		return nil, fmt.Errorf("start %s: %w", trial.Server, err)
	}
	return s, nil
}

func findFreeAddress() (netip.AddrPort, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return netip.AddrPort{}, err
	}
	defer listener.Close()
	return netip.ParseAddrPort(listener.Addr().String())
}

func (s *server) stop() {
	for _, cleanup := range slices.Backward(s.cleanups) {
		cleanup()
	}
	_ = os.RemoveAll(s.directory) // Testbed.Close reports what cannot be removed.
}

func (s *server) path(name string) string { return filepath.Join(s.directory, name) }

func (s *server) startProcess(arguments ...string) error {
	pid, kill, err := startProcess(s.cores, s.path("output.log"), arguments...)
	if err == nil {
		s.rootPIDs, s.cleanups = append(s.rootPIDs, pid), append(s.cleanups, kill)
	}
	return err
}

// readLog returns what the server's processes have printed.
func (s *server) readLog() string {
	text, _ := os.ReadFile(s.path("output.log")) // An edge has none; its launcher reports its log.
	return string(text)
}

func (s *server) startEdge(ctx context.Context, arguments ...string) (err error) {
	edge := s.cluster.testedEdge
	edge.Command = slices.Concat(s.cluster.testedEdgeCommand, arguments, []string{fmt.Sprint("--max-viewers=", s.admissionLimit)})
	if err := edge.Start(); err != nil {
		return err
	}
	s.rootPIDs, s.cleanups, s.metricsURL = []int{edge.PID()}, []func(){edge.Kill}, edge.URL
	listenerName := "http"
	if s.protocol.UsesTLS() {
		listenerName = "https"
	}
	if s.address, err = netip.ParseAddrPort(edge.Address(listenerName)); err != nil {
		return err
	}
	return edge.WaitUntilHealthy(ctx)
}
