package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control"
	"vaselka/internal/transport/httpserver"
	"vaselka/internal/transport/wait"
	"vaselka/internal/transport/wire"
)

// waitForHostName returns once --host resolves, or ctx ends. A container's name is often published after it has started.
func (n *Node) waitForHostName(ctx context.Context) error {
	warning := rate.Sometimes{Interval: time.Minute}
	for n.config.host != "" {
		_, err := net.DefaultResolver.LookupHost(ctx, n.config.host)
		if err == nil {
			break
		}
		warning.Do(func() { n.logger.Warn("waiting for --host to resolve", "host", n.config.host, "error", err) })
		if !wait.Sleep(ctx, time.Second) {
			return fmt.Errorf("--host: %w", err)
		}
	}
	return nil
}

// listen opens a listener that is closed when the node exits.
func (n *Node) listen(flagName, address string) (net.Listener, error) {
	// net.Listen would take an empty address for a random port on every interface.
	if _, port, err := net.SplitHostPort(address); err != nil || port == "" {
		return nil, fmt.Errorf("--%s is %q, expected host:port", flagName, address)
	}
	listener, err := n.network.Listen(address)
	if err != nil {
		return nil, fmt.Errorf("--%s: %w", flagName, err)
	}
	n.closeSteps = append(n.closeSteps, func() { _ = listener.Close() })
	return listener, nil
}

// selectAdvertisedAddress returns the value of the flag flagName, or else the listener's own address.
func selectAdvertisedAddress(flagName, value, listenAddress string) (string, error) {
	if value != "" {
		return value, validateAddress(flagName, value)
	}
	if isWildcardAddress(listenAddress) {
		return "", fmt.Errorf("--%s is required, because others cannot connect to the listen address %q", flagName, listenAddress)
	}
	return listenAddress, nil
}

func isWildcardAddress(address string) bool {
	host, _, _ := net.SplitHostPort(address) // Listening has checked the syntax.
	return host == "" || net.ParseIP(host).IsUnspecified()
}

func (n *Node) setUpPeerServer() error {
	listener, err := n.listen("peer-listen", n.config.peerListen)
	if err != nil {
		return err
	}
	n.peerServer = wire.NewServer(new(tls.Config), n.logger)
	n.peerServer.Guard = n.authorizer.GuardPeer
	n.addTask(func(ctx context.Context) { n.peerServer.Serve(ctx, listener) })
	n.self.PeerAddress, err = selectAdvertisedAddress("peer-address", n.config.peerAddress, n.config.peerListen)
	return err
}

func (n *Node) setUpHTTP() (err error) {
	config := &n.config
	n.httpServer = newMuxServer(config.site.wrapHandler(n.mux), n.logger)
	n.addTask(func(ctx context.Context) {
		<-ctx.Done()
		n.httpServer.Close()
	})
	// A URL without its listener belongs to a proxy in front of the other listener.
	n.self.URL, n.self.TLSURL = config.url, config.tlsURL
	if config.httpListen != "" {
		if err := n.serveHTTP("http-listen", config.httpListen, nil); err != nil {
			return err
		}
		if n.self.URL, err = n.selectBaseURL("url", config.url, "http", config.httpListen); err != nil {
			return err
		}
	}
	if config.httpsListen == "" {
		return nil
	}
	tlsConfig, err := n.loadServerCertificate()
	if err != nil {
		return err
	}
	if err := n.serveHTTP("https-listen", config.httpsListen, tlsConfig); err != nil {
		return err
	}
	n.self.TLSURL, err = n.selectBaseURL("tls-url", config.tlsURL, "https", config.httpsListen)
	return err
}

func (n *Node) serveHTTP(flagName, address string, tlsConfig *tls.Config) error {
	listener, err := n.listen(flagName, address)
	n.tasks = append(n.tasks, func(context.Context) error { return n.httpServer.Serve(n.wrapHTTPListener(listener), tlsConfig) })
	return err
}

// selectBaseURL returns the URL to register for a listener. Only an edge needs one: routers send viewers to it.
func (n *Node) selectBaseURL(flagName, value, scheme, listenAddress string) (string, error) {
	if value != "" || n.self.Role != topology.RoleEdge && isWildcardAddress(listenAddress) {
		return value, nil
	}
	address, err := selectAdvertisedAddress(flagName, "", listenAddress)
	return scheme + "://" + address, err
}

// loadServerCertificate returns the configuration of the listeners for viewers, encoders and operators.
func (n *Node) loadServerCertificate() (*tls.Config, error) {
	files := pki.GetServerFiles(n.config.certificateDirectory)
	tlsConfig, err := httpserver.WatchCertificate(n.ctx,
		cmp.Or(n.config.tlsCertificate, files.Certificate), cmp.Or(n.config.tlsKey, files.Key), n.logger)
	if err != nil {
		return nil, fmt.Errorf("--tls-certificate: %w", err)
	}
	return tlsConfig, nil
}

// muxServer is the httpserver.Server of every role but the edge. It serves an http.Handler with net/http.
type muxServer struct {
	server *http.Server
}

func newMuxServer(handler http.Handler, logger *slog.Logger) muxServer {
	server := &http.Server{
		Handler:           handler,
		ConnContext:       control.AttachSocket,
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       time.Minute,
		WriteTimeout:      2 * time.Minute,
		IdleTimeout:       time.Minute,
		MaxHeaderBytes:    16 << 10,
		Protocols:         new(http.Protocols),
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	return muxServer{server}
}

func (s muxServer) Serve(listener net.Listener, tlsConfig *tls.Config) error {
	if tlsConfig != nil {
		tlsConfig = tlsConfig.Clone()
		tlsConfig.NextProtos = []string{"h2", "http/1.1"}
		listener = tls.NewListener(listener, tlsConfig)
	}
	if err := s.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (s muxServer) Drain(ctx context.Context) error { return s.server.Shutdown(ctx) }

func (s muxServer) Close() { _ = s.server.Close() }
