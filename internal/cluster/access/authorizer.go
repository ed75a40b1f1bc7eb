package access

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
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
	*pki.Credentials
	// Directory, unless it is nil, names the nodes that may answer at an address. It must be set before the first connection.
	Directory topology.Directory

	role       topology.Role
	logger     *slog.Logger
	logLimiter rate.Sometimes
	// These apply to the requests to an embedded etcd member.
	listRunning  metadata.RunningNodes
	writeLimiter writeLimiter
	releaseGuard metadata.ReleaseGuard
	denials      prometheus.Counter
}

// NewAuthorizer loads the certificate of self from directory. registerer may be nil.
func NewAuthorizer(directory string, self pki.Identity, logger *slog.Logger, registerer prometheus.Registerer) (*Authorizer, error) {
	credentials, err := pki.OpenCredentials(self, func() pki.Files { return pki.FindNodeFiles(directory, self) })
	if err != nil {
		return nil, err
	}
	a := &Authorizer{Credentials: credentials, role: self.Role, logger: logger, logLimiter: rate.Sometimes{First: 10, Interval: time.Second}}
	a.writeLimiter.buckets = map[bucketKey]*rate.Limiter{}
	a.denials = promauto.With(registerer).NewCounter(prometheus.CounterOpts{
		Name: "vaselka_access_denials_total", Help: "Peer connections and etcd requests that the peer's certificate does not permit.",
	})
	return a, nil
}

// GuardPeer is the wire.Guard of the peer services. A handshake fails unless the client's role may call the service of the
// server's role, and the server is the node that is registered at the address.
func (a *Authorizer) GuardPeer(socket net.Conn, address string) (*tls.Config, func()) {
	return a.GuardSocket(socket, func(state tls.ConnectionState) error {
		service, _ := wire.ParseProtocolName(state.NegotiatedProtocol)
		return a.authorizeCertificate(state.PeerCertificates[0], func(peer pki.Identity) error {
			if address == "" {
				return authorizeCall(peer.Role, a.role, service)
			}
			return cmp.Or(authorizeCall(a.role, peer.Role, service), a.authorizeAddress(peer, address))
		})
	})
}

// authorizeAddress accepts any of several nodes that are listed with one address, since a successor may have another name.
func (a *Authorizer) authorizeAddress(peer pki.Identity, address string) (err error) {
	if peer.Name == "" || a.Directory == nil {
		return nil
	}
	for _, node := range a.Directory.ListNodes(peer.Role) {
		if node.PeerAddress == address {
			if err = peer.AuthorizeName(node.Name); err == nil {
				break
			}
		}
	}
	return err
}

func authorizeCall(client, server topology.Role, service string) error {
	if !canCall(client, server, service) {
		return fmt.Errorf("the role %s may not call the service %q of the role %s", client, service, server)
	}
	return nil
}

// authorizeCertificate passes the identity of a verified certificate to authorize, and records a denial.
func (a *Authorizer) authorizeCertificate(certificate *x509.Certificate, authorize func(pki.Identity) error) (err error) {
	if peer := pki.ParseIdentity(certificate); peer.Role != "" {
		err = authorize(peer)
	} else {
		err = fmt.Errorf("the peer's certificate has the common name %q and the URIs %q, expected a role and at most one node", certificate.Subject.CommonName, certificate.URIs)
	}
	if err != nil {
		a.denials.Inc()
		a.logLimiter.Do(func() { a.logger.Error("access denied", "error", err) })
	}
	return err
}
