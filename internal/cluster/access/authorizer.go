package access

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/wire"
)

// Authorizer holds one node's certificate, and applies the policy to the node's connections.
type Authorizer struct {
	// Files is the certificate that the node presents.
	Files pki.Files

	role       topology.Role
	tlsConfig  *tls.Config
	logger     *slog.Logger
	logLimiter rate.Sometimes
	// These apply to the requests to an embedded etcd member.
	listRunning  metadata.RunningNodes
	writeLimiter writeLimiter
	denials      prometheus.Counter
}

// NewAuthorizer loads the certificate of role from directory. registerer may be nil.
func NewAuthorizer(directory string, role topology.Role, logger *slog.Logger, registerer prometheus.Registerer) (*Authorizer, error) {
	a := &Authorizer{Files: pki.GetRoleFiles(directory, role), role: role, logger: logger, logLimiter: rate.Sometimes{First: 10, Interval: time.Second}}
	a.writeLimiter.buckets = map[bucketKey]*rate.Limiter{}
	var err error
	if a.tlsConfig, err = pki.LoadNodeConfig(a.Files); err != nil {
		return nil, err
	}
	own := a.tlsConfig.Certificates[0].Leaf
	if pki.ParseRole(own) != role {
		return nil, fmt.Errorf("%s has the common name %q, expected %q", a.Files.Certificate, own.Subject.CommonName, pki.FormatCommonName(role))
	}
	a.denials = promauto.With(registerer).NewCounter(prometheus.CounterOpts{
		Name: "vaselka_access_denials_total", Help: "Peer connections and etcd requests that the peer's certificate does not permit.",
	})
	return a, nil
}

// NewServerConfig returns the TLS configuration of the peer listener, whose handshake fails for a client that may not
// call the service that it selects.
func (a *Authorizer) NewServerConfig() *tls.Config {
	return a.newPeerConfig(func(peer topology.Role, service string) error { return authorizeCall(peer, a.role, service) })
}

// NewClientConfig returns the TLS configuration for calls to peers, whose handshake fails for a server of another role
// than the service's.
func (a *Authorizer) NewClientConfig() *tls.Config {
	return a.newPeerConfig(func(peer topology.Role, service string) error { return authorizeCall(a.role, peer, service) })
}

func authorizeCall(client, server topology.Role, service string) error {
	if !canCall(client, server, service) {
		return fmt.Errorf("the role %s may not call the service %q of the role %s", client, service, server)
	}
	return nil
}

func (a *Authorizer) newPeerConfig(authorize func(peer topology.Role, service string) error) *tls.Config {
	config := a.tlsConfig.Clone()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		service, _ := wire.ParseProtocolName(state.NegotiatedProtocol)
		return a.authorizeCertificate(state.PeerCertificates[0], func(peer topology.Role) error { return authorize(peer, service) })
	}
	return config
}

// authorizeCertificate passes the role of a verified certificate to authorize, and records a denial.
func (a *Authorizer) authorizeCertificate(certificate *x509.Certificate, authorize func(topology.Role) error) (err error) {
	if role := pki.ParseRole(certificate); role != "" {
		err = authorize(role)
	} else {
		err = fmt.Errorf("the peer's certificate has the common name %q, which names no role", certificate.Subject.CommonName)
	}
	if err != nil {
		a.denials.Inc()
		a.logLimiter.Do(func() { a.logger.Error("access denied", "error", err) })
	}
	return err
}
